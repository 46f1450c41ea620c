package sorted

import (
	"fmt"
	"math"
	"slices"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

// Dealer finds the pieces of records. It goes by a record's bay where
// that settles the region, and draws no footprint. The few that lie far from their bay only widen their piece.
type Dealer struct {
	Share
	*index.Division
	taken   []bool    // by piece
	regions [][]uint8 // that each bay touches, or nil if every record must be located
	// weeks has, for a region and each week since 1970, the piece that holds all of that week, or else -1.
	weeks [math.MaxUint8 + 1][]int32
}

const weekBits, weeks = 19, 1 << 12 // a week is here 2^19 seconds

func (d *Dealer) pieceAt(region uint8, seconds int64) int {
	if week, known := uint64(seconds>>weekBits), d.weeks[region]; week < uint64(len(known)) && known[week] >= 0 {
		return int(known[week])
	}
	return d.PieceOf(region, record.Time(seconds*micro))
}

func (d *Dealer) listWeeks(region uint8) {
	for week := len(d.weeks[region]); week < weeks; week++ {
		piece := d.PieceOf(region, record.Time(week<<weekBits*micro))
		if piece != d.PieceOf(region, record.Time((week+1)<<weekBits*micro)) {
			piece = -1
		}
		d.weeks[region] = append(d.weeks[region], int32(piece))
	}
}

// Dealer divides the archive, by a sample of its records.
func (s Share) Dealer() (*Dealer, error) {
	size := int(s.Corpus.Members[s.Archive].Size)
	if size > math.MaxUint32 {
		return nil, fmt.Errorf("an archive of %d records is too large to sort", size)
	}
	division := s.divide(size)
	d := &Dealer{Share: s, Division: division}
	for piece := range division.Pieces() {
		d.taken = append(d.taken, s.Takes == nil || s.Takes(piece))
	}
	if s.Corpus.Name == corpus.Standard || s.Corpus.Members[s.Archive].Reach == corpus.Roaming {
		return d, nil
	}
	for i := range s.Corpus.Bays {
		var regions []uint8
		spots := s.Corpus.Bays[i].Spots()
		for x := spots.Min.X; x < spots.Max.X+corpus.Degree; x += corpus.Degree { // which is less than a tile
			for y := spots.Min.Y; y < spots.Max.Y+corpus.Degree; y += corpus.Degree {
				p := corpus.Point{X: min(x, spots.Max.X), Y: min(y, spots.Max.Y)}
				regions = append(regions, division.RegionOf(placeOf(corpus.Box{Min: p, Max: p}, 0)))
				d.listWeeks(regions[len(regions)-1])
			}
		}
		slices.Sort(regions)
		d.regions = append(d.regions, slices.Compact(regions))
	}
	return d, nil
}

// pieceOf returns the piece of a record if that is taken, and otherwise some piece that is not.
func (d *Dealer) pieceOf(m *maker, number uint32) int {
	if d.regions == nil || m.Corpus.Occasion(&m.made, m.version(number)) {
		p := m.place(number)
		return d.PieceOf(d.RegionOf(p), p.Sort)
	}
	regions, sort := d.regions[m.made.Bay], m.made.Start
	if len(regions) > 1 && slices.ContainsFunc(regions, func(region uint8) bool { return d.taken[d.pieceAt(region, sort)] }) {
		if own := d.RegionOf(m.place(number)); slices.Contains(regions, own) {
			return d.pieceAt(own, sort)
		}
	}
	return d.pieceAt(regions[0], sort)
}
