package tier

import (
	"math/bits"

	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// A page is bits. Its counts are Golomb numbers.
//
//	lists outside | words | prefixes | ids | the fingerprint of each key, in that order | the value of each word (value.go) | their counts (count.go)

// precision is the bits of a lone fingerprint, so one absent key in 2^precision passes a tier. With more keys in a page each has more bits.
var precision = [entry.Kinds]int{entry.Word: 12, entry.Prefix: 8, entry.ID: 11}

func fingerprintBits(kind entry.Kind, count int) int {
	return precision[kind] + bits.Len(uint(max(count, 1)-1))
}

func (s *Shape) fingerprint(k entry.Key) uint64 { return k.Mix(s.salt) >> 24 }

// Want says what a search needs to learn of a key, beyond whether the archive has it.
type Want struct {
	Key  entry.Key
	Uses Detail
	// Area, if it is not nil, asks for the time of the newest record there with the key.
	Area cells.Area
	// Until is the search's end date, or Whenever. It counts only with an Area.
	Until int64
	// Beside is the neighbours that the key must have. Only a Hint goes by them.
	Beside entry.Neighbours
}

// Detail says how many blocks of a word's uses are worth opening in each tier.
type Detail uint8

// The levels of detail.
const (
	NoUses     Detail = iota
	LatestUse         // none: the page has its time
	RecentUses        // the latest that lies in the search's time
	AllUses           // all that do
)

var blocksOf = [...]int{RecentUses: 1, AllUses: mostBlocks}

// Finding is what a proof shows of a key in one tier.
type Finding struct {
	Found bool // the tier may have the key
	// Spans cover the records with the key, in no order, and Neighbours their neighbours, unless Want.Uses is NoUses.
	Spans      []entry.Span
	Neighbours entry.Neighbours
	// Latest is no earlier than any record with the key in Want.Area.
	Latest int64
}

func (f *Finding) reset() { *f = Finding{Spans: f.Spans[:0], Latest: entry.Never} }

var always = entry.Span{Start: entry.Never, End: entry.Whenever, Badge: entry.AnyBadge}

// anything makes f allow every use of the key.
func (f *Finding) anything() {
	*f = Finding{Found: true, Spans: append(f.Spans[:0], always), Neighbours: entry.AllNeighbours, Latest: entry.Whenever}
}

// listKind says what a list outside a page holds.
type listKind uint8

const (
	usesList listKind = iota
	narrowList
	wideList
)

// squares returns the range that the visits of such a list lie in, or its pivots.
func (k listKind) squares() (from, to cells.Square) {
	ends := [...][2]cells.Square{usesList: {0, endOfUses}, narrowList: {0, cells.FirstWide}, wideList: {cells.FirstWide, cells.EndOfSquares}}[k]
	return ends[0], ends[1]
}

// timeOf returns the latest time of a mark in a list of some kind.
func (s *Shape) timeOf(mark int64, k listKind) int64 {
	if k == usesList {
		return s.latestOf(mark, s.spanPrecision)
	}
	return s.latestOf(mark, s.visitPrecision)
}

// wanted is a list outside a page that a search needs.
type wanted struct {
	index  int // among the page's
	kind   listKind
	latest int64 // the time of its latest visit or use
}

// maxLists is the most lists outside one page.
const maxLists = 255

// listsOf returns how many lists lie outside a page.
func listsOf(page []byte) int {
	if len(page) > 0 && page[0]&1 != 0 {
		return 0
	}
	r := readBits(page)
	return int(min(r.number(0), maxLists))
}

// readVisits adds to f what a block of visits says.
func (s *Shape) readVisits(block []byte, w *Want, f *Finding) {
	r := readBits(block)
	if f.Latest = max(f.Latest, s.latestIn(&r, w.Area, w.Until)); r.failed() {
		f.anything()
	}
}

// look adds to f what a page itself says of a key, and appends the lists outside it that say the rest.
// It also returns how many lists the page has. Bytes that are no page allow anything.
func (s *Shape) look(page []byte, w *Want, f *Finding, open []wanted) (_ []wanted, lists int) {
	var keys pageKeys
	keys.read(page)
	r, list, read := &keys.values, 0, 0
	for i := keys.next(s, w.Key, 0); i >= 0 && !r.failed(); i = keys.next(s, w.Key, i+1) {
		if f.Found = true; w.Key.Kind() != entry.Word || w.Uses == NoUses && w.Area == nil {
			break
		}
		for ; read < i; read++ {
			s.readValue(r, &Want{}, f, &list, nil)
		}
		open, read = s.readValue(r, w, f, &list, open), read+1
	}
	if r.failed() || list > keys.lists {
		f.anything()
	}
	return open, keys.lists
}

// pageKeys is where the parts of a page are.
type pageKeys struct {
	values     bitReader
	lists      int
	counts, at [entry.Kinds]int
}

func (p *pageKeys) read(page []byte) {
	p.values = readBits(page)
	r := &p.values
	p.lists = int(min(r.number(0), maxLists))
	for kind := range entry.Kinds {
		p.counts[kind] = int(r.number(countOrders[kind]))
	}
	for kind := range entry.Kinds {
		p.at[kind] = r.at
		r.at += p.counts[kind] * fingerprintBits(kind, p.counts[kind])
	}
	if r.failed() {
		clear(p.counts[:])
	}
}

// next returns the first key of k's kind, from some index, that has its fingerprint, or -1.
func (p *pageKeys) next(s *Shape, k entry.Key, from int) int {
	count := p.counts[k.Kind()]
	width := fingerprintBits(k.Kind(), count)
	want, mask := s.fingerprint(k), uint64(1)<<(width&63)-1
	for at := p.at[k.Kind()] + from*width; from < count; from, at = from+1, at+width {
		if (p.values.peekAt(at)^want)&mask == 0 {
			return from
		}
	}
	return -1
}

var countOrders = [entry.Kinds]uint8{entry.Word: 1, entry.Prefix: 0, entry.ID: 0}

// readValue adds to f what w wants of the next value, and counts the value's lists in list.
func (s *Shape) readValue(r *bitReader, w *Want, f *Finding, list *int, open []wanted) []wanted {
	uses, spans, latest := *r, len(f.Spans), entry.Never
	switch outside := r.flag(); {
	case outside:
		if latest = s.latestOf(getMark(r, s.orders[firstMarkCode]), s.spanPrecision); w.Uses != NoUses {
			open = append(open, wanted{index: *list, kind: usesList, latest: latest})
		}
		*list++
	case w.Uses != NoUses:
		s.getUses(r, true, f)
	default:
		s.getUses(r, true, nil)
	}
	placed := r.flag()
	if !placed && w.Area != nil { // a word that lists no visits may be anywhere, at the times of its uses
		if outside := uses.flag(); !outside && w.Uses == NoUses {
			s.getUses(&uses, true, f)
		}
		if len(f.Spans) > spans {
			latest = f.Spans[spans].End
		}
		f.Latest = max(f.Latest, latest)
	}
	for kind := narrowList; placed && (kind == narrowList || kind == wideList && r.flag()); kind++ {
		switch {
		case r.flag():
			if mark := getMark(r, s.orders[visitCode]); w.Area != nil {
				open = append(open, wanted{index: *list, kind: kind, latest: s.latestOf(mark, s.visitPrecision)})
			}
			*list++
		case w.Area != nil:
			f.Latest = max(f.Latest, s.latestIn(r, w.Area, w.Until))
		default:
			s.latestIn(r, nil, entry.Never)
		}
	}
	return open
}
