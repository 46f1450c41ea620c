package manifest

import (
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
	"tidewater/internal/transport/wire"
)

const (
	// maxNewest is the most keys in no tier that a manifest lists. With more it matches any word.
	maxNewest = 8192
	// fewKeys is the most with which an archive lists them all, so that every member can rule it out with no keeper.
	fewKeys = 1024
	// maxOpen is the most cells of the records that are in no tier.
	maxOpen = 64

	knownKeys = 1 << 12
)

// maxPending is the most that waits for the next version. Its tier is built while writes wait.
var maxPending = weight{1 << 15, 8 << 20}

// pile is entries that wait on the heap for a tier. The zero pile is empty.
type pile struct {
	builder entry.Builder
	runs    []entry.Run
}

// add is as for a Builder.
func (p *pile) add(r *record.Record) []entry.Key {
	const builderBytes = 4 << 20
	if p.builder.Size() > builderBytes {
		p.all()
	}
	return p.builder.Add(r)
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
// Only the keys that the stack does not pass are among the newest, and it passes some by chance. So they are good only with that stack.
type listing struct {
	stack  stack
	listed []tier.Listed // of the stack
	gaps   summary.Gaps  // AnyWord and AnyID
	open   cells.List
	newest keyList
	whole  bool              // newest has the keys of the stack too
	starts [1 << 14 / 8]byte // a bit for the first 14 of each of newest, which spares most new keys the scan
}

func newListing(s stack) *listing {
	l := &listing{whole: len(s) == 0, stack: s, listed: make([]tier.Listed, len(s))}
	for i, t := range s {
		l.listed[i], l.gaps = t.Listed, l.gaps|t.gaps
	}
	return l
}

// admit makes sure that the stack or newest passes each of some keys.
func (l *listing) admit(keys []entry.Key, owner wire.NodeID, prover *tier.Prover) {
	var run [4 * tier.WarmRun]tier.LookUp
	for keys := range slices.Chunk(keys, len(run)) {
		if l.gaps&summary.AnyWord != 0 {
			return
		}
		for i, k := range keys {
			run[i] = tier.LookUp{Slice: l.stack.top().Slice(k.Slice()), Key: k}
		}
		tier.Warm(run[:len(keys)], false)
		for _, u := range run[:len(keys)] {
			if l.whole || !prover.Passes(u.Slice, u.Key) {
				l.list(itemOf(u.Key, owner))
			}
		}
	}
}

func (l *listing) list(it item) {
	switch at, bit := int(it[0])<<3|int(it[1]>>5), byte(1)<<(it[1]>>2%8); {
	case l.starts[at]&bit != 0 && (item(l.newest[len(l.newest)-itemSize:]) == it || l.newest.has(it)):
	case l.newest.len() >= maxNewest:
		l.gaps |= summary.AnyWord
	default:
		l.newest = l.newest.with(it)
		l.starts[at] |= bit
	}
}

// vocabulary is an owner's keys while they are being added to.
type vocabulary struct {
	owner wire.NodeID
	*listing
	// settled is the listing with the stack before, until keepers have had time for the new one. It is widened too, and
	// addenda use it. So an owner that dies as its layers leave has not named them in the manifest that its witnesses hold.
	settled *listing
	// pending has the entries of the records that the stack lacks, unless the vocabulary is lost. Then only the store
	// has them, and the archive matches any word until a fold has read them from there.
	pending pile
	lost    bool

	// known has some of the keys that the runs of the stack or pending have, each at its low bits. Most of a write's keys are common ones.
	known   [knownKeys]entry.Key
	unknown []entry.Key
	prover  tier.Prover
}

// giveUp makes the vocabulary lost.
func (v *vocabulary) giveUp() {
	v.gaps |= summary.AnyWord
	v.lost, v.settled, v.pending, v.newest, v.whole, v.open = true, nil, pile{}, nil, false, nil
}

// widen covers some records, which lie in those cells.
func (v *vocabulary) widen(records []*record.Record, in *cells.Set) {
	if v.lost {
		return
	}
	for _, r := range records {
		for _, k := range v.pending.add(r) {
			if known := &v.known[k>>2%knownKeys]; *known != k || k == 0 {
				*known, v.unknown = k, append(v.unknown, k)
			}
		}
	}
	for _, l := range [...]*listing{v.listing, v.settled} {
		if l != nil {
			l.admit(v.unknown, v.owner, &v.prover)
			l.open = l.open.Widen(in, maxOpen)
		}
	}
	if v.unknown = v.unknown[:0]; cap(v.unknown) > knownKeys {
		v.unknown = nil
	}
	if v.pending.weight().exceeds(maxPending) {
		v.giveUp()
	}
}

// crowded reports whether the next version should not wait for its turn.
func (v *vocabulary) crowded() bool {
	w := v.pending.weight()
	return v.newest.len() >= maxNewest*3/4 || w.plus(w).exceeds(maxPending)
}

// restack goes on from a stack that has every record so far.
func (v *vocabulary) restack(s stack) {
	if v.settled == nil && v.gaps&summary.AnyWord == 0 {
		v.settled = v.listing
	}
	before := v.listing
	if v.listing, v.lost = newListing(s), false; before.whole && before.newest.len() <= fewKeys {
		v.whole, v.newest, v.starts = true, slices.Clone(before.newest), before.starts
	}
}

// replace is restack for a stack that was not built from the vocabulary's own runs.
func (v *vocabulary) replace(s stack) {
	v.restack(s)
	v.listing, v.pending, v.known = newListing(s), pile{}, [knownKeys]entry.Key{}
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
