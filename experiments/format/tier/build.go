package tier

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"tidewater/internal/transport/wire"
)

// Options are an owner's choices for one tier. A reader needs none but those that go into the Shape.
type Options struct {
	Shape     // all but Depth
	SliceBits uint8
	MostDepth uint8 // that of the tier below, or 0 if there is none
	PageBytes int   // the mean to aim at, with the digests of lists
	// A list of over InlineBytes goes outside its page, in blocks of about BlockBytes.
	InlineBytes, BlockBytes int
	// PlacedFrom is the fewest records that a word must have to list its visits.
	PlacedFrom int64
}

// A layer, as it is sent, has no digests. Numbers are varints.
//
//	for each page:  length | page | its lists
//	for each list:  blocks | for each: (after the first: its first square, less that of the one before) | mark of its latest, if there are several | length | bits

// Build returns a tier's shape, and its layers as they are sent. The entries are in order of key.
func Build(entries []Entry, o Options) (*Shape, [][]byte) {
	b := builder{Options: o}
	sample := entries
	if step := len(entries) / sampleSize; step > 1 {
		sample = nil
		for i := 0; i < len(entries); i += step {
			sample = append(sample, entries[i])
		}
	}
	b.chooseTiles(sample)
	b.chooseOrders(sample)
	size := 0
	for i := range sample {
		b.encodePage(sample[i : i+1])
		size += b.page.n + 8*DigestSize*b.listCount
	}
	pages := float64(size) / 8 / float64(max(len(sample), 1)) * float64(len(entries)) / float64(o.PageBytes)
	b.Depth = uint8(min(max(math.Round(math.Log2(pages)), float64(o.SliceBits)), float64(cmp.Or(o.MostDepth, maxDepth))))

	layers := make([][]byte, 1<<o.SliceBits)
	for page := range uint32(1) << b.Depth {
		n := 0
		for n < len(entries) && entries[n].Key.first(b.Depth) == page {
			n++
		}
		b.encodePage(entries[:n])
		layer := &layers[page>>(b.Depth-o.SliceBits)]
		*layer, entries = append(wire.AppendBytes(*layer, b.page.bytes), b.lists...), entries[n:]
	}
	shape := b.Shape
	return &shape, layers
}

// sampleSize is about how many entries a tier's codes and depth are chosen by. Keys are hashes, so any will do.
const sampleSize = 1024

type builder struct {
	Options
	page, values, list bitWriter
	lists              []byte
	listCount          int
}

func (b *builder) placed(e *Entry) bool { return e.Key.Kind() == Word && e.Records >= b.PlacedFrom }

// chooseTiles lists the tiles that save keepers more than they cost every member.
func (b *builder) chooseTiles(sample []Entry) {
	const worthListing = 24
	counts := map[uint32]int{}
	for i := range sample {
		for j, v := range sample[i].Visits {
			if b.placed(&sample[i]) && (j == 0 || v.Square.tile() != sample[i].Visits[j-1].Square.tile()) {
				counts[v.Square.tile()]++
			}
		}
	}
	maps.DeleteFunc(counts, func(_ uint32, n int) bool { return n < worthListing })
	b.tiles = slices.SortedFunc(maps.Keys(counts), func(x, y uint32) int { return cmp.Or(counts[y]-counts[x], cmp.Compare(x, y)) })
	b.tiles = b.tiles[:min(len(b.tiles), maxTiles)]
}

func (b *builder) chooseOrders(sample []Entry) {
	var costs [codes][13]int
	count := func(c code, v int64) {
		for order := range costs[c] {
			costs[c][order] += numberBits(uint64(max(v, 0)), uint8(order))
		}
	}
	var runs []run
	for i := range sample {
		runs = b.appendRuns(runs[:0], sample[i].Spans)
		for j, r := range runs {
			if j == 0 {
				count(firstMarkCode, r.first+1)
			} else {
				count(gapCode, r.first-b.after(runs[j-1]))
			}
			if r.last > r.first {
				count(lengthCode, r.last-r.first-1)
			}
		}
		if !b.placed(&sample[i]) {
			continue
		}
		for j, v := range sample[i].Visits {
			count(visitCode, b.markOf(v.Time, b.VisitPrecision)+1)
			if before := sample[i].Visits[max(j-1, 0)].Square.tile(); before != v.Square.tile() && !slices.Contains(b.tiles, v.Square.tile()) {
				count(tileCode, int64(v.Square.tile()-before-1))
			}
		}
	}
	for c := range codes {
		b.orders[c] = uint8(slices.Index(costs[c][:], slices.Min(costs[c][:])))
	}
}

// encodePage sets page, lists and listCount.
func (b *builder) encodePage(entries []Entry) {
	var counts [kinds]int
	b.values.reset()
	b.lists, b.listCount = b.lists[:0], 0
	for i := range entries {
		e := &entries[i]
		if counts[e.Key.Kind()]++; e.Key.Kind() == Word {
			b.encodeValue(e)
		}
	}
	b.page.reset()
	b.page.number(uint64(b.listCount), 0)
	for kind, count := range counts {
		b.page.number(uint64(count), countOrders[kind])
	}
	for kind := range kinds {
		for i := range entries {
			if k := entries[i].Key; k.Kind() == kind {
				b.page.put(b.fingerprint(k), fingerprintBits(kind, counts[kind]))
			}
		}
	}
	b.page.append(&b.values)
}

// fits reports whether the list just written stays in the page.
func (b *builder) fits() bool { return len(b.list.bytes) <= b.InlineBytes || b.listCount == maxLists }

func (b *builder) encodeValue(e *Entry) {
	b.list.reset()
	if b.putUses(&b.list, e); b.values.flag(!b.fits()) {
		b.lists, b.listCount = wire.AppendBytes(append(b.lists, 1), b.list.bytes), b.listCount+1
	} else {
		b.values.append(&b.list)
	}
	if !b.values.flag(b.placed(e)) {
		return
	}
	narrow, _ := slices.BinarySearchFunc(e.Visits, firstWide, func(v Visit, s Square) int { return cmp.Compare(v.Square, s) })
	if b.encodeVisits(e.Visits[:narrow]); b.values.flag(narrow < len(e.Visits)) {
		b.encodeVisits(e.Visits[narrow:])
	}
}

func (b *builder) latestMark(visits []Visit) int64 {
	return b.markOf(slices.MaxFunc(visits, func(x, y Visit) int { return cmp.Compare(x.Time, y.Time) }).Time, b.VisitPrecision)
}

func (b *builder) encodeVisits(visits []Visit) {
	b.list.reset()
	if b.putVisits(&b.list, visits); !b.values.flag(len(visits) > 0 && !b.fits()) {
		b.values.append(&b.list)
		return
	}
	putMark(&b.values, b.latestMark(visits), b.orders[visitCode])
	blocks := min(max((len(b.list.bytes)+b.BlockBytes/2)/b.BlockBytes, 1), len(visits))
	b.lists, b.listCount = binary.AppendUvarint(b.lists, uint64(blocks)), b.listCount+1
	var before Square
	for i := range blocks {
		block := visits[i*len(visits)/blocks : (i+1)*len(visits)/blocks]
		if i > 0 {
			b.lists, before = binary.AppendUvarint(b.lists, uint64(block[0].Square-before)), block[0].Square
		}
		if blocks > 1 {
			b.lists = binary.AppendVarint(b.lists, b.latestMark(block))
		}
		b.list.reset()
		b.putVisits(&b.list, block)
		b.lists = wire.AppendBytes(b.lists, b.list.bytes)
	}
}
