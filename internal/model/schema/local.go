package schema

import "time"

// Local is what the node that replied does for its own clients, and the alliance has not confirmed. Its zero value says that there is nothing.
type Local struct {
	// CutOff says that the node has lost its lease, and queues the writes that allow it.
	CutOff bool `json:"cut_off,omitzero"`
	// Withholds says that a node with no mirror may show none of its records, since it has neither lease.
	Withholds bool `json:"-"`
	// Queued counts the changes that the running process has queued, and that its witnesses have yet to store.
	Queued      int       `json:"queued,omitzero"`
	QueuedSince time.Time `json:"queued_since,omitzero"`
	// UnconfirmedSince is set while the node answers under its home lease, which then ends at HomeLeaseEnds.
	UnconfirmedSince time.Time `json:"unconfirmed_since,omitzero"`
	HomeLeaseEnds    time.Time `json:"home_lease_ends,omitzero"`
	// OwesDeletes says that deletes and hidings are only queued, since an earlier process may have a home lease. The node must run
	// for OwedSeconds more. With none, it waits to hear from more witnesses. Only a node that is confirmed says so.
	OwesDeletes bool  `json:"owes_deletes,omitzero"`
	OwedSeconds int64 `json:"owed_seconds,omitzero"`
}

// Fate is the 202 to a write of whole records, and the reply to a request for a queued write.
type Fate struct {
	Acknowledged bool   `json:"acknowledged"`
	Queued       int    `json:"queued,omitzero"` // records
	Description  string `json:"description,omitzero"`
}

// Withheld is the code of the 503 to a request whose reply would have had records, at a node that may show none.
const Withheld = "Withheld"
