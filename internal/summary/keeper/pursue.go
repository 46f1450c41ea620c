package keeper

import (
	"slices"

	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/wire"
)

// relist reads from the view which layers an owner has now.
func (k *Keeper) relist(id wire.NodeID) {
	o := &k.owners[id]
	before := *o
	o.head, o.duties, o.others, o.dutySize, o.otherSize = nil, nil, nil, 0, 0
	if m := k.manifest(id); m != nil && id != k.cfg.Self {
		o.head = m
		for l := range m.Layers {
			switch {
			case manifest.SliceGroup(id, l.Slice, k.groups) == k.group:
				o.duties, o.dutySize = append(o.duties, l), o.dutySize+int64(l.Size())
			case !l.Fresh && k.small.Load():
				o.others, o.otherSize = append(o.others, l), o.otherSize+int64(l.Size())
			}
		}
	}
	if before.head != nil {
		o.offeredBy = k.now + offerWait
	}
	// Others probe a keeper only for its duties, so no other layer need outlast the list.
	k.drop(id, func(c copyOf) bool {
		return lists(before.others, c.ref) && !lists(o.others, c.ref) && !lists(before.duties, c.ref) && !lists(o.duties, c.ref)
	})
	k.reconsider(id, o.dutySize-before.dutySize)
	k.pursue(id)
}

func find(layers []manifest.ListedLayer, ref manifest.LayerRef) int {
	return slices.IndexFunc(layers, func(l manifest.ListedLayer) bool { return l.LayerRef == ref })
}

func lists(layers []manifest.ListedLayer, ref manifest.LayerRef) bool { return find(layers, ref) >= 0 }

// wanted returns the layers of an owner that this node means to hold.
func (o *owner) wanted() []manifest.ListedLayer {
	switch o.choice {
	case nothing:
		return nil
	case everything:
		return slices.Concat(o.duties, o.others)
	}
	return o.duties
}

// pursue brings an owner's copies, fetch and Synced in line with what is wanted of it.
func (k *Keeper) pursue(id wire.NodeID) {
	o := &k.owners[id]
	wanted := o.wanted()
	if len(k.copies(id)) > 0 {
		k.edit(id, func(copies []copyOf) []copyOf { return copies })
	}
	if o.fetch != nil && !lists(wanted, o.fetch.ref) {
		k.endFetch(o.fetch)
	}
	for _, l := range wanted {
		if o.fetch == nil && k.Layer(id, l.Root) == nil {
			if !k.afford(id, l.LayerRef) {
				o.choice, k.stale = dutiesOnly, true
				k.pursue(id)
				return
			}
			if !k.borrow(id, l.LayerRef) {
				k.startFetch(id, l)
			}
		}
	}
	synced := o.fetch == nil && (o.choice != undecided || o.otherSize == 0)
	k.cfg.View.Write(func(s *view.State) {
		// If the list has moved on, its owner is in the inbox again.
		if e := &s.Entries[id]; e.Manifest != nil && o.head != nil && e.Manifest.SameLayers(o.head) {
			e.Synced = synced
		}
	})
}

// retire starts the last lease of the copies that are not wanted, and drops the
// oldest of them if an owner changes its layers very often. It drops at once a copy that has the root of a wanted layer and
// another shape, which anyone can make from the upper levels of its tree, and which would pass for it here.
func (k *Keeper) retire(copies []copyOf, wanted []manifest.ListedLayer) []copyOf {
	maxRetired := 3*summary.Slices + len(wanted)
	retired := 0
	for i := len(copies) - 1; i >= 0; i-- {
		c := &copies[i]
		if at := find(wanted, c.ref); at >= 0 {
			c.until, c.lasting = 0, !wanted[at].Fresh
			continue
		}
		if c.lasting = false; c.until == 0 {
			c.until = k.now + manifest.Lease
		}
		reshaped := slices.ContainsFunc(wanted, func(l manifest.ListedLayer) bool { return l.Root == c.ref.Root })
		if retired++; reshaped || retired > maxRetired {
			copies = slices.Delete(copies, i, i+1)
		}
	}
	return copies
}
