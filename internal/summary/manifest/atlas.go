package manifest

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
)

// Atlas is a rough map of every member's manifest, without pointers, for a first
// pass that reads none of them. The zero Atlas rules nothing out.
type Atlas struct {
	rasters []*cells.Raster
	known   []uint64      // for each raster, the members whose cells it has
	hidden  []hiddenAtlas // for each raster, up to the last that has needed one
}

// Draw puts m in the place of old, which is the version of its owner that was
// drawn last, or nil if there was none.
func (a *Atlas) Draw(old, m *Manifest) {
	raster, i := int(m.Owner/cells.RasterSize), int(m.Owner%cells.RasterSize)
	for len(a.rasters) <= raster {
		a.rasters, a.known = append(a.rasters, new(cells.Raster)), append(a.known, 0)
	}
	for m.hidden != nil && len(a.hidden) <= raster {
		a.hidden = append(a.hidden, hiddenAtlas{})
	}
	if raster < len(a.hidden) {
		a.hidden[raster].draw(i, m.hidden)
	}
	var drawn *cells.Table
	if old != nil {
		drawn = &old.cells
	}
	a.rasters[raster].Draw(i, drawn, &m.cells)
	if a.known[raster] &^= 1 << i; m.gaps&summary.AnyPlace == 0 {
		a.known[raster] |= 1 << i
	}
}

// Misses is what an atlas rules out of one query.
type Misses []struct{ empty, area, time uint64 }

// Sift finds the members that the atlas rules out. It reuses the memory of spare.
func (p *Pruner) Sift(a *Atlas, spare Misses) Misses {
	misses := append(spare[:0], make(Misses, len(a.rasters))...)
	for i, raster := range a.rasters {
		known := a.known[i]
		if i < len(a.hidden) {
			known &^= a.hidden[i].beyond(p)
		}
		filled := known & raster.Filled()
		there := filled
		for s := range p.searches {
			there &= raster.There(&p.searches[s])
		}
		m := &misses[i]
		m.empty, m.area, m.time = known&^filled, filled&^there, there&^raster.Then(&p.searches[0], there)
	}
	return misses
}

// Of returns what rules a member out, or None.
func (ms Misses) Of(id wire.NodeID) Cause {
	raster, bit := int(id/cells.RasterSize), uint64(1)<<(id%cells.RasterSize)
	switch {
	case raster >= len(ms):
	case ms[raster].area&bit != 0:
		return Area
	case ms[raster].time&bit != 0:
		return Time
	case ms[raster].empty&bit != 0:
		return Empty
	}
	return None
}
