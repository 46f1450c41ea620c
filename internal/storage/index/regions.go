package index

import (
	"slices"

	"tidewater/internal/model/record"
)

// A tile is a square of the curve of 2.8 by 1.4 degrees, and a region is a run of tiles. A cut gives each segment one
// stretch of the order by region and then by time. Regions are worked out afresh for each cut, and no file depends on them.
const (
	tileBits = 14
	tiles    = 1 << tileBits
	// A region has at least leastSegments full segments' worth of docs, and one in mostRegions of the archive.
	leastSegments, mostRegions = 2, 128
)

// mark is as much of a doc's Place as a cut goes by.
type mark struct {
	tile uint16
	sort record.Time
}

func (p Place) mark() mark { return mark{uint16(p.Cell >> patchBits % tiles), p.Sort} }

// Regions has the region of each tile. The zero value is one region.
type Regions [tiles]uint8

// RegionsOf divides the curve for an archive with these segments, of which a full one has that many docs. It halves each
// run that has docs enough for two regions, at the roundest number of tiles that leaves enough on both sides. So a
// boundary seldom moves as the archive grows.
func RegionsOf(segments []*Bounds, segmentDocs int) *Regions {
	var before [tiles + 1]int // about how many docs lie in earlier tiles
	for _, b := range segments {
		for _, m := range b.marks {
			before[m.tile+1] += b.Docs / len(b.marks)
		}
	}
	for tile := range tiles {
		before[tile+1] += before[tile]
	}
	regions, next, least := new(Regions), uint8(0), max(leastSegments*segmentDocs, before[tiles]/mostRegions+1)
	var split func(from, to int)
	split = func(from, to int) {
		for step := tiles / 2; step > 0; step /= 2 {
			for at := (from/step + 1) * step; at < to; at += step {
				if before[at]-before[from] >= least && before[to]-before[at] >= least {
					split(from, at)
					split(at, to)
					return
				}
			}
		}
		for tile := from; tile < to; tile++ {
			regions[tile] = next
		}
		next++
	}
	split(0, tiles)
	return regions
}

// key returns where a doc comes in the order of cuts: by region, and then newest first.
func (r *Regions) key(m mark) uint64 { return cutKey(r[m.tile], m.sort) }

func cutKey(region uint8, sort record.Time) uint64 {
	const timeBits, coarsen = 56, 3 // all of time has 59 bits
	return uint64(region)<<timeBits | uint64(record.MaxTime-min(max(sort, record.MinTime), record.MaxTime))>>coarsen
}

// Keys returns where some evenly spread docs of a segment come in the order of cuts. They ascend, and show which
// stretch of that order it covers, a few strays aside.
func (r *Regions) Keys(b *Bounds) []uint64 {
	keys := make([]uint64, len(b.marks))
	for i, m := range b.marks {
		keys[i] = r.key(m)
	}
	slices.Sort(keys)
	return keys
}

// Reach is the regions and the times that a segment's docs have, a few strays aside.
type Reach struct {
	firstRegion, lastRegion uint8
	oldest, median, newest  record.Time
}

// ReachOf returns that of a segment.
func (r *Regions) ReachOf(b *Bounds) Reach {
	strays := len(b.marks) / 16 // at each end of the curve, such as docs with no footprint
	marks := b.marks[strays : len(b.marks)-strays]
	times := make([]record.Time, len(marks))
	for i, m := range marks {
		times[i] = m.sort
	}
	slices.Sort(times)
	return Reach{r[marks[0].tile], r[marks[len(marks)-1].tile], times[0], times[len(times)/2], times[len(times)-1]}
}

// Coincides reports whether two segments share a region, and each spans the other's median time.
func (a Reach) Coincides(b Reach) bool {
	return a.firstRegion <= b.lastRegion && b.firstRegion <= a.lastRegion &&
		max(a.oldest, b.oldest) <= min(a.median, b.median) && max(a.median, b.median) <= min(a.newest, b.newest)
}
