package keeper

import (
	"cmp"
	"slices"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
)

const (
	// largeAlliance is the number of members from which a node keeps only its duties, and layers go through relays.
	largeAlliance = 256
	// MaxDuties bounds the bytes of a node's duties. Past it the owners with the largest are given up, and are asked instead.
	MaxDuties = 6 << 30
	// planEvery, times the number of members, is the least time between two plans.
	planEvery = 5 * time.Millisecond
)

// choice says which of an owner's layers are kept.
type choice uint8

const (
	undecided  choice = iota // its duties, until the next plan
	dutiesOnly               // the slices that fall to this node's group
	everything               // those, and the other slices of its folded tiers
	nothing
)

// plan is the state of choosing whose layers to keep.
type plan struct {
	stale    bool
	nextPlan time.Duration
	refetch  ratelimit.Bucket
	duties   int64 // the bytes of those that are wanted
}

// refetchLimit bounds the traffic for layers beyond the duties. An owner whose new layer
// does not fit is skipped until a later plan, and its keepers are probed instead.
func (k *Keeper) refetchLimit() ratelimit.Limit {
	return ratelimit.Limit{PerSecond: 1 << 20, Burst: 8 * k.cfg.Budget}
}

// reconsider makes the choices that cannot wait for the next plan, now that an owner's duties have grown by so much.
func (k *Keeper) reconsider(id wire.NodeID, grown int64) {
	o := &k.owners[id]
	if k.stale = true; o.choice == nothing {
		return
	}
	if k.duties += grown; grown > 0 && k.duties > k.cfg.MaxDuties {
		o.choice, k.duties = nothing, k.duties-o.dutySize()
	} else if o.dutySize()+o.otherSize() > k.cfg.Budget {
		o.choice = dutiesOnly
	}
}

// replan chooses what to keep, smallest owner first, if anything has changed.
// It returns how soon it wants to run again.
func (k *Keeper) replan() time.Duration {
	if !k.stale {
		return idle
	}
	if k.now < k.nextPlan {
		return k.nextPlan - k.now
	}
	k.stale, k.nextPlan = false, k.now+planEvery*time.Duration(len(k.roster.Members))
	var ids []wire.NodeID
	for id := range k.owners {
		if o := &k.owners[id]; o.dutySize()+o.otherSize() > 0 {
			ids = append(ids, wire.NodeID(id))
		}
	}
	slices.SortStableFunc(ids, func(a, b wire.NodeID) int { return cmp.Compare(k.owners[a].rank(), k.owners[b].rank()) })
	fitting := 0
	for k.duties = 0; fitting < len(ids) && k.duties+k.owners[ids[fitting]].dutySize() <= k.cfg.MaxDuties; fitting++ {
		k.duties += k.owners[ids[fitting]].dutySize()
	}
	room := k.cfg.Budget - k.duties
	for i, id := range ids {
		o, next := &k.owners[id], dutiesOnly
		switch {
		case i >= fitting:
			next = nothing
		case o.otherSize() == 0 || o.otherSize() > room:
		case o.choice != everything && !k.refetchLimit().Has(k.refetch, k.now, k.missing(id)):
			k.stale = true
		default:
			room, next = room-o.otherSize(), everything
		}
		if next != o.choice {
			o.choice = next
			k.pursue(id)
		}
	}
	return idle
}

// rank favours an owner that is kept already, so that two of like size do not take turns.
func (o *owner) rank() int64 {
	size := o.dutySize() + o.otherSize()
	switch o.choice {
	case everything:
		return size * 3 / 4
	case nothing:
		return size * 4 / 3
	}
	return size
}

// missing returns the bytes of an owner's layers beyond the duties that are not held.
func (k *Keeper) missing(id wire.NodeID) (size int64) {
	o := &k.owners[id]
	for t := range tiersOf(o.stack, o.next) {
		for slice := range o.others.all {
			if manifest.SliceNamed(k, id, slice, &t.Name) == nil {
				size += int64(t.LayerSize)
			}
		}
	}
	return size
}
