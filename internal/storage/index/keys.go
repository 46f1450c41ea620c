package index

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/summary"
	keys "tidewater/internal/summary/entry"
)

// scan gives a Scanner the live docs from their rows, and their terms from the postings. It reads those twice: the first
// pass puts a byte for each word back in its place, so that the second has each word's neighbours.
func (s *Segment) scan(p Part, to summary.Scanner) (err error) {
	defer guard(&err, trapFaults())
	restricted, err := s.Restrictions()
	if err != nil {
		return err
	}
	var access []property.Access
	if len(restricted) > 0 {
		access = make([]property.Access, s.Len())
	}
	for _, run := range restricted {
		for _, doc := range run.Docs {
			access[doc] = run.Access
		}
	}
	r, t, sequenceOf := s.scanner(), text{starts: make([]uint64, s.Len()+1)}, s.sequences(p.Written)
	var d summary.Doc
	var wanted docSet
	for doc := range s.layout.Docs {
		if t.starts[doc+1] = t.starts[doc]; p.Deleted.Has(doc) {
			continue
		}
		row := r.row(d.Shape, doc)
		d = summary.Doc{Number: doc, ID: wire.Lent(row.id), Shape: row.shape, Sort: row.sort, Span: row.span, Words: int(row.words), Sequence: sequenceOf(doc)}
		if access != nil {
			d.Access = access[doc]
		}
		if to.Doc(&d) {
			wanted.add(doc)
			t.starts[doc+1] += uint64(row.words + row.words/4 + spareSpots)
		}
	}
	if len(wanted) > 0 {
		r.scanTerms(&t, wanted, to)
	}
	return nil
}

func (s *reader) scanTerms(t *text, wanted docSet, to summary.Scanner) {
	t.spots = make([]byte, t.starts[s.Len()]+1)

	var c cursor
	for terms := s.termsFrom(0, nil); terms.next(); {
		if !isTag(terms.term) {
			mark := markOf(keyOf(terms.term))
			for c.reset(s, terms.list); c.load(0); {
				t.note(&c, mark)
			}
		}
	}
	var docs []uint32
	for terms := s.termsFrom(0, nil); terms.next(); docs = docs[:0] {
		word, neighbours := !isTag(terms.term), keys.Neighbours{}
		for c.reset(s, terms.list); c.load(0); {
			if word && neighbours != keys.AllNeighbours {
				t.addNeighbours(&neighbours, &c)
			}
			for _, doc := range c.docs[:c.n] {
				if wanted.has(doc) {
					docs = append(docs, doc)
				}
			}
		}
		if len(docs) > 0 {
			to.Term(wire.Lent(terms.term), word, docs, neighbours)
		}
	}
}

// text is the docs' words put back in order, with a mark for each position (uses.go). Where words share one, it is
// anyMark. A doc has room for nearly any text of its length, or none if it is left out. A word at or past the end of that
// room may have any neighbours, and counts as any.
type text struct {
	starts []uint64 // by doc
	spots  []byte   // position p is at p+1
	found  []uint64 // a buffer
}

const spareSpots = 6

// find returns the spot of each use in the cursor's block, times two, plus one if it lies past its room and has got the last.
// The callers' loops have no branch, so that their cache misses overlap.
func (t *text) find(c *cursor) []uint64 {
	var rooms [maxBlockDocs][2]uint64
	for i, doc := range c.docs[:c.n] {
		rooms[i] = [2]uint64(t.starts[doc:])
	}
	b, found := c.blockPositions(), t.found[:0]
	for _, room := range rooms[:c.n] {
		at := room[0] + 1
		for v := uint64(1); v&1 != 0; {
			if v = uint64(b[0]); v < 0x80 {
				b = b[1:]
			} else {
				v, b = uvarint(b)
			}
			if at += v >> 1; room[1] > room[0] {
				found = append(found, min(at, room[1]-1)<<1|uint64(bit(at >= room[1]-1)))
			}
		}
	}
	t.found = found
	return found
}

func (t *text) note(c *cursor, mark byte) {
	spots := t.spots
	for _, at := range t.find(c) {
		spot := &spots[at>>1]
		*spot = mark | -byte(uint(at&1)|bit(*spot != 0))
	}
}

func (t *text) addNeighbours(all *keys.Neighbours, c *cursor) {
	n, spots := *all, t.spots
	for _, at := range t.find(c) {
		around := (*[3]byte)(spots[at>>1-1:])
		shared := -byte(bit(around[1] == anyMark))
		before, after := &markBits[around[0]|shared], &markBits[around[2]|shared]
		n = keys.Neighbours{n[0] | before[0], n[1] | before[1], n[2] | after[0], n[3] | after[1]}
	}
	*all = n
}
