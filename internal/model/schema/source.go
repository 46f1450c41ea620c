package schema

import (
	"time"

	"tidewater/internal/model/idset"
)

// Source is how the following of one source has gone since the node started.
type Source struct {
	Name string `json:"name"`
	// LastSuccess is when the last read began that the archive now follows, but for its BadRows.
	LastSuccess time.Time `json:"last_success,omitzero"`
	BadRows     int       `json:"bad_rows"`
	// Failing says that the last read did not succeed.
	Failing bool `json:"failing"`
	// Problem is why, or else the first bad row. Only the operator is told.
	Problem string `json:"problem,omitzero"`
	// Rows is set, at the node alone, if the last read kept records that the source may lack. It has the ids that the source did give.
	Rows *idset.Set `json:"-"`
}
