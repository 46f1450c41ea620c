package schema

// Shelves describes an archive's shelves, as one of its machines sees them.
type Shelves struct {
	HeadRecords    int64 `json:"head_records"`
	ShelvedRecords int64 `json:"shelved_records"`
	Segments       int   `json:"segments"`
	Copies         int   `json:"copies"`
	Down           int   `json:"shelves_down"`
	// Short counts the segments that have fewer sound copies on shelves that are up, or all on one of several machines.
	// Unavailable counts those that have none.
	Short       int `json:"short_of_copies"`
	Unavailable int `json:"unavailable"`
	// Offered counts the segments of a load that have yet to be adopted.
	Offered int `json:"offered"`
	// Unsketched counts the segments whose sketches this machine has yet to fetch. Searches call their shelves more often.
	Unsketched int `json:"unsketched"`
	// Outdated is the shelves' part of the metric records_outdated.
	Outdated int64 `json:"-"`
	// AnyWord says that the archive matches any word until its node has ended a fold, as after a load.
	AnyWord  bool     `json:"matches_any_word"`
	Purging  bool     `json:"purging"`
	Shelves  []Shelf  `json:"shelves"`
	Work     []string `json:"work"`
	Problems []string `json:"problems"`
}

// Shelf describes one shelf.
type Shelf struct {
	Addr string `json:"addr"`
	Site string `json:"site,omitempty"`
	// State is connecting, up, catching up, down, lost, retiring or retired.
	State     string `json:"state"`
	Segments  int    `json:"segments"`
	Bytes     int64  `json:"bytes"`
	FreeBytes int64  `json:"free_bytes"`
	// MissedCalls counts those that failed, or that a read waited long for and then went without, since this process started.
	MissedCalls uint64 `json:"missed_calls"`
}
