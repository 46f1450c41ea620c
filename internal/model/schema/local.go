package schema

import "time"

// Local is what the node that replied does for its own clients, and the alliance has not confirmed. Its zero value says that there is nothing.
type Local struct {
	// CutOff says that the node has lost its lease, and queues the writes that allow it.
	CutOff bool `json:"cut_off,omitzero"`
	// Queued counts the changes that the running process has queued, and that its witnesses have yet to store.
	Queued      int       `json:"queued,omitzero"`
	QueuedSince time.Time `json:"queued_since,omitzero"`
}

// Withholds reports whether the node would queue a write, but may show none of its records.
func (l Local) Withholds() bool { return l.CutOff }

// Fate is the 202 to a write of whole records, and the reply to a request for a queued write.
type Fate struct {
	Acknowledged bool   `json:"acknowledged"`
	Queued       int    `json:"queued,omitzero"` // records
	Description  string `json:"description,omitzero"`
}
