package manifest

import (
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

const (
	// foldAt is how many of the newest keys call for a fold, give or take a quarter: 6 KiB at every member.
	foldAt = 2048
	// maxNewest leaves room for the writes that come during a fold. Past it the
	// keys are given up until the next fold, which is what makes a bulk load cheap.
	maxNewest = 4 * foldAt
	// maxFreshKeys bounds the keys of the fresh tiers, which take about 20 bytes of their owner's heap each.
	maxFreshKeys = 1 << 16
	// maxFreshBytes is the largest layer of a fresh tier that is kept, and many times a sixteenth of that many keys.
	maxFreshBytes = 4 * maxFreshKeys

	knownKeys = 1 << 12

	// The most cells of records that are not keyed by place, and of those that are in no tier yet.
	maxUnkeyed = 384
	maxOpen    = 64
)

// vocabulary is an owner's keys while they are being added to.
//
// Whether the archive has a key at all is told by the folded tiers and newest. When and where it has a word
// is told by all the tiers and open. Only what the folded tiers do not cover is added to the
// rest, and they cover some keys by chance. So the rest is good only with these tiers.
type vocabulary struct {
	owner  wire.NodeID
	gaps   summary.Gaps // AnyWord and AnyID
	folded finder
	names  tiers       // of the folded tiers
	epoch  record.Time // the latest of theirs
	// known has some of the keys that folded or newest passes, each at its low bits of position. Most of a write's keys are common ones.
	known [knownKeys]summary.Key
	// waiting is the keys that admit has yet to look up. It is empty between calls of widen.
	waiting []summary.Key

	newest filter.List
	// listed has a bit for the first 16 bits of each of newest, which spares a new key the scan.
	listed [1 << 16 / 8]byte

	fresh      stack
	freshNames tiers
	// pending is the keys for the next fresh tier, and open covers their records. Once they
	// have been too many, spilled is set: no more are kept, and open grows until the next fold.
	pending     []summary.Run
	pendingKeys int // with repeats
	open        cells.List
	spilled     bool

	unkeyed cells.List // covers the records whose words no tier keys by place
}

func newVocabulary(owner wire.NodeID, folded stack) *vocabulary {
	v := &vocabulary{owner: owner, folded: finder{owner: owner, stack: folded}, names: folded.names(), epoch: never}
	var unkeyed cells.Set
	for _, t := range folded {
		v.gaps, v.epoch = v.gaps|t.gaps, max(v.epoch, t.epoch())
		unkeyed.AddList(t.unkeyed)
	}
	unkeyed.Normalize()
	v.unkeyed = unkeyed.List(maxUnkeyed * 2 / 3)
	return v
}

func (v *vocabulary) lost() bool { return v.gaps&summary.AnyWord != 0 }

// giveUp makes the archive match any word until the next fold.
func (v *vocabulary) giveUp() {
	v.gaps |= summary.AnyWord
	v.newest, v.fresh, v.freshNames, v.pending, v.open = nil, nil, nil, nil, nil
}

// widen covers a summary, and reports whether that changed anything.
func (v *vocabulary) widen(s *summary.Summary) (changed bool) {
	if v.lost() {
		return false
	}
	gaps, listed, timed := v.gaps, len(v.newest), false
	v.gaps |= s.Gaps & (summary.AnyWord | summary.AnyID)
	var held summary.Run
	err := s.Keys(func(e summary.Entry) bool {
		kind := e.Key.Kind()
		if kind != summary.Placed && (kind != summary.ID || v.gaps&summary.AnyID == 0) {
			v.admit(e.Key)
		}
		if kind.Timed() && (!v.spilled || !timed) && (v.newer(e) || !v.folded.covers(e)) {
			if timed = true; !v.spilled && held.Add(e) && held.Len() > maxFreshKeys {
				v.spill()
			}
		}
		return !v.lost()
	})
	if v.admitWaiting(); err != nil || v.lost() { // the fold that follows meets the error too, and reports it
		v.giveUp()
		return true
	}
	open, unkeyed := v.open, v.unkeyed
	if timed {
		v.hold(held)
		v.open = v.open.Widen(&s.Cells, maxOpen)
	}
	v.unkeyed = v.unkeyed.Widen(s.Unkeyed(), maxUnkeyed)
	return v.gaps != gaps || len(v.newest) != listed || !slices.Equal(open, v.open) || !slices.Equal(unkeyed, v.unkeyed)
}

// newer reports whether an entry has a time after the epoch of every folded tier, as those of most writes do.
// Such an entry is seldom covered, so it is not looked up.
func (v *vocabulary) newer(e summary.Entry) bool {
	if e.Key.Kind() == summary.Term {
		e.Time, _ = e.Uses.Latest(whenever)
	}
	return e.Time > v.epoch
}

// admit makes sure that the folded tiers or newest pass a key, once admitWaiting has followed.
func (v *vocabulary) admit(k summary.Key) {
	known := &v.known[k>>(64-summary.PositionBits)%knownKeys]
	if *known == k && k != 0 {
		return
	}
	if *known, v.waiting = k, append(v.waiting, k); len(v.waiting) == warmKeys {
		v.admitWaiting()
	}
}

func (v *vocabulary) admitWaiting() {
	for _, k := range v.folded.absent(v.waiting) {
		v.list(filter.ItemOf(k, v.owner))
	}
	v.waiting = v.waiting[:0]
}

func (v *vocabulary) list(item filter.Item) {
	switch at, bit := int(item[0])<<5|int(item[1]>>3), byte(1)<<(item[1]%8); {
	case v.listed[at]&bit != 0 && v.newest.Has(item):
	case v.newest.Len() >= maxNewest:
		v.gaps |= summary.AnyWord
	default:
		v.newest = v.newest.Append(item)
		v.listed[at] |= bit
	}
}

func (v *vocabulary) hold(keys summary.Run) {
	if v.spilled {
		return
	}
	if v.pending, v.pendingKeys = append(v.pending, keys), v.pendingKeys+keys.Len(); v.pendingKeys > 2*maxFreshKeys {
		v.normalize()
	}
}

func (v *vocabulary) spill() { v.pending, v.pendingKeys, v.spilled = nil, 0, true }

// normalize leaves each pending key once, or none if they are too many.
func (v *vocabulary) normalize() {
	if len(v.pending) == 0 {
		return
	}
	all := summary.Join(v.pending...)
	if v.pending, v.pendingKeys = []summary.Run{all}, all.Len(); v.fresh.keys()+all.Len() > maxFreshKeys {
		v.spill()
	}
}

// grade turns the pending keys into a fresh tier, which takes in the smaller ones. It reports whether it did.
func (v *vocabulary) grade(now record.Time) bool {
	if v.normalize(); len(v.pending) == 0 {
		return false
	}
	kept := v.fresh.survivors(v.pendingKeys, maxFresh)
	for _, t := range v.fresh[len(kept):] {
		v.pending = append(v.pending, t.entries)
	}
	entries := summary.Join(v.pending...)
	c, _ := count(entries.Keys, now)
	t, _ := c.build(v.owner, entries.Keys, true)
	t.entries = entries
	v.fresh, v.pending, v.pendingKeys, v.open = kept.with(t), nil, 0, nil
	v.freshNames = v.fresh.names()
	return true
}
