package index

import (
	"tidewater/internal/base/cpu"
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
	t.spots = make([]byte, t.starts[s.Len()])

	var c cursor
	for terms := s.termsFrom(0, nil); terms.next(); {
		if !isTag(terms.term) {
			mark := byte(1 + keys.Before(keys.WordKey(wire.Lent(terms.term))))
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

// text is the docs' words put back in order, at a byte for each position: 0 for none, one more than the number of a
// word's bit among neighbours, or sharedSpot. A doc has room for nearly any text of its length, or none if it is left
// out. A word at or past the end of that room may have any neighbours, and counts as any.
type text struct {
	starts []uint64 // by doc
	spots  []byte   // position p is at p+1
}

const spareSpots, sharedSpot = 6, keys.SideBits + 1

// each yields the room of each doc in the cursor's block, with each position of the word there.
func (t *text) each(c *cursor, yield func(room []byte, at int)) {
	for _, doc := range c.docs[:c.n] {
		cpu.PrefetchLine(&t.starts[doc])
	}
	for _, doc := range c.docs[:c.n] {
		cpu.Prefetch(t.spots[t.starts[doc]:][:min(t.starts[doc+1]-t.starts[doc], cacheLine)])
	}
	b := c.blockPositions()
	for _, doc := range c.docs[:c.n] {
		room, at := t.spots[t.starts[doc]:t.starts[doc+1]], 1
		for v := uint64(1); v&1 != 0; {
			if v = uint64(b[0]); v < 0x80 {
				b = b[1:]
			} else {
				v, b = uvarint(b)
			}
			if at += int(v >> 1); len(room) > 0 {
				yield(room, at)
			}
		}
	}
}

func (t *text) note(c *cursor, mark byte) {
	t.each(c, func(room []byte, at int) {
		if last := len(room) - 1; at >= last || room[at] != 0 {
			room[min(at, last)] = sharedSpot
		} else {
			room[at] = mark
		}
	})
}

func (t *text) addNeighbours(all *keys.Neighbours, c *cursor) {
	add := func(spot byte, side keys.Neighbour, whole *keys.Neighbours) {
		if spot == sharedSpot {
			*all = all.Union(*whole)
		} else if spot != 0 {
			all.Add(side + keys.Neighbour(spot-1))
		}
	}
	t.each(c, func(room []byte, at int) {
		if at >= len(room)-1 || room[at] == sharedSpot {
			*all = keys.AllNeighbours
		} else {
			add(room[at-1], 0, &keys.AnyBefore)
			add(room[at+1], keys.SideBits, &keys.AnyAfter)
		}
	})
}
