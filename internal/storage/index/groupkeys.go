package index

import (
	"bytes"
	"iter"
	"math/bits"
	"strings"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/geo"
)

// slots is a direct-mapped table of counts by the number of a period or a tile, which is quicker than a map. On a
// collision the old count is spilled to the grouper as a note. Docs are in order of era and place, so few numbers are
// in use at a time.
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
	slot := &sl.all[at]
	sl.grouper.take(note{grouping: sl.grouping, Bucket: bucket.Bucket{Key: bucket.Key{Number: slot.number}, Count: slot.count}})
}

// begin empties the slots for a new grouping. It does so here, since a panic on damage can skip end.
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
		grid, calendar := bucket.Grid{Zoom: grouping.Zoom}, bucket.Calendar{Kind: grouping.Kind}
		g.slots.begin(g, i)
		eachDoc(s, matches, 1, func(doc uint32) {
			switch {
			case grouping.Kind < bucket.Tile:
				g.slots.add(calendar.PeriodOf(bucket.DayOf(v.docs[doc].sort)).First, 1)
			case grouping.Kind == bucket.Tile && !v.docs[doc].box.Empty():
				g.slots.add(grid.Tile(v.footprint(s, doc).Centre()), 1)
			default:
				g.takeRecord(i, v.records[doc])
			}
		})
		g.slots.end()
	}
}

// eachDoc calls do for the docs of a set, until the search is stopped. It charges the poller steps for each doc.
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
			seg.groupByTime(s, grouping.Kind, matches)
		case !seg.staleTags:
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

// leavesAhead returns those to warm as the i'th is reached: one, a few ahead, or now and then many if they may need the disk.
func (seg *reader) leavesAhead(all set, i int) set {
	const inMemory, onDisk = 4, 128
	switch {
	case !seg.pages.cold():
		return all[min(i+inMemory, len(all)):min(i+inMemory+1, len(all))]
	case i%onDisk == 0:
		return all[i:min(i+onDisk, len(all))]
	}
	return nil
}

// leafSteps is the work of going through the entries of some docs.
func leafSteps(mask uint64) int { return 1 + bits.OnesCount64(mask)/8 }

// groupByTime decides most docs by their ticks where periods are long, and the rest by their entries.
func (seg *reader) groupByTime(s *searcher, kind bucket.Kind, matches set) {
	slots, calendar, byTicks := &s.groups.slots, bucket.Calendar{Kind: kind}, kind >= bucket.Quarter
	rest := s.groups.undecided[:0]
	for i, m := range matches {
		if s.poll.step() {
			return
		}
		for _, next := range seg.leavesAhead(matches, i) {
			if byTicks {
				seg.pages.warm(seg.envelopeAt(0, next.leaf), envelopeBytes)
				seg.pages.warm(seg.ticksAt(next.leaf), tickBytes)
			}
		}
		if byTicks && (bits.OnesCount64(m.mask) >= tickDocs || seg.pages.cold()) {
			m.mask = seg.groupByTicks(slots, &calendar, m)
		}
		if m.mask != 0 {
			rest = append(rest, m)
		}
	}
	s.groups.undecided = rest
	for i, m := range rest {
		if s.poll.spend(leafSteps(m.mask)) {
			return
		}
		for _, next := range seg.leavesAhead(rest, i) {
			seg.warmEntries(next.leaf, next.mask)
		}
		for rows := seg.rowsOf(m.leaf); m.mask != 0; m.mask &= m.mask - 1 {
			slots.add(calendar.PeriodOf(bucket.DayOf(rows.sort(firstDoc(0, m.mask)))).First, 1)
		}
	}
}

// groupByTicks counts the docs whose ticks show that their spans lie within one period, and returns the others.
func (seg *reader) groupByTicks(slots *slots, calendar *bucket.Calendar, m leafMask) (undecided uint64) {
	const mostDays = 1000 // a leaf that spans more holds several eras, and its ticks are coarse
	var sum envelope
	seg.envelope(0, m.leaf, &sum)
	first, last := bucket.DayOf(sum.sorts.Start), bucket.DayOf(sum.sorts.End)
	if sum.traits&hasStray != 0 || last-first > mostDays {
		return m.mask
	}
	steps := seg.ticks(m.leaf, &sum).steps
	for period := calendar.PeriodOf(first); m.mask != 0; period = calendar.PeriodOf(period.Next) {
		before, after := uint64(allDocs), uint64(0)
		if period.Next <= last {
			end := tick(bucket.StartOf(period.Next), sum.spans)
			if before, after = cpu.CompareBytes((*[leafDocs]byte)(steps[:]), end); sum.traits&hasSpan != 0 {
				before, _ = cpu.CompareBytes((*[leafDocs]byte)(steps[leafDocs:]), end)
			}
		}
		if n := bits.OnesCount64(m.mask & before); n > 0 {
			slots.add(period.First, int64(n))
		}
		undecided, m.mask = undecided|m.mask&^before&^after, m.mask&after
	}
	return undecided
}

func (seg *reader) groupByTile(s *searcher, grouping int, matches set) {
	g, keyless := &s.groups, int64(0)
	grid := bucket.Grid{Zoom: g.counters[grouping].Grouping.Zoom}
	tileOf := func(b geo.Box) (tile int64, one bool) {
		tile = grid.Tile(max(b.West, -180), max(b.South, -90))
		return tile, tile == grid.Tile(min(b.East, 180), min(b.North, 90))
	}
	var sum envelope
	rest := g.undecided[:0]
	for i, m := range matches {
		for _, next := range seg.leavesAhead(matches, i) {
			seg.pages.warm(seg.envelopeAt(0, next.leaf), envelopeBytes)
		}
		if seg.envelope(0, m.leaf, &sum); sum.traits&hasNull == 0 {
			if tile, one := tileOf(sum.box); one {
				g.slots.add(tile, int64(bits.OnesCount64(m.mask)))
				continue
			}
		}
		rest = append(rest, m)
	}
	g.undecided = rest
	s.poll.spend(len(matches))
	for i, m := range rest {
		if s.poll.spend(leafSteps(m.mask)) {
			return
		}
		for _, next := range seg.leavesAhead(rest, i) {
			seg.warmEntries(next.leaf, next.mask)
		}
		for rows := seg.rowsOf(m.leaf); m.mask != 0; m.mask &= m.mask - 1 {
			doc := firstDoc(m.leaf, m.mask)
			switch where, exact := rows.locator(doc); {
			case exact:
				g.slots.add(grid.Tile(where.point()), 1)
			case where == nowhere:
				keyless++
			default:
				tile, one := tileOf(where.centres())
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

// taggedLeaf is a leaf's matches, and those of them for which no tag has been found.
type taggedLeaf struct{ matches, untagged uint64 }

// groupByTag reads the postings of every tag of a kind, where they meet the matches.
func (seg *reader) groupByTag(s *searcher, grouping int, matches set) {
	g := &s.groups
	g.byLeaf = append(g.byLeaf[:0], make([]taggedLeaf, leaves(seg.layout.Docs))...)
	for _, m := range matches {
		g.byLeaf[m.leaf] = taggedLeaf{m.mask, m.mask}
	}
	seg.eachTag(s, g.counters[grouping].Grouping.Kind, func(tag string, c *cursor) {
		count := 0
		for docs := range c.meeting(matches, &s.poll) {
			for _, doc := range docs {
				l := &g.byLeaf[doc>>leafBits]
				count += int(l.matches >> (doc % leafDocs) & 1)
				l.untagged &^= bitOf(doc)
			}
		}
		if count > 0 {
			g.take(note{grouping: grouping, Bucket: bucket.Bucket{Key: bucket.Key{Text: strings.Clone(tag)}, Count: int64(count)}})
		}
	})
	keyless := 0
	for _, m := range matches {
		keyless += bits.OnesCount64(g.byLeaf[m.leaf].untagged)
	}
	g.take(note{grouping, true, bucket.Bucket{Count: int64(keyless)}})
}

// eachTag gives do every tag of a kind, with a cursor at the start of its postings. The tag is valid only during the call.
func (seg *reader) eachTag(s *searcher, kind bucket.Kind, do func(tag string, c *cursor)) {
	prefix := []byte(kind.TermPrefix())
	terms := seg.termsFrom(seg.blockOf(string(prefix)), s.term)
	for terms.next() && !s.poll.step() && terms.term[0] <= prefix[0] {
		if tag, ok := bytes.CutPrefix(terms.term, prefix); ok {
			s.scratch.reset(seg, terms.list)
			do(wire.Lent(tag), &s.scratch)
		}
	}
	s.term = terms.term
}

// meeting yields the blocks of a cursor's docs that may have some of a set. A block holds whole leaves.
func (c *cursor) meeting(docs set, poll *poller) iter.Seq[[]uint32] {
	return func(yield func([]uint32) bool) {
		for len(docs) > 0 && c.load(docs[0].leaf<<leafBits) && !poll.spend(c.n/8) && yield(c.docs[:c.n]) {
			docs.seek(c.docs[c.n-1]>>leafBits + 1)
		}
	}
}

// centres returns a box that holds the Centre of a footprint that is not exact.
func (l locator) centres() geo.Box {
	b := l.box()
	if b.East-b.West > 180 {
		return b
	}
	narrow := func(packed uint32) (low, high float64) {
		start, end := unpackRange(packed)
		latestStart, earliestEnd := innerRange(packed)
		return (start + earliestEnd) / 2, (latestStart + end) / 2
	}
	b.West, b.East = narrow(uint32(l))
	b.South, b.North = narrow(uint32(l >> 32))
	return b
}
