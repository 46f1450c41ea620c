package manifest

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

const (
	// maxNewest is the most keys in no tier that a manifest lists. Any more go into a spill.
	maxNewest = 8192
	// fewKeys is the most with which an archive lists them all, so that every member can rule it out with no keeper.
	fewKeys = 1024
	// maxOpen is the most cells of the records that are in no tier.
	maxOpen = 64
)

// maxPending is the most that waits for the next version. Its tier is built while writes wait.
var maxPending = weight{1 << 15, 8 << 20}

// pile is entries that wait on the heap for a tier. The zero pile is empty.
type pile struct {
	builder entry.Builder
	runs    []entry.Run
}

// open returns the builder to add a few records to.
func (p *pile) open() *entry.Builder {
	const builderBytes = 4 << 20
	if p.builder.Size() > builderBytes {
		p.all()
	}
	return &p.builder
}

func (p *pile) weight() weight {
	return weightOf(p.runs...).plus(weight{p.builder.Records(), int64(p.builder.Size())})
}

// all returns the entries.
func (p *pile) all() []entry.Run {
	if p.builder.Records() > 0 {
		p.runs = append(p.runs, p.builder.Run())
	}
	return slices.Clip(p.runs)
}

// take is all, and makes the pile empty.
func (p *pile) take() []entry.Run {
	runs := p.all()
	p.runs = nil
	return runs
}

// listing is what a manifest says of its owner's keys: a stack, and the records written since that was built.
// No key that its base passes is among the newest, and that passes some by chance. So they are good only with that stack.
type listing struct {
	stack  stack
	listed []tier.Listed // of the stack
	gaps   summary.Gaps  // AnyWord and AnyID
	open   cells.List
	newest keyList
	whole  bool              // newest has the keys of the stack too
	starts [1 << 14 / 8]byte // a bit for the first 14 of each of newest, which spares most new keys the scan
	spill  spill
	// deliveredAt is when keepers will have had their time for the stack, or whenAnnounced.
	deliveredAt time.Duration
}

func newListing(s stack) *listing {
	l := &listing{whole: len(s) == 0, stack: s, listed: make([]tier.Listed, len(s)), deliveredAt: whenAnnounced}
	for i, t := range s {
		l.listed[i], l.gaps = t.Listed, l.gaps|t.gaps
	}
	return l
}

func (l *listing) list(it item) {
	switch at, bit := int(it[0])<<3|int(it[1]>>5), byte(1)<<(it[1]>>2%8); {
	case l.starts[at]&bit != 0 && (item(l.newest[len(l.newest)-itemSize:]) == it || l.newest.has(it)):
	case l.newest.len() >= maxNewest:
		l.gaps |= summary.AnyWord
		l.spill.add(it)
	default:
		l.newest = l.newest.with(it)
		l.starts[at] |= bit
	}
}

// vocabulary is an owner's keys while they are being added to.
type vocabulary struct {
	owner wire.NodeID
	*listing
	// earlier has the listings with the stacks before, each until keepers have had time for a later one. They are widened too, and
	// addenda use the first. So an owner that dies as its layers leave has not named them in the manifest that its witnesses hold.
	earlier []*listing
	// pending has the entries of the records that the stack lacks, unless the vocabulary is lost. Then only the store
	// has them, and the archive matches any word until a fold has read them from there.
	pending pile
	lost    bool

	known   knownKeys
	unknown []entry.Key
}

// giveUp makes the vocabulary lost.
func (v *vocabulary) giveUp() {
	v.gaps |= summary.AnyWord
	v.lost, v.earlier, v.pending, v.newest, v.spill, v.whole, v.open = true, nil, pile{}, nil, spill{}, false, nil
}

// widen covers some records, which lie in those cells.
func (v *vocabulary) widen(records []*record.Record, in *cells.Set, passed passedKeys) {
	if v.lost {
		return
	}
	v.pending.open().AddSifted(records, func(keys []entry.Key) []entry.Key { return v.admit(keys, passed) })
	for _, l := range v.listings() {
		l.open = l.open.Widen(in, maxOpen)
	}
	if v.pending.weight().exceeds(maxPending) {
		v.giveUp()
	}
}

func (v *vocabulary) listings() []*listing { return append(v.earlier, v.listing) }

// settle drops the listings before the last whose stack keepers have had time for.
func (v *vocabulary) settle(now time.Duration) {
	for i, l := range slices.Backward(v.listings()) {
		if now >= l.deliveredAt {
			v.earlier = slices.Delete(v.earlier, 0, i)
			return
		}
	}
}

// admit makes sure that the stack or newest passes each of some keys, and returns those that the base is not known to.
func (v *vocabulary) admit(keys []entry.Key, passed passedKeys) []entry.Key {
	kept, unknown, base := keys[:0], v.unknown[:0], v.stack.base()
	for _, k := range keys {
		switch known := v.known.at(k); {
		case *known == k && k != 0:
			kept = append(kept, k)
		case *known == k|inBase:
		case passed.has(base, k):
			*known = k | inBase
			for _, l := range v.earlier {
				if l.stack.base() != base {
					l.list(itemOf(k, v.owner))
				}
			}
		default:
			unknown = append(unknown, k)
		}
	}
	for _, l := range v.listings() {
		for _, k := range unknown {
			*v.known.at(k) = k
			l.list(itemOf(k, v.owner))
		}
	}
	if cap(unknown) <= 4*leastKnown {
		v.unknown = unknown
	}
	return append(kept, unknown...)
}

// crowded reports whether the next version should not wait for its turn.
func (v *vocabulary) crowded() bool {
	w := v.pending.weight()
	return v.newest.len() >= maxNewest*3/4 || w.plus(w).exceeds(maxPending)
}

// restack goes on from a stack that has every record so far.
func (v *vocabulary) restack(s stack) {
	before := v.listing
	if !v.lost && (before.deliveredAt != whenAnnounced || len(v.earlier) == 0) {
		v.earlier = append(v.earlier, before)
	}
	if v.listing, v.lost = newListing(s), false; before.whole && before.newest.len() <= fewKeys {
		v.whole, v.newest, v.starts = true, slices.Clone(before.newest), before.starts
	}
}

// replace is restack for a stack that was not built from the vocabulary's own runs.
func (v *vocabulary) replace(s stack) {
	v.restack(s)
	v.listing, v.pending = newListing(s), pile{}
	v.known.restart(s)
	if len(s.filed()) > 0 {
		return
	}
	whole := newListing(s)
	for _, t := range s {
		for slice := range entry.Slices {
			for c, _ := t.run.Slice(slice); c.Next(); { // a run on the heap is sound
				if whole.list(itemOf(c.Key, v.owner)); whole.newest.len() > fewKeys {
					return
				}
			}
		}
	}
	v.listing, whole.whole = whole, true
}
