package sources

// Restriction asks an archive to give a setting to the stored records of a source that have a laxer one.
type Restriction struct {
	Source     string `json:"source"`
	Visibility string `json:"visibility,omitzero"`
	Embargo    string `json:"embargo_until,omitzero"`
	// IDs, if there are any, are the only records to change. They take the values as their own.
	IDs []string `json:"ids,omitempty"`
	// MaxBytes, unless it is zero, limits the size of the write.
	MaxBytes int `json:"max_bytes,omitzero"`
}

// Restricted is the reply.
type Restricted struct {
	Restricted int `json:"restricted"`
	// More says that the request must be made again.
	More bool `json:"more"`
}
