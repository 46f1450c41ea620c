package cells

import (
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// extent is what follows from a table's cells. The zero extent covers nothing.
type extent struct {
	filled, placed bool
	t0, t1         int32
	bounds         cell
}

// Empty reports whether there is no record at all.
func (e *extent) Empty() bool { return !e.filled }

func (e *extent) add(encoded []byte) {
	for ; len(encoded) >= Size; encoded = encoded[Size:] {
		c := readCell(encoded)
		if !e.filled {
			e.filled, e.t0, e.t1 = true, c.t0, c.t1
		}
		e.t0, e.t1 = min(e.t0, c.t0), max(e.t1, c.t1)
		if !c.placed() {
			continue
		}
		if !e.placed {
			e.placed, e.bounds = true, c
		}
		e.bounds = e.bounds.union(c)
	}
}

// Box returns a box around every footprint, or the world if there is none.
func (e *extent) Box() geo.Box {
	if !e.placed {
		return geo.World
	}
	return e.bounds.box()
}

// Span returns a range around every record's time, or all time if there is none.
func (e *extent) Span() record.Span {
	if !e.filled {
		return record.AllTime
	}
	return cell{t0: e.t0, t1: e.t1}.span()
}
