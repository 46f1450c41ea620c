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
	// maxFreshKeys bounds the keys of the fresh tiers, which take 16 bytes of their owner's heap each.
	maxFreshKeys = 1 << 16
	// maxFreshBytes is more than a layer of that many keys takes, even if they all fall in one slice.
	maxFreshBytes = 4 * maxFreshKeys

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
	names  tiers // of the folded tiers

	newest filter.List
	// listed has a bit for the first 16 bits of each of newest, which spares a new key the scan.
	listed [1 << 16 / 8]byte

	fresh      stack
	freshNames tiers
	// pending is the keys for the next fresh tier, and open covers their records. Once they
	// have been too many, spilled is set: no more are kept, and open grows until the next fold.
	pending []summary.Entry
	open    cells.List
	spilled bool

	unkeyed cells.List // covers the records whose words no tier keys by place
}

func newVocabulary(owner wire.NodeID, folded stack) *vocabulary {
	v := &vocabulary{owner: owner, folded: finder{owner: owner, stack: folded}, names: folded.names()}
	var unkeyed cells.Set
	for _, t := range folded {
		v.gaps |= t.gaps
		unkeyed.AddList(t.unkeyed)
	}
	unkeyed.Settle()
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
	err := s.Keys(func(e summary.Entry) bool {
		kind := e.Key.Kind()
		if kind == summary.ID && v.gaps&summary.AnyID != 0 || kind == summary.Placed && v.spilled && timed {
			return true
		}
		have := v.folded.find(e.Key, e.Time)
		if have == never && kind != summary.Placed {
			v.list(filter.ItemOf(e.Key, v.owner))
		}
		if have < e.Time && kind.Timed() {
			timed = true
			v.hold(e)
		}
		return !v.lost()
	})
	if err != nil || v.lost() { // the fold that follows meets the error too, and reports it
		v.giveUp()
		return true
	}
	open, unkeyed := v.open, v.unkeyed
	if timed {
		v.open = v.open.Widen(&s.Cells, maxOpen)
	}
	v.unkeyed = v.unkeyed.Widen(s.Unkeyed(), maxUnkeyed)
	return v.gaps != gaps || len(v.newest) != listed || !slices.Equal(open, v.open) || !slices.Equal(unkeyed, v.unkeyed)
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

func (v *vocabulary) hold(e summary.Entry) {
	if v.spilled {
		return
	}
	if v.pending = append(v.pending, e); len(v.pending) > 2*maxFreshKeys {
		v.settle()
	}
}

// settle leaves each pending key once, or none if they are too many.
func (v *vocabulary) settle() {
	if v.pending = summary.Settle(v.pending); v.fresh.keys()+len(v.pending) > maxFreshKeys {
		v.pending, v.spilled = nil, true
	}
}

// grade turns the pending keys into a fresh tier, which takes in the smaller ones. It reports whether it did.
func (v *vocabulary) grade(now record.Time) bool {
	if v.settle(); len(v.pending) == 0 {
		return false
	}
	kept, entries := v.fresh.survivors(len(v.pending), maxFresh), v.pending
	if len(kept) < len(v.fresh) {
		for _, t := range v.fresh[len(kept):] {
			entries = append(entries, t.entries...)
		}
		entries = summary.Settle(entries)
	}
	keys := func(yield func(summary.Entry) bool) error {
		slices.Values(entries)(yield)
		return nil
	}
	c, _ := count(keys, now)
	t, _ := c.build(v.owner, keys)
	t.entries = slices.Clone(entries)
	v.fresh, v.pending, v.open = kept.with(t), nil, nil
	v.freshNames = v.fresh.names()
	return true
}
