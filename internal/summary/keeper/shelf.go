package keeper

import (
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// maxRetired is the most layers of one slice of an owner's that are held though its manifest does not list them.
const maxRetired = 8

// copyOf is one layer that is held, as the top of its slice.
type copyOf struct {
	*tier.Slice
	// Name and size are those of the top layer. Keeper.put repeats them here, so that a pass over the copies follows no pointer.
	Name tier.Name
	size int64
	pack *pack // nil while it is on the heap
	// until is when a layer that its owner does not list is dropped, or zero.
	// Planners that hold the version before may name it until their lease ends.
	until time.Duration
}

// shelves is the copies, for reading without a lock: by slice, and then by owner. A slice of which none was ever held has no shelf.
type shelves [entry.Slices]atomic.Pointer[shelf]

type shelf = []atomic.Pointer[[]*tier.Slice]

// Held implements manifest.Layers. It takes no lock.
func (k *Keeper) Held(id wire.NodeID, slice int) []*tier.Slice {
	if id == k.cfg.Self {
		return k.cfg.Own.Held(id, slice)
	}
	if s := k.shelves[slice].Load(); s != nil && int(id) < len(*s) {
		if held := (*s)[id].Load(); held != nil {
			return *held
		}
	}
	return nil
}

// copies returns those of one slice of an owner's, each after the one that it lies on.
func (o *owner) copies(slice int) []copyOf {
	if o.bySlice == nil {
		return nil
	}
	return o.bySlice[slice]
}

// edit replaces the copies of one slice of an owner's with what change makes of them, and retires those that are not wanted.
func (k *Keeper) edit(id wire.NodeID, slice int, change func([]copyOf) []copyOf) {
	o := &k.owners[id]
	if o.bySlice == nil {
		o.bySlice = new([entry.Slices][]copyOf)
	}
	k.account(o.bySlice[slice], -1)
	copies := k.retire(o, slice, change(o.bySlice[slice]))
	k.account(copies, 1)
	if o.bySlice[slice], o.held = copies, o.held&^(1<<slice); len(copies) > 0 {
		o.held |= 1 << slice
	}
	if slices.EqualFunc(copies, k.Held(id, slice), func(c copyOf, s *tier.Slice) bool { return c.Slice == s }) {
		return
	}
	held := make([]*tier.Slice, len(copies))
	for i, c := range copies {
		held[i] = c.Slice
	}
	k.shelfOf(slice)[id].Store(&held)
}

// shelfOf returns that of a slice, with room for every member.
func (k *Keeper) shelfOf(slice int) shelf {
	old := k.shelves[slice].Load()
	if old != nil && len(*old) == len(k.owners) {
		return *old
	}
	s := make(shelf, len(k.owners))
	for id := 0; old != nil && id < len(*old); id++ {
		s[id].Store((*old)[id].Load())
	}
	k.shelves[slice].Store(&s)
	return s
}

func (k *Keeper) put(id wire.NodeID, c copyOf) {
	c.Name, c.size = c.Slice.Name, int64(c.Top().Size())
	k.edit(id, int(c.Top().Slice), func(copies []copyOf) []copyOf { return append(copies, c) })
}

// drop forgets some of an owner's copies, and reports whether there were any.
func (k *Keeper) drop(id wire.NodeID, unwanted func(copyOf) bool) (found bool) {
	for slice := range k.owners[id].held.all {
		if slices.ContainsFunc(k.owners[id].copies(slice), unwanted) {
			found = true
			k.edit(id, slice, func(copies []copyOf) []copyOf { return slices.DeleteFunc(copies, unwanted) })
		}
	}
	return found
}

// move puts a layer that is in a pack in the place of another copy of it.
func (k *Keeper) move(id wire.NodeID, old, moved *tier.Layer, to *pack) {
	k.edit(id, int(old.Slice), func(copies []copyOf) []copyOf {
		for i, c := range copies {
			if at := slices.Index(c.Layers, old); at >= 0 {
				layers := slices.Clone(c.Layers)
				layers[at] = moved
				copies[i].Slice = tier.SliceOf(layers)
				copies[i].Signed.Store(c.Signed.Load())
			}
			if c.Top() == old {
				copies[i].pack = to
			}
		}
		return copies
	})
}

// retire starts the last lease of the copies that are not wanted, and drops the oldest of them if an owner changes its
// layers very often.
func (k *Keeper) retire(o *owner, slice int, copies []copyOf) []copyOf {
	retired := 0
	for i := range copies {
		c := &copies[i]
		if o.provable && c.Name == o.stack[len(o.stack)-1].Name && !c.Signed.Load() {
			c.Signed.Store(true)
			for _, other := range copies { // a claim could mean either of two stacks with one serial
				if other.Serial == c.Serial && other.Slice != c.Slice {
					other.Signed.Store(false)
					c.Signed.Store(false)
				}
			}
		}
		if o.wanted().has(slice) && o.lists(c.Name) {
			c.until = 0
		} else if retired++; c.until == 0 {
			c.until = k.now + manifest.Lease
		}
	}
	for ; retired > maxRetired; retired-- {
		oldest := -1
		for i, c := range copies {
			if c.until != 0 && (oldest < 0 || c.until < copies[oldest].until) {
				oldest = i
			}
		}
		copies = slices.Delete(copies, oldest, oldest+1)
	}
	return copies
}
