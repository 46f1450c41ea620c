package index

import "math/bits"

// idFilter is a Bloom filter of a segment's ids. Every new record is sought in every segment, and the filter rules out
// all but one absent id in 700 by reading one cache line. It is under half the size of the id table. Each block has a
// checksum of its own, so a filter that is in memory is read in place, with no check of its pages.
//
//	block: | 7 words, u64, in each of which an id sets one bit | checksum u64 |
//
// The section ends with the blocks, and starts with the zeros that align them.
type idFilter []byte

const (
	idFilterSection, idFilterVersion = "id filter", 1

	idBlockWords = 7
	// A segment's filter has idsPerBlock, and that of a sketch termsPerBlock. A reader needs neither.
	idsPerBlock, termsPerBlock = 28, 36
)

type idBlock = [cacheLine]byte

func emptyIDFilter(keys, perBlock int) idFilter { return make(idFilter, (keys/perBlock+1)*cacheLine) }

// blockOf returns the number of an id's block. The filter must not be empty.
func (f idFilter) blockOf(id Key) uint64 { return uint64(id.high) * uint64(len(f)/cacheLine) >> 32 }

func (f idFilter) block(n uint64) *idBlock { return (*idBlock)(f[n*cacheLine:]) }

// picks returns which bit the id sets in each word of its block: six bits for each word, from the top down.
func (id Key) picks() uint64 { return (uint64(id.high)<<32 | uint64(id.hash)) * mixer }

func (f idFilter) add(id Key) {
	block, picks := f.block(f.blockOf(id)), id.picks()
	for i := range idBlockWords {
		le.PutUint64(block[8*i:], le.Uint64(block[8*i:])|1<<(picks>>58))
		picks <<= 6
	}
}

// finish follows the last add, and returns the filter as it is stored.
func (f idFilter) finish() []byte {
	for n := range uint64(len(f) / cacheLine) {
		_, sum := scanBlock(f.block(n), n, 0)
		le.PutUint64(f.block(n)[8*idBlockWords:], sum)
	}
	return f
}

// scanBlock reports whether the n'th block has all of an id's bits, and what its checksum must be.
func scanBlock(block *idBlock, n, picks uint64) (has bool, sum uint64) {
	all, sum := uint64(1), (n+1)*mixer
	take := func(i int) { // written out seven times, since the compiler unrolls no loop
		word := le.Uint64(block[8*i:])
		all &= word >> (picks >> (58 - 6*i) & 63)
		sum = bits.RotateLeft64(sum, 23) + word
	}
	take(0)
	take(1)
	take(2)
	take(3)
	take(4)
	take(5)
	take(6)
	return all != 0, sum
}

// mayHaveID is false only if no doc has the id, whose block is the n'th. It must run under guard.
func (s *Segment) mayHaveID(id Key, n uint64) bool {
	has, sound := s.idFilter.probe(id, n)
	if !sound {
		s.body.raiseAlarm()
	}
	return has || !sound
}

// probe reports whether the n'th block has all of an id's bits, and whether it can be read and has its checksum.
func (f idFilter) probe(id Key, n uint64) (has, sound bool) {
	defer ignoreFault()
	block := f.block(n)
	has, sum := scanBlock(block, n, id.picks())
	return has, sum == le.Uint64(block[8*idBlockWords:])
}

// mayHaveID is that of the segment, through the cache.
func (s *reader) mayHaveID(id Key, n uint64) bool {
	p, at := &s.pages, s.idFilterAt+n*cacheLine
	if !p.onDisk {
		return s.Segment.mayHaveID(id, n)
	}
	block := (*idBlock)(p.windows.page[:])
	if !p.cache.CopyHeld(p.cached, block[:], at) {
		s.warmIDs(n)
		if p.cache.Read(p.cached, block[:], at) != nil {
			p.raiseAlarm()
			return true
		}
	}
	has, _ := scanBlock(block, n, id.picks())
	return has
}

// warmIDs prefetches a block of the filter, or has the next miss bring it in. Its neighbours come too, since all are in equal use.
func (s *reader) warmIDs(n uint64) {
	if at := s.idFilterAt + n*cacheLine; !s.pages.cached.Prefetch(at, 1) {
		s.pages.want(aroundBy(at, extent{s.idFilterAt, uint64(len(s.idFilter))}, 2*runBytes))
	}
}
