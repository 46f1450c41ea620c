package index

import (
	"fmt"
	"io"
	"iter"
	"math/bits"
	"slices"
)

// Cut is a merge with many outputs. It puts the live docs of some segments in the order by region and time
// (regions.go), and divides that into equal pieces. So where each input had a little of every time and place, each
// output has all of a few. It holds four bytes for each doc of its inputs.
type Cut struct {
	// Moved is what became of each doc of each input, as in Merge, with MaxDocs added for each piece before its own.
	// It is complete once every piece has been written.
	Moved [][]uint32

	parts []Part
	sizes []int // of the pieces
}

const (
	// MaxPieces is the most pieces of one cut. With more, Moved would not fit in 32 bits.
	MaxPieces = 1<<(32-docBits) - 1
	// A cut sorts docs into about so many buckets for each piece. Only a bucket that two pieces share makes them overlap.
	bucketsPerPiece = 512
)

// NewCut plans a cut of parts, whose sources must be segments, into the fewest pieces of at most that many docs.
// It reads the place of every live doc. Stop is as for Search.
func NewCut(parts []Part, regions *Regions, most int, stop func() bool) (_ *Cut, err error) {
	defer guard(&err, trapFaults())
	c, docs := wholeCut(parts)
	pieces := (docs + most - 1) / most
	if most > MaxDocs || pieces > MaxPieces {
		return nil, fmt.Errorf("%w: %d pieces of %d records", ErrTooLarge, pieces, most)
	}
	starts := bucketStarts(parts, regions, docs/(max(pieces, 1)*bucketsPerPiece)+1)
	next, poll := make([]int, len(starts)+2), poller{stop: stop}
	for i, p := range parts {
		for doc, place := range p.Source.(*Segment).scanner().places(func(doc uint32) bool { return c.Moved[i][doc] != Dropped }) {
			if poll.step() {
				return nil, poll.err
			}
			bucket := countUpTo(starts, regions.key(place.mark()))
			c.Moved[i][doc] = uint32(bucket)
			next[bucket+1]++
		}
	}
	for bucket := range len(next) - 1 { // next becomes the rank of each bucket's first doc
		next[bucket+1] += next[bucket]
	}
	c.sizes = make([]int, pieces)
	for _, moved := range c.Moved {
		for doc, bucket := range moved {
			if bucket != Dropped {
				piece := next[bucket] * pieces / docs
				moved[doc] = uint32(piece) * MaxDocs
				next[bucket]++
				c.sizes[piece]++
			}
		}
	}
	return c, nil
}

// wholeCut returns the cut whose one piece has all live docs, and how many those are.
func wholeCut(parts []Part) (c *Cut, docs int) {
	c = &Cut{parts: parts}
	for _, p := range parts {
		moved := make([]uint32, p.Source.Len())
		for doc := range p.Deleted.All() {
			moved[doc] = Dropped
		}
		c.Moved, docs = append(c.Moved, moved), docs+len(moved)-p.Deleted.Len()
	}
	c.sizes = []int{docs}
	return c, docs
}

// bucketStarts returns the distinct keys of one live doc in every so many, in ascending order.
func bucketStarts(parts []Part, regions *Regions, every int) (keys []uint64) {
	samplePlaces(parts, every, func(p Place) { keys = append(keys, regions.key(p.mark())) })
	slices.Sort(keys)
	return slices.Compact(keys)
}

// samplePlaces yields the places of the live docs among one in every so many.
func samplePlaces(parts []Part, every int, yield func(Place)) {
	doc := 0
	for _, p := range parts {
		r := p.Source.(*Segment).wary()
		for ; doc < r.Len(); doc += every {
			if !p.Deleted.Has(uint32(doc)) {
				yield(r.placeOf(uint32(doc)))
			}
		}
		doc -= r.Len()
	}
}

// countUpTo returns how many of some ascending keys are at most key. Unlike slices.BinarySearch it has no branch to mispredict.
func countUpTo(keys []uint64, key uint64) (n int) {
	for step := 1 << bits.Len(uint(len(keys))) / 2; step > 0; step /= 2 {
		next := min(n+step, len(keys))
		n += (next - n) & -int(bit(keys[next-1] <= key))
	}
	return n
}

// Pieces is the number of outputs. None is empty.
func (c *Cut) Pieces() int { return len(c.sizes) }

// Deal writes pieces as segments, from first on, one to each output. It reads the postings of the inputs once, however
// many pieces it writes, and takes about 60 bytes for each doc of one piece. The other arguments are as for Merge.
// Calls for different pieces may run at once.
func (c *Cut) Deal(first int, outputs []io.Writer, like *Segment, stop func() bool) error {
	return c.deal(first, outputs, like, stop, false)
}

// Follow adds to the list of each piece what became of some docs of one input, whose part of Cut.Moved is given.
func Follow(pieces [][]uint32, moved []uint32, docs iter.Seq[uint32]) {
	for doc := range docs {
		if to := moved[doc]; int(to/MaxDocs) < len(pieces) { // unlike Dropped
			pieces[to/MaxDocs] = append(pieces[to/MaxDocs], to%MaxDocs)
		}
	}
}
