package tier

import (
	"math/bits"
)

// A page is bits. Its counts are Golomb numbers.
//
//	lists outside | words | prefixes | ids | the fingerprint of each key, in that order | the value of each word (value.go)

// precision is the bits of a lone fingerprint, so one absent key in 2^precision passes a tier. With more keys in a page each has more bits.
var precision = [kinds]int{Word: 12, Prefix: 8, ID: 11}

func fingerprintBits(kind Kind, count int) int {
	return precision[kind] + bits.Len(uint(max(count, 1)-1))
}

func (s *Shape) fingerprint(k Key) uint64 {
	high, low := bits.Mul64(uint64(k)^s.Salt, 0xbf58476d1ce4e5b9)
	return (high ^ low) * 0x9e3779b97f4a7c15 >> 24
}

// Want says what a search needs to learn of a key, beyond whether the archive has it.
type Want struct {
	Key  Key
	Uses bool
	// Area, if it is not nil, asks for the time of the newest record there with the key.
	Area Area
	// Until is the search's end date, or Whenever. It counts only with an Area.
	Until int64
}

// Finding is what a proof shows of a key in one tier.
type Finding struct {
	Found bool // the tier may have the key
	// Spans cover the records with the key, in no order, and Neighbours their neighbours, if Want.Uses is set.
	Spans      []Span
	Neighbours uint64
	// Latest is no earlier than any record with the key in Want.Area.
	Latest int64
}

func (f *Finding) reset() { *f = Finding{Spans: f.Spans[:0], Latest: Never} }

// anything makes f allow every use of the key.
func (f *Finding) anything() {
	*f = Finding{Found: true, Spans: append(f.Spans[:0], Span{Never, Whenever, AnyBadge}), Neighbours: AllNeighbours, Latest: Whenever}
}

// listKind says what a list outside a page holds.
type listKind uint8

const (
	usesList listKind = iota
	narrowList
	wideList
)

// squares returns the range that the visits of such a list lie in.
func (k listKind) squares() (from, to Square) {
	if k == wideList {
		return firstWide, endOfSquares
	}
	return 0, firstWide
}

// wanted is a list outside a page that a search needs.
type wanted struct {
	index    int // among the page's
	kind     listKind
	latest   int64 // of visits: the time of the latest
	anywhere bool  // of uses: the word lists no visits, so its latest use bounds Finding.Latest
}

// maxLists is the most lists outside one page.
const maxLists = 255

// look adds to f what a page itself says of a key, and appends the lists outside it that say the rest.
// It also returns how many lists the page has. Bytes that are no page allow anything.
func (s *Shape) look(page []byte, w *Want, f *Finding, open []wanted) (_ []wanted, lists int) {
	r := bitReader{bytes: page}
	lists = int(min(r.number(0), maxLists))
	var counts [kinds]int
	for kind := range kinds {
		counts[kind] = int(min(r.number(countOrders[kind]), uint64(8*len(page))))
	}
	var keys bitReader
	for kind := range kinds {
		if kind == w.Key.Kind() {
			keys = r
		}
		r.at += counts[kind] * fingerprintBits(kind, counts[kind])
	}
	count := counts[w.Key.Kind()]
	width := fingerprintBits(w.Key.Kind(), count)
	want, list, read := s.fingerprint(w.Key)&(1<<width-1), 0, 0
	for i := 0; i < count && !r.failed(); i++ {
		if keys.get(width) != want {
			continue
		}
		if f.Found = true; w.Key.Kind() != Word || !w.Uses && w.Area == nil {
			break
		}
		for ; read < i; read++ {
			s.readValue(&r, &Want{}, nil, &list, nil)
		}
		open, read = s.readValue(&r, w, f, &list, open), read+1
	}
	if r.failed() || list > lists {
		f.anything()
	}
	return open, lists
}

var countOrders = [kinds]uint8{Word: 1, Prefix: 0, ID: 0}

// readValue adds to f what w wants of the next value, and counts the value's lists in list.
func (s *Shape) readValue(r *bitReader, w *Want, f *Finding, list *int, open []wanted) []wanted {
	uses, spans := *r, 0
	outside := r.flag()
	if !outside {
		s.getUses(r, nil)
	}
	// A word that lists no visits may be anywhere, at the times of its uses.
	placed := r.flag()
	anywhere := !placed && w.Area != nil
	switch {
	case !w.Uses && !anywhere:
	case outside:
		open = append(open, wanted{index: *list, kind: usesList, anywhere: anywhere})
	default:
		uses.at, spans = uses.at+1, len(f.Spans)
		if s.getUses(&uses, f); anywhere && len(f.Spans) > spans {
			f.Latest = max(f.Latest, f.Spans[spans].End)
		}
	}
	if outside {
		*list++
	}
	for kind := narrowList; placed && (kind == narrowList || kind == wideList && r.flag()); kind++ {
		switch {
		case r.flag():
			if mark := getMark(r, s.orders[visitCode]); w.Area != nil {
				open = append(open, wanted{index: *list, kind: kind, latest: s.latestOf(mark, s.VisitPrecision)})
			}
			*list++
		case w.Area != nil:
			f.Latest = max(f.Latest, s.latestIn(r, w))
		default:
			s.getVisits(r, Never, func(Square, int64) {})
		}
	}
	return open
}
