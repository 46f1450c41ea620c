package index

import (
	"bytes"
	"math/bits"

	"tidewater/internal/bucket"
	"tidewater/internal/geo"
)

// slots counts days or tiles without a map. Docs are in order of era and place, so few numbers are in use at a time.
type slots struct {
	grouper  *grouper
	grouping int
	all      [1 << slotBits]struct{ number, count int64 }
	used     []uint16
}

const slotBits = 10

func (sl *slots) add(number, count int64) {
	at := uint64(number) * 0x9E3779B97F4A7C15 >> (64 - slotBits)
	if slot := &sl.all[at]; slot.number == number && slot.count != 0 {
		slot.count += count
	} else {
		sl.replace(uint16(at), number, count)
	}
}

func (sl *slots) replace(at uint16, number, count int64) {
	if sl.all[at].count == 0 {
		sl.used = append(sl.used, at)
	} else {
		sl.spill(at)
	}
	sl.all[at].number, sl.all[at].count = number, count
}

func (sl *slots) spill(at uint16) {
	slot, g := &sl.all[at], sl.grouper
	if kind := g.counters[sl.grouping].Grouping.Kind; kind != bucket.Tile {
		slot.number = kind.FirstDay(slot.number)
	}
	n := note{grouping: sl.grouping, Bucket: bucket.Bucket{Key: bucket.Key{Number: slot.number}, Count: slot.count}}
	// The days of a period tend to leave together.
	for i := max(len(g.notes)-4, 0); i < len(g.notes); i++ {
		if old := &g.notes[i]; old.Key == n.Key && old.grouping == n.grouping && !old.keyless {
			old.Count += n.Count * g.sign
			return
		}
	}
	g.take(n)
}

// begin empties the slots, which damage may have left in use.
func (sl *slots) begin(g *grouper, grouping int) {
	for _, at := range sl.used {
		sl.all[at].count = 0
	}
	sl.grouper, sl.grouping, sl.used = g, grouping, sl.used[:0]
}

func (sl *slots) end() {
	for _, at := range sl.used {
		sl.spill(at)
	}
}

func (v *View) group(s *searcher, matches set) {
	g := &s.groups
	for i := range g.counters {
		grouping := g.counters[i].Grouping
		grid := bucket.Grid{Zoom: grouping.Zoom}
		g.slots.begin(g, i)
		eachDoc(s, matches, 1, func(doc uint32) {
			switch {
			case grouping.Kind < bucket.Tile:
				g.slots.add(bucket.DayOf(v.docs[doc].sort), 1)
			case grouping.Kind == bucket.Tile && !v.docs[doc].box.Empty():
				g.slots.add(grid.Tile(v.footprint(s, doc).Centre()), 1)
			default:
				g.takeRecord(i, v.records[doc])
			}
		})
		g.slots.end()
	}
}

// eachDoc calls do for the docs of a set, at some steps each, until the search is stopped.
func eachDoc(s *searcher, docs set, steps int, do func(doc uint32)) {
	for _, m := range docs {
		if s.poll.spend(steps * bits.OnesCount64(m.mask)) {
			return
		}
		for ; m.mask != 0; m.mask &= m.mask - 1 {
			do(firstDoc(m.leaf, m.mask))
		}
	}
}

func (seg *reader) group(s *searcher, matches set) {
	g := &s.groups
	for i := 0; i < len(g.counters) && len(matches) > 0; i++ {
		g.slots.begin(g, i)
		switch grouping := g.counters[i].Grouping; {
		case grouping.Kind == bucket.Tile:
			seg.groupByTile(s, i, matches)
		case !grouping.Kind.IsTag():
			seg.groupByDay(s, matches)
		case !seg.staleTerms:
			seg.groupByTag(s, i, matches)
		default:
			eachDoc(s, matches, parseSteps, func(doc uint32) {
				if r, err := seg.record(doc); err != nil {
					s.poll.err = err
				} else {
					g.takeRecord(i, r)
				}
			})
		}
		g.slots.end()
	}
}

// groupAhead is how many leaves ahead the entries of matches are fetched.
const groupAhead = 2

// leafSteps is the work of going through the entries of some docs.
func leafSteps(mask uint64) int { return 1 + bits.OnesCount64(mask)/8 }

func (seg *reader) groupByDay(s *searcher, matches set) {
	for i, m := range matches {
		if s.poll.spend(leafSteps(m.mask)) {
			return
		}
		if i+groupAhead < len(matches) {
			seg.warmEntries(matches[i+groupAhead].leaf, matches[i+groupAhead].mask)
		}
		rows := seg.rowsOf(m.leaf)
		for ; m.mask != 0; m.mask &= m.mask - 1 {
			s.groups.slots.add(bucket.DayOf(rows.sort(firstDoc(0, m.mask))), 1)
		}
	}
}

func (seg *reader) groupByTile(s *searcher, grouping int, matches set) {
	g, keyless := &s.groups, int64(0)
	grid := bucket.Grid{Zoom: g.counters[grouping].Grouping.Zoom}
	// A centre lies within any box around its footprint.
	tileOf := func(b geo.Box) (tile int64, one bool) {
		tile = grid.Tile(max(b.West, -180), max(b.South, -90))
		return tile, tile == grid.Tile(min(b.East, 180), min(b.North, 90))
	}
	var sum envelope
	for _, m := range matches {
		if s.poll.spend(leafSteps(m.mask)) {
			return
		}
		if seg.envelope(0, m.leaf, &sum); sum.traits&hasNull == 0 {
			if tile, one := tileOf(sum.box); one {
				g.slots.add(tile, int64(bits.OnesCount64(m.mask)))
				continue
			}
		}
		for rows := seg.rowsOf(m.leaf); m.mask != 0; m.mask &= m.mask - 1 {
			doc := firstDoc(m.leaf, m.mask)
			switch where, exact := rows.locator(doc); {
			case exact:
				g.slots.add(grid.Tile(where.point()), 1)
			case where == nowhere:
				keyless++
			default:
				tile, one := tileOf(where.box())
				if !one {
					s.shape = rows.footprint(s.shape, doc)
					tile = grid.Tile(s.shape.Centre())
				}
				g.slots.add(tile, 1)
			}
		}
	}
	g.take(note{grouping, true, bucket.Bucket{Count: keyless}})
}

// groupByTag reads the postings of every tag of a kind, where they meet the matches.
func (seg *reader) groupByTag(s *searcher, grouping int, matches set) {
	g, c := &s.groups, &s.scratch
	prefix := []byte(g.counters[grouping].Grouping.Kind.TermPrefix())
	g.tagged = append(g.tagged[:0], make([]uint64, len(matches))...)
	terms := seg.termsFrom(seg.blockOf(string(prefix)), s.term)
	for terms.next() && !s.poll.step() && terms.term[0] <= prefix[0] {
		tag, ok := bytes.CutPrefix(terms.term, prefix)
		if !ok {
			continue
		}
		c.reset(seg, terms.list)
		count := 0
		for rest := matches; len(rest) > 0 && !s.poll.step(); {
			doc := c.seek(rest[0].leaf << leafBits)
			if doc>>leafBits != rest[0].leaf {
				rest.seek(doc >> leafBits)
				continue
			}
			both := c.mask(rest[0].leaf) & rest[0].mask
			g.tagged[len(matches)-len(rest)] |= both
			count, rest = count+bits.OnesCount64(both), rest[1:]
		}
		if count > 0 {
			g.take(note{grouping: grouping, Bucket: bucket.Bucket{Key: bucket.Key{Text: string(tag)}, Count: int64(count)}})
		}
	}
	s.term = terms.term
	keyless := 0
	for i, m := range matches {
		keyless += bits.OnesCount64(m.mask &^ g.tagged[i])
	}
	g.take(note{grouping, true, bucket.Bucket{Count: int64(keyless)}})
}
