package summary

import (
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// Scanner is given what an index holds of its records, which spares parsing them: first every live doc in ascending
// order, and then every term in the order of its bytes. All arguments are valid only during the call.
type Scanner interface {
	// Doc reports whether the doc is wanted. One that is not is left out of every term's docs and neighbours.
	Doc(d *Doc) (wanted bool)
	// Term takes a word or a tag with its wanted docs, which ascend. A term that has none is passed over.
	Term(term string, isWord bool, docs []uint32, neighbours Neighbours)
}

// Doc is a record as an index has it, but for its terms.
type Doc struct {
	Number   uint32 // below its source's Records
	ID       string
	Shape    geo.Shape
	Sort     record.Time
	Span     record.Span
	Words    int
	Sequence uint64 // of the write that made it, or of a later one if that is no longer known
	Access   property.Access
}
