package query

import (
	"encoding/binary"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
)

// Window selects the records of one archive that changed between two of its writes: by a write, or by the end of an embargo.
type Window struct {
	After, Through             uint64 // write sequences
	LapsedAfter, LapsedThrough record.Time
}

// HasWrite reports whether a record that was written at a sequence is in the window. One that begins at zero also has those with no sequence.
func (w *Window) HasWrite(seq uint64) bool { return w.Reaches(seq) && seq <= w.Through }

// Reaches reports whether the window may have a record that was written at or before a sequence, embargoes aside.
func (w *Window) Reaches(seq uint64) bool { return seq > w.After || w.After == 0 }

// HasLapse reports whether a record with an embargo is in the window.
func (w *Window) HasLapse(embargo record.Time) bool {
	return w.LapsedAfter < embargo && embargo <= w.LapsedThrough
}

func (w *Window) append(dst []byte) []byte {
	for _, n := range [...]uint64{w.After, w.Through, uint64(w.LapsedAfter), uint64(w.LapsedThrough)} {
		dst = binary.AppendUvarint(dst, n)
	}
	return dst
}

func parseWindow(data []byte) (*Window, error) {
	r := wire.NewReader(data)
	w := &Window{r.Uvarint(), r.Uvarint(), record.Time(r.Int(math.MaxInt64)), record.Time(r.Int(math.MaxInt64))}
	return w, r.Done()
}
