package manifest

import (
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
)

// spill has the keys that a listing has no room for. Only addenda carry it, so it reaches other members only if its owner
// falls silent. Keys are listed, so that each addendum sends only its own. Once the list is full they move into a Bloom filter,
// which passes more absent keys as it fills: 0.2% with 40,000, and 7% with 120,000.
type spill struct {
	list   keyList
	filter []byte // empty, or of spillFilterSize
}

const (
	maxSpillSize    = 104 << 10
	spillFilterSize = 80 << 10
	spillHashes     = 4
)

// SpareLine has addenda match any word, in place of a spill, while thin reports true: six copies would take such a line
// longer than a lease lasts. It is called before Start, and thin must take no lock.
func (p *Publisher) SpareLine(thin func() bool) { p.thinLine = thin }

// ThinLine returns what the function given to SpareLine does, or false.
func (p *Publisher) ThinLine() bool { return p.thinLine != nil && p.thinLine() }

// unlisted returns a listing with the same stack and no keys, which matches any word.
func (l *listing) unlisted() *listing {
	return &listing{stack: l.stack, listed: l.listed, gaps: l.gaps | summary.AnyWord}
}

func (s *spill) size() int { return len(s.list) + len(s.filter) }

func (s *spill) add(it item) {
	if s.size()+itemSize > maxSpillSize {
		if s.filter == nil {
			s.filter = make([]byte, spillFilterSize)
		}
		for ; len(s.list) > 0; s.list = s.list[itemSize:] {
			for _, bit := range item(s.list).bits() {
				s.filter[bit/8] |= 1 << (bit % 8)
			}
		}
	}
	s.list = s.list.with(it)
}

// has takes a nil spill for an empty one.
func (s *spill) has(it item) bool {
	if s == nil {
		return false
	}
	passes := len(s.filter) > 0
	for _, bit := range it.bits() {
		passes = passes && s.filter[bit/8]&(1<<(bit%8)) != 0
	}
	return passes || s.list.has(it)
}

// bits returns those that stand for the item in a spill's filter.
func (it item) bits() (bits [spillHashes]uint64) {
	key := entry.Key(it[0])<<16 | entry.Key(it[1])<<8 | entry.Key(it[2])
	for i := range bits {
		bits[i] = key.Mix(uint64(i)) >> 32 % (8 * spillFilterSize)
	}
	return bits
}

// lists reports whether a key may be among those that c has outside its tiers.
func (c *cover) lists(k entry.Key) bool {
	it := itemOf(k, c.owner)
	return c.newest.has(it) || c.spill.has(it)
}
