package index

import (
	"math"

	"tidewater/internal/model/record"
)

// Division deals records out to segments as a Cut would, before any is written. It goes by a sample, so the sizes of
// its pieces are only estimates.
type Division struct {
	regions *Regions
	starts  []uint64               // the least key of each piece but the first
	before  [math.MaxUint8 + 2]int // how many of those lie in earlier regions
}

// NewDivision divides that many records, of which sample is a random part, into pieces of about pieceDocs.
func NewDivision(sample []Place, docs, pieceDocs int) *Division {
	all := &Bounds{Docs: docs}
	for _, p := range sample {
		all.marks = append(all.marks, p.mark())
	}
	d := &Division{regions: RegionsOf([]*Bounds{all}, pieceDocs)}
	keys, pieces := d.regions.Keys(all), (docs+pieceDocs-1)/pieceDocs
	for piece := 1; piece < pieces; piece++ {
		d.starts = append(d.starts, keys[len(keys)*piece/pieces])
	}
	for region := range len(d.before) - 1 {
		d.before[region+1] = countUpTo(d.starts, cutKey(uint8(region), record.MinTime))
	}
	return d
}

// Pieces is the number of pieces. Some may get no record.
func (d *Division) Pieces() int { return len(d.starts) + 1 }

// RegionOf returns the number of the region that a record lies in.
func (d *Division) RegionOf(p Place) uint8 { return d.regions[p.mark().tile] }

// PieceOf returns the piece of a record of that region and sort time.
func (d *Division) PieceOf(region uint8, sort record.Time) int {
	first, end := d.before[region], d.before[int(region)+1]
	return first + countUpTo(d.starts[first:end], cutKey(region, sort))
}
