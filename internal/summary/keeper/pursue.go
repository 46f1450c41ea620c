package keeper

import (
	"errors"
	"math/bits"
	"slices"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/summary/view"
)

// sliceSet has a bit for each slice.
type sliceSet uint32

const allSlices sliceSet = 1<<entry.Slices - 1

func (s sliceSet) has(slice int) bool { return s>>slice&1 != 0 }

func (s sliceSet) len() int { return bits.OnesCount32(uint32(s)) }

func (s sliceSet) all(yield func(slice int) bool) {
	for ; s != 0 && yield(bits.TrailingZeros32(uint32(s))); s &= s - 1 {
	}
}

// Keeping all slices of a busy owner would cost more than the probes that it spares. So once an owner has had its
// share of changes, the slices beyond the duties are fetched only when its stack has stood for restTime.
var changeLimit = ratelimit.Limit{PerSecond: 1, Burst: 4 * changeCost}

const changeCost, restTime = 60, 30 * time.Second

// owner is the keeper's account of one other member.
type owner struct {
	manifest *manifest.Manifest // in the view, which lists these tiers:
	// those in use, and those that will be. The two may begin alike.
	stack, next []tier.Listed
	provable    bool
	sliceSize   int64    // the bytes of one slice of them all
	duties      sliceSet // those that are this node's group's to keep
	others      sliceSet // those that this node may keep besides
	choice      choice

	bySlice *[entry.Slices][]copyOf
	held    sliceSet // those with any copies

	offeredBy  time.Duration // until then, its small layers may still come unasked
	changes    ratelimit.Bucket
	busy       bool          // its last change was beyond its share, or came before it had rested
	restsAt    time.Duration // until then, or 0, only duties are fetched
	helpsUntil time.Duration // until then, or 0, a spare has the duties of a keeper for this owner; see help
	fetch      *fetch        // of the lowest listed tier that is not held
}

func (o *owner) dutySize() int64  { return o.sliceSize * int64(o.duties.len()) }
func (o *owner) otherSize() int64 { return o.sliceSize * int64(o.others.len()) }

func (o *owner) lists(name tier.Name) bool { return lists(o.stack, name) || lists(o.next, name) }

func lists(stack []tier.Listed, name tier.Name) bool {
	for i := range stack {
		if stack[i].Name == name {
			return true
		}
	}
	return false
}

// tiersOf yields each tier of a stack and of the next one once, each after the one that it lies on, with the name of that.
func tiersOf(stack, next []tier.Listed) func(func(*tier.Listed, tier.Name) bool) {
	return func(yield func(*tier.Listed, tier.Name) bool) {
		for n, tiers := range [...][]tier.Listed{stack, next} {
			var below tier.Name
			for i := range tiers {
				if (n == 0 || !lists(stack, tiers[i].Name)) && !yield(&tiers[i], below) {
					return
				}
				below = tiers[i].Name
			}
		}
	}
}

// wanted returns the slices of an owner that this node means to hold.
func (o *owner) wanted() sliceSet {
	switch o.choice {
	case nothing:
		return 0
	case everything:
		return o.duties | o.others
	}
	return o.duties
}

// relist reads from the view which tiers an owner has now.
func (k *Keeper) relist(id wire.NodeID) {
	o := &k.owners[id]
	before := *o
	o.manifest, o.stack, o.next, o.provable, o.sliceSize, o.duties, o.others = nil, nil, nil, false, 0, 0, 0
	if m := k.manifest(id); m != nil && id != k.cfg.Self && !k.cfg.OwnOnly {
		o.manifest, o.stack, o.next, o.provable, o.duties = m, m.Stack(), m.NextStack(), m.Provable(), k.dutiesOf(id)
		for t := range tiersOf(o.stack, o.next) {
			o.sliceSize += int64(t.LayerSize)
		}
		if k.small.Load() {
			o.others = allSlices &^ o.duties
		}
	}
	if before.manifest != nil && !k.spare.Load() {
		o.offeredBy = k.now + offerWait
	}
	if o.busy, o.restsAt = o.others != 0 && (o.restsAt != 0 || !changeLimit.Take(&o.changes, k.now, changeCost)), 0; o.busy {
		o.restsAt = k.now + restTime
	}
	// Others probe a keeper only for its duties, so no other layer need outlast the list.
	if beyond := o.held &^ (before.duties | o.duties); beyond != 0 {
		k.drop(id, func(c copyOf) bool { return before.lists(c.Name) && !o.lists(c.Name) && beyond.has(int(c.Top().Slice)) })
	}
	k.reconsider(id, o.dutySize()-before.dutySize())
	k.pursue(id)
}

func (k *Keeper) dutiesOf(id wire.NodeID) (duties sliceSet) {
	if k.spare.Load() && k.owners[id].helpsUntil == 0 {
		return 0
	}
	for slice := range entry.Slices {
		if manifest.SliceGroup(id, slice, k.groups) == k.group {
			duties |= 1 << slice
		}
	}
	return duties
}

// pursue brings an owner's copies, fetch and Synced in line with what is wanted of it.
func (k *Keeper) pursue(id wire.NodeID) {
	o := &k.owners[id]
	for slice := range o.held.all {
		k.edit(id, slice, func(copies []copyOf) []copyOf { return copies })
	}
	t, lacking := k.firstLacking(id, o.wanted()&o.duties)
	if lacking == 0 && o.restsAt == 0 {
		t, lacking = k.firstLacking(id, o.wanted()&^o.duties)
	}
	if f := o.fetch; f != nil && lacking != 0 && f.Name == t.Name && lacking&^f.slices == 0 {
		if f.slices = lacking; !lacking.has(int(f.label.Slice)) {
			f.got = nil
		}
	} else if k.endFetch(f); lacking != 0 {
		if lacking&o.duties == 0 && !k.refetchLimit().Take(&k.refetch, k.now, int64(t.LayerSize)*int64(lacking.len())) {
			o.choice, k.stale = dutiesOnly, true
			k.pursue(id)
			return
		}
		k.startFetch(id, t, lacking)
	}
	synced := (o.fetch == nil || !o.fetch.duty && o.busy) && (o.choice != undecided || o.otherSize() == 0)
	k.cfg.View.Write(func(s *view.State) {
		// If the list has moved on, its owner is in the inbox again.
		if e := &s.Entries[id]; e.Manifest != nil && o.manifest != nil && e.Manifest.SameLayers(o.manifest) {
			e.Synced = synced
		}
	})
}

// firstLacking returns the lowest of an owner's tiers of which some of those slices must be fetched, and which.
// It takes those that are on the disk or in the stock.
func (k *Keeper) firstLacking(id wire.NodeID, among sliceSet) (_ *tier.Listed, lacking sliceSet) {
	o := &k.owners[id]
	for t, below := range tiersOf(o.stack, o.next) {
		for slice := range among.all {
			held := slices.ContainsFunc(o.copies(slice), func(c copyOf) bool { return c.Name == t.Name })
			if !held && !k.borrow(id, slice, &t.Name) && !k.restore(layerID{id, slice, t.Name}, &below) {
				lacking |= 1 << slice
			}
		}
		if lacking != 0 {
			return t, lacking
		}
	}
	return nil, 0
}

// open indexes a layer as it was sent. It returns nil if it lacks a sound copy of the layers below, or for a small
// one if those are not in memory.
func (k *Keeper) open(id wire.NodeID, label tier.Label, sent []byte, most int) (*tier.Slice, error) {
	below := manifest.SliceNamed(k, id, int(label.Slice), &label.Below)
	if below == nil && label.Below != (tier.Name{}) {
		return nil, nil
	}
	var f tier.Fetcher
	if f.ForOpen(&label, below); !f.Fetch(tier.AtOnce) && len(sent) <= chunkSize { // it is cheaper to fetch again than to hold the lock
		return nil, nil
	}
	l, err := k.opener(label, sent, below, most)
	switch {
	case errors.Is(err, tier.ErrDamaged):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return below.With(l), nil
}
