package manifest

import (
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/transport/wire"
)

// Atlas is a rough map of every member's manifest, without pointers, for a first
// pass that reads none of them. The zero Atlas rules nothing out.
type Atlas struct {
	sheets []*cells.Sheet
	known  []uint64 // for each sheet, the members whose cells it has
}

// Draw puts m in the place of old, which is the version of its owner that was
// drawn last, or nil if there was none.
func (a *Atlas) Draw(old, m *Manifest) {
	sheet, i := int(m.Owner/cells.SheetSize), int(m.Owner%cells.SheetSize)
	for len(a.sheets) <= sheet {
		a.sheets, a.known = append(a.sheets, new(cells.Sheet)), append(a.known, 0)
	}
	var drawn *cells.Table
	if old != nil {
		drawn = &old.cells
	}
	a.sheets[sheet].Draw(i, drawn, &m.cells)
	if a.known[sheet] &^= 1 << i; m.gaps&summary.AnyPlace == 0 {
		a.known[sheet] |= 1 << i
	}
}

// Misses is what an atlas rules out of one query.
type Misses []struct{ empty, area, time uint64 }

// Sift finds the members that the atlas rules out. It reuses the memory of spare.
func (p *Probe) Sift(a *Atlas, spare Misses) Misses {
	misses := append(spare[:0], make(Misses, len(a.sheets))...)
	for i, sheet := range a.sheets {
		filled := a.known[i] & sheet.Filled()
		there := filled
		for s := range p.searches {
			there &= sheet.There(&p.searches[s])
		}
		m := &misses[i]
		m.empty, m.area, m.time = a.known[i]&^filled, filled&^there, there&^sheet.Then(&p.searches[0], there)
	}
	return misses
}

// Of returns what rules a member out, or None.
func (ms Misses) Of(id wire.NodeID) Cause {
	sheet, bit := int(id/cells.SheetSize), uint64(1)<<(id%cells.SheetSize)
	switch {
	case sheet >= len(ms):
	case ms[sheet].area&bit != 0:
		return Area
	case ms[sheet].time&bit != 0:
		return Time
	case ms[sheet].empty&bit != 0:
		return Empty
	}
	return None
}
