package summary

import (
	"iter"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// Summarising takes up to 35 bytes of memory for each byte of text, if no word repeats, and boxBulk times as much for
// each box of a footprint. So records are summarised in batches that end at maxBulk, however few they then are.
const maxBulk, boxBulk = 2 << 20, 4

// bulkOf measures a record in bytes of text.
func bulkOf(r *record.Record) int {
	bulk := len(r.Text)
	for _, tag := range r.Tags {
		bulk += len(tag)
	}
	if r.HasExtras { // each property may have a name of its own in the census
		bulk += len(r.JSON) / 4
	}
	if _, _, isPoint := r.Shape.AsPoint(); !isPoint {
		r.Shape.Boxes(func(geo.Box) bool {
			bulk += boxBulk
			return true
		})
	}
	return bulk
}

// Batches cuts records into runs of no more than most, each of which can be summarised in bounded memory.
func Batches(records []*record.Record, most int) iter.Seq[[]*record.Record] {
	return func(yield func([]*record.Record) bool) {
		from, bulk := 0, 0
		for i, r := range records {
			if bulk += bulkOf(r); bulk >= maxBulk || i+1-from == most || i+1 == len(records) {
				if !yield(records[from : i+1]) {
					return
				}
				from, bulk = i+1, 0
			}
		}
	}
}
