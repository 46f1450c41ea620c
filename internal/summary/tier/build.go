package tier

import (
	"encoding/binary"
	"math"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// A list of over inlineBytes goes outside its page, in blocks of about blockBytes of visits, or of up to blockSpans.
const inlineBytes, blockBytes, blockSpans = 16, 64, 48

// Options say how to build one tier.
type Options struct {
	// Salt must be drawn after the records were written, and be one that no writer can guess.
	Salt    uint64
	Serial  Serial
	Through uint64
	// Present is about the time of the newest record that is no later than Now. Times near it are kept most exactly.
	Present, Now int64
	// Lasting says that the tier will stand for long, and so is worth more exact visits.
	Lasting bool
	// Sifted says that the run has few keys that a tier below passes, so that they are not worth looking for.
	Sifted bool
	// AtOnce says that the disk must not be waited for. The tiers below must be on the heap, or have their Crest.
	AtOnce bool
	// MostIDs, unless it is 0, is about how many keys of ids the tier may have. With more it has none.
	MostIDs int
	// MostVisits, unless it is 0, is about how many the tier may list. The words with the most then give up their older squares for wider ones.
	MostVisits int64
}

// Builder makes the layers of a tier from a run. It leaves out the prefixes and ids that a tier below passes, but never
// a word: a search compares the words of a record within one tier.
type Builder struct {
	Plan
	run    entry.Run
	slices int // how many of the first the run has
	below  *Tier
	atOnce bool

	finders            []Finder // for each tier below, unless all keys are kept
	stretches          []stretch
	entry              entry.Entry
	keys               [entry.Kinds][]entry.Key // of the page
	counts             []Rough                  // of its words
	page, values, list bitWriter
	listCount          int // of the page
	pages, lists, sent []byte
}

// NewBuilder chooses the shape of a tier that goes on another, or at the bottom if that is nil.
func NewBuilder(run entry.Run, below *Tier, o Options) (*Builder, error) {
	return newBuilder(run, entry.Slices, below, o)
}

func newBuilder(run entry.Run, slices int, below *Tier, o Options) (*Builder, error) {
	const neighboursFrom = 512
	n := run.Records()
	b := &Builder{run: run, slices: slices, below: below, atOnce: o.AtOnce}
	b.Plan = Plan{
		Shape: Shape{
			salt: o.Salt<<16 | uint64(o.Serial), Through: o.Through, spanPrecision: maxPrecision, visitPrecision: 1,
			neighbours: below == nil || n >= neighboursFrom,
		},
		placedFrom: min(n/4096, int64(math.Sqrt(float64(n))/16)), wordVisits: math.MaxInt32,
	}
	if o.Lasting || below == nil {
		b.visitPrecision, b.since = 3, true
	}
	if below != nil && !o.Sifted {
		b.finders = b.newFinders()
	}
	b.chooseDetail()
	return b, b.tune(o)
}

// Twin returns a builder of the same tier, for another goroutine.
func (b *Builder) Twin() *Builder {
	twin := &Builder{Plan: b.Plan, run: b.run, slices: b.slices, below: b.below, atOnce: b.atOnce}
	if b.finders != nil {
		twin.finders = b.newFinders()
	}
	return twin
}

// newFinders returns one for each tier below. A key that is not found only takes a few bits more. So they read a tier from
// the disk only if that is not far more than the run, and otherwise make do with what is in memory.
func (b *Builder) newFinders() []Finder {
	const small, times = 16 << 20, 16
	layers := b.below.Slice(0).Layers
	finders := make([]Finder, len(layers))
	for i, l := range layers {
		finders[i].waits = !b.atOnce && l.Size()*entry.Slices <= small+times*len(b.run)
	}
	return finders
}

// omits reports whether a key is left out.
func (b *Builder) omits(k entry.Key) (omitted bool) {
	if k.Kind() == entry.Word || k.Kind() == entry.ID && b.NoIDs {
		return k.Kind() != entry.Word
	}
	for i := 0; i < len(b.finders) && !omitted; i++ {
		f := &b.finders[i]
		omitted = f.passes(b.below.Slice(k.Slice()).Layers[i], k)
		f.forget()
	}
	return omitted
}

// Layer builds one layer, on the heap. Crown completes it.
func (b *Builder) Layer(slice int) (*Layer, error) {
	sent, err := b.encode(slice)
	if err != nil {
		return nil, err
	}
	return b.Open(slice, sent, b.below)
}

// encode returns a layer as it is sent, which is valid until the next call.
func (b *Builder) encode(slice int) ([]byte, error) {
	c, err := b.run.Slice(slice)
	if err != nil {
		return nil, err
	}
	b.pages, b.lists = b.pages[:0], b.lists[:0]
	if b.empty.Key = entry.EmptyKey(slice); b.empty.Records > 0 {
		b.add(&b.empty)
	}
	page := uint32(slice) << (b.depth - entry.SliceBits)
	for c.Next() {
		if c.Key == entry.EmptyKey(0) || b.omits(c.Key) {
			continue
		}
		for ; page < c.Key.First(b.depth); page++ {
			b.endPage()
		}
		c.Read(&b.entry)
		b.add(&b.entry)
	}
	for ; page < uint32(slice+1)<<(b.depth-entry.SliceBits); page++ {
		b.endPage()
	}
	b.sent = append(wire.AppendBytes(b.sent[:0], b.pages), b.lists...)
	return b.sent, nil
}

// Build makes a whole tier on the heap.
func Build(run entry.Run, below *Tier, o Options) (*Tier, error) {
	b, err := NewBuilder(run, below, o)
	var layers [entry.Slices]*Layer
	for slice := 0; slice < len(layers) && err == nil; slice++ {
		layers[slice], err = b.Layer(slice)
	}
	if err != nil {
		return nil, err
	}
	return Crown(layers[:], below), nil
}

func (b *Builder) placed(e *entry.Entry) bool { return e.Records >= b.placedFrom }

// add puts an entry in the page.
func (b *Builder) add(e *entry.Entry) {
	kind := e.Key.Kind()
	if b.keys[kind] = append(b.keys[kind], e.Key); kind != entry.Word {
		return
	}
	b.counts = append(b.counts, RoughOf(e.Records))
	if b.addUses(e); !b.values.flag(b.placed(e)) {
		return
	}
	if e != &b.empty { // which every search of an area needs
		e.Coarsen(b.wordVisits)
	}
	narrow := len(e.Visits)
	for narrow > 0 && e.Visits[narrow-1].Square >= cells.FirstWide {
		narrow--
	}
	if b.addVisits(e.Visits[:narrow]); b.values.flag(narrow < len(e.Visits)) {
		b.addVisits(e.Visits[narrow:])
	}
}

// stretchesOf returns those of a word. They are valid until the next call.
func (b *Builder) stretchesOf(e *entry.Entry) []stretch {
	b.stretches = b.appendStretches(b.stretches[:0], e)
	return shorten(b.stretches, b.wordSpans)
}

// putUses sets list to a block of a word's uses.
func (b *Builder) putUses(e *entry.Entry, block []stretch, first bool) {
	if b.list.reset(); first && b.neighbours {
		b.putNeighbours(&b.list, e.Neighbours)
	}
	b.putStretches(&b.list, block)
}

func (b *Builder) addUses(e *entry.Entry) {
	all := b.stretchesOf(e)
	blocks := (len(all) + blockSpans - 1) / blockSpans
	if b.listCount == maxLists {
		blocks = 1
	}
	if b.putUses(e, all[:len(all)/blocks], true); !b.values.flag(blocks > 1 || !b.fits()) {
		b.values.append(&b.list)
		return
	}
	putMark(&b.values, all[0].first, b.orders[firstMarkCode])
	b.lists, b.listCount = binary.AppendUvarint(b.lists, uint64(blocks)), b.listCount+1
	var pivot, earliest int64 // the highest mark so far
	for i := range blocks {
		block := all[i*len(all)/blocks : (i+1)*len(all)/blocks]
		if i > 0 {
			earliest++
			b.lists, pivot = binary.AppendUvarint(b.lists, uint64(earliest-pivot)), earliest
			b.putUses(e, block, false)
		}
		if blocks > 1 {
			b.lists = binary.AppendVarint(b.lists, block[0].first)
		}
		for _, r := range block {
			earliest = max(earliest, r.last)
		}
		b.lists = wire.AppendBytes(b.lists, b.list.bytes())
	}
}

// endPage appends the page to pages, and begins the next.
func (b *Builder) endPage() {
	b.page.reset()
	b.page.number(uint64(b.listCount), 0)
	for kind, keys := range b.keys {
		b.page.number(uint64(len(keys)), countOrders[kind])
	}
	for kind, keys := range b.keys {
		for _, k := range keys {
			b.page.put(b.fingerprint(k), fingerprintBits(entry.Kind(kind), len(keys)))
		}
		b.keys[kind] = keys[:0]
	}
	b.page.append(&b.values)
	b.values.reset()
	putCounts(&b.page, b.counts)
	b.counts = b.counts[:0]
	b.pages, b.listCount = wire.AppendBytes(b.pages, b.page.bytes()), 0
}

// fits reports whether the list just written stays in the page.
func (b *Builder) fits() bool { return b.list.len() <= 8*inlineBytes || b.listCount == maxLists }

func (b *Builder) latestMark(visits []entry.Visit) int64 {
	latest := entry.Never
	for _, v := range visits {
		latest = max(latest, v.Time)
	}
	return b.markOf(latest, b.visitPrecision)
}

func (b *Builder) addVisits(visits []entry.Visit) {
	b.list.reset()
	if b.putVisits(&b.list, visits, b.tileList); !b.values.flag(!b.fits()) {
		b.values.append(&b.list)
		return
	}
	putMark(&b.values, b.latestMark(visits), b.orders[visitCode])
	blocks := min(max((b.list.len()/8+blockBytes/2)/blockBytes, 1), len(visits))
	b.lists, b.listCount = binary.AppendUvarint(b.lists, uint64(blocks)), b.listCount+1
	var before cells.Square
	for i := range blocks {
		block := visits[i*len(visits)/blocks : (i+1)*len(visits)/blocks]
		if i > 0 {
			b.lists, before = binary.AppendUvarint(b.lists, uint64(block[0].Square-before)), block[0].Square
		}
		if blocks > 1 {
			b.lists = binary.AppendVarint(b.lists, b.latestMark(block))
			b.list.reset()
			b.putVisits(&b.list, block, b.tileList)
		}
		b.lists = wire.AppendBytes(b.lists, b.list.bytes())
	}
}
