package tier

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sort"

	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// sample is the first entries of a run, but for the empty word's. Keys are hashes, so those are as good as any.
type sample struct {
	entries []entry.Cursor
	weight  float64 // how many of the run's each stands for
}

// chooseDetail decides how much the tier says of each word's uses.
func (b *Builder) chooseDetail() {
	// Most of what keepers are sent is upper tiers of under shortLived records, and most of what they hold is archives of over
	// vast records. Such an archive has too many uses of nearly any word for them to rule it out.
	const shortLived, vast = 1 << 16, 1 << 25
	n := b.run.Records()
	badgeBits := 4
	switch b.wordSpans = entry.FewSpans; {
	case n >= vast:
		b.wordSpans /= 4
	case b.below == nil || n >= shortLived && b.below.Slice(0).Layers[0].Shape.wideNeighbours:
		b.wordSpans, b.wideNeighbours, badgeBits = entry.MaxSpans, true, entry.BadgeBits
	}
	// The more uses two words have, the likelier it is that two of them share a mark and a badge by chance.
	b.badgeBits = uint8(min(max(bits.Len64(uint64(n))-12, 2), badgeBits))
}

// tune chooses what depends on the entries.
func (b *Builder) tune(o Options) error {
	all := b.run.Len() * entry.Slices / b.slices
	s := sample{entries: make([]entry.Cursor, 0, min(all, max(all/16, 128), 1<<14))}
	for slice := 0; slice < entry.Slices && len(s.entries) < cap(s.entries); slice++ {
		c, err := b.run.Slice(slice)
		if err != nil {
			return err
		}
		for len(s.entries) < cap(s.entries) && c.Next() {
			if c.Key == entry.EmptyKey(0) {
				c.Read(&b.empty)
			} else {
				s.entries = append(s.entries, c)
			}
		}
	}
	s.weight = float64(all) / float64(max(len(s.entries), 1))
	b.chooseEpoch(o)
	b.NoIDs = o.MostIDs > 0 && all > o.MostIDs && b.ids() > o.MostIDs
	if err := b.chooseWordVisits(o.MostVisits); err != nil {
		return err
	}
	b.chooseTiles(s)
	b.chooseOrders(s)
	b.chooseDepth(s)
	return nil
}

// ids returns about how many of the keys are those of ids.
func (b *Builder) ids() (ids int) {
	for c, _ := b.run.Slice(0); c.Next(); { // sampling has checked it
		if c.Key.Kind() == entry.ID {
			ids += entry.Slices
		}
	}
	return ids
}

// chooseEpoch takes the latest time that is not in the future. The empty word has most of the latest.
func (b *Builder) chooseEpoch(o Options) {
	b.epoch = min(o.Present, o.Now)
	consider := func(time int64) {
		if time <= o.Now {
			b.epoch = max(b.epoch, time)
		}
	}
	for _, s := range b.empty.Spans {
		consider(s.End)
	}
	for _, v := range b.empty.Visits {
		consider(v.Time)
	}
}

// chooseWordVisits finds the most visits of one word that keep the tier to about so many, judging by up to two slices.
func (b *Builder) chooseWordVisits(most int64) error {
	const fewest = 256
	judged := min(b.slices, 2)
	if most == 0 || int64(len(b.run))*int64(entry.Slices/b.slices)/2 <= most { // a visit takes two bytes of a run or more
		return nil
	}
	var counts []int
	for slice := range judged {
		c, err := b.run.Slice(slice)
		if err != nil {
			return err
		}
		for c.Next() {
			if c.Read(&b.entry); len(b.entry.Visits) > 0 && b.placed(&b.entry) && c.Key != entry.EmptyKey(0) {
				counts = append(counts, len(b.entry.Visits))
			}
		}
	}
	b.wordVisits = fewest + sort.Search(1<<20, func(more int) bool {
		var sum int64
		for _, n := range counts {
			sum += int64(min(n, fewest+more))
		}
		return sum*entry.Slices/int64(judged) > most
	})
	return nil
}

// words yields those of a sample.
func (b *Builder) words(s sample) func(func(*entry.Entry) bool) {
	return func(yield func(*entry.Entry) bool) {
		for i := range s.entries {
			if s.entries[i].Key.Kind() != entry.Word {
				continue
			}
			if s.entries[i].Read(&b.entry); !b.placed(&b.entry) {
				b.entry.Visits = b.entry.Visits[:0]
			}
			if !yield(&b.entry) {
				return
			}
		}
	}
}

// chooseTiles lists the tiles that save the keepers more than they cost every member.
func (b *Builder) chooseTiles(s sample) {
	const worthListing = 128
	counts := map[uint32]int{}
	for e := range b.words(s) {
		for i, v := range e.Visits {
			if i == 0 || v.Square.Tile() != e.Visits[i-1].Square.Tile() {
				counts[v.Square.Tile()]++
			}
		}
	}
	maps.DeleteFunc(counts, func(_ uint32, n int) bool { return n < 4 || float64(n)*s.weight < worthListing })
	b.tileList = slices.SortedFunc(maps.Keys(counts), func(x, y uint32) int { return cmp.Or(counts[y]-counts[x], cmp.Compare(x, y)) })
	b.tileList = b.tileList[:min(len(b.tileList), maxTiles)]
	var w bitWriter
	for _, tile := range b.tileList {
		w.put(uint64(tile), cells.TileBits)
	}
	b.tiles, b.tileCount = w.bytes(), uint8(len(b.tileList))
}

func (b *Builder) chooseOrders(s sample) {
	var costs [codes][13]int
	count := func(c code, v int64) {
		for order := range costs[c] {
			costs[c][order] += numberBits(uint64(max(v, 0)), uint8(order))
		}
	}
	for e := range b.words(s) {
		stretches := b.stretchesOf(e)
		for i, r := range stretches {
			if i == 0 {
				count(firstMarkCode, r.first+1)
			} else if len(stretches) <= ownOrderFrom {
				count(gapCode, r.first-b.after(stretches[i-1]))
			}
			if r.last > r.first {
				count(lengthCode, r.last-r.first-1)
			}
		}
		for i, v := range e.Visits {
			count(visitCode, b.markOf(v.Time, b.visitPrecision)+1)
			if before := e.Visits[max(i-1, 0)].Square.Tile(); before != v.Square.Tile() && !slices.Contains(b.tileList, v.Square.Tile()) {
				count(tileCode, int64(v.Square.Tile()-before-1))
			}
		}
	}
	for c := range codes {
		b.orders[c] = uint8(slices.Index(costs[c][:], slices.Min(costs[c][:])))
	}
}

// chooseDepth aims at pages of 32 bytes in the bottom tier and in large ones, and of 20 in the others, with the digests of their lists.
func (b *Builder) chooseDepth(s sample) {
	bits := 0
	for i := range s.entries {
		if c := &s.entries[i]; !b.omits(c.Key) {
			c.Read(&b.entry)
			b.add(&b.entry)
			bits += 8 * DigestSize * b.listCount
			b.endPage()
			bits, b.pages, b.lists = bits+b.page.len(), b.pages[:0], b.lists[:0]
		}
	}
	size, pageBytes, most := float64(bits)/8*s.weight, 32.0, uint8(maxDepth)
	if b.below != nil {
		if most = b.below.depth; size < pageBytes*(1<<largeDepth) {
			pageBytes = 20
		}
		if b.atOnce {
			most = min(most, crestDepth)
		}
	}
	b.depth = uint8(min(max(math.Round(math.Log2(size/pageBytes)), entry.SliceBits), float64(most)))
}
