package keeper

import (
	"math/bits"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// For each owner, the keepers of a group form a binary tree. Its root fetches a layer from the owner, and each other member
// from its parent. So the owner sends each layer once, and no keeper more than twice. The tree follows from the view alone,
// and a member waits only for its ancestors, so no two wait for each other.

// ancestors returns those of a member of this node's group in an owner's tree, its parent first.
func (k *Keeper) ancestors(member, owner wire.NodeID) (above []wire.NodeID) {
	group := k.keepers.ByGroup[k.group]
	at, root := k.placeOf(member), k.placeOf(owner)
	if at < 0 {
		return nil
	}
	// Places count from 1, so that the parent of each is at its half. An owner is at 0, and so has one child.
	first := 0
	if root < 0 {
		root, first = int(uint32(owner)*0x9e3779b1>>16)%len(group), 1
	}
	for place := ((at-root+len(group))%len(group) + first) / 2; place > 0; place /= 2 {
		above = append(above, group[(root+place-first)%len(group)].ID)
	}
	return above
}

// placeOf returns that of a member among the keepers of this node's group, or -1.
func (k *Keeper) placeOf(id wire.NodeID) int {
	return slices.IndexFunc(k.keepers.ByGroup[k.group], func(keeper view.Keeper) bool { return keeper.ID == id })
}

// fetchesFor reports whether a member should wait for this node to get some slices of an owner's.
func (k *Keeper) fetchesFor(member, owner wire.NodeID, wanted sliceSet) bool {
	o := &k.owners[owner]
	if owner == k.cfg.Self || k.cfg.OwnOnly || o.choice == nothing || k.dutiesOf(owner)&wanted == 0 || o.fetch != nil && o.fetch.failures+3*o.fetch.bad >= quickTries {
		return false
	}
	return k.spare.Load() || manifest.Group(member, k.groups) != k.group || slices.Contains(k.ancestors(member, owner), k.cfg.Self)
}

// help has a spare fetch an owner's layers for a while, if a keeper of its group asks it for them. That keeper can hear neither
// the owner nor the other keepers.
func (k *Keeper) help(member, owner wire.NodeID) {
	if !k.spare.Load() || k.cfg.OwnOnly || k.placeOf(member) < 0 {
		return
	}
	o := &k.owners[owner]
	following := o.helpsUntil != 0 && o.manifest == k.manifest(owner)
	if o.helpsUntil = k.now + manifest.Lease; !following {
		k.relist(owner)
		k.cfg.Wake()
	}
}

// pickSource returns the one for a fetch's next try, or a later one. After this node's ancestors, the owner and any keepers take turns.
func (k *Keeper) pickSource(f *fetch, later int) wire.NodeID {
	turn := f.failures + f.bad + later
	switch {
	case f.cheap() && !k.cfg.Net.Path(k.machineOf(f.owner, f.owner)).Thin():
	case f.duty:
		above := slices.DeleteFunc(k.ancestors(k.cfg.Self, f.owner), func(id wire.NodeID) bool {
			return !k.reachable(id) || k.cfg.Net.Path(id.FirstMachine()).Grade() >= wire.Poor
		})
		if turn < len(above) {
			return above[turn]
		}
		turn -= len(above)
	default: // those whose duty it is come first
		turn++
	}
	if turn%3 == 0 && k.cfg.Net.Path(k.machineOf(f.owner, f.owner)).State != wire.Down {
		return f.owner
	}
	if f.duty {
		// The other keepers take turns, and after a few failures the spares too.
		spares := turn%3 == 2 && f.failures >= triesAlone && !k.spare.Load()
		others := slices.DeleteFunc(slices.Clone(k.members), func(id wire.NodeID) bool { return spares != (k.placeOf(id) < 0) || !k.serves(id) })
		if len(others) > 0 {
			return others[(int(f.owner)+turn/3+turn%3)%len(others)]
		}
	}
	group := manifest.SliceGroup(f.owner, bits.TrailingZeros32(uint32(f.slices)), k.groups)
	if k.small.Load() && turn%3 == 2 { // any member is likely to have it
		group = k.cfg.Rand.IntN(k.groups)
	}
	members := k.keepers.ByGroup[group]
	for try := 0; try < 8 && len(members) > 0; try++ {
		if id := members[k.cfg.Rand.IntN(len(members))].ID; k.serves(id) {
			return id
		}
	}
	return f.owner
}

// serves reports whether a keeper is worth fetching from.
func (k *Keeper) serves(id wire.NodeID) bool {
	// A remote keeper is taken as a source one time in remoteOdds. From a geostationary line all are remote.
	const remoteOdds = 8
	return k.reachable(id) && (!k.cfg.Net.Path(id.FirstMachine()).Remote() || k.cfg.Rand.IntN(remoteOdds) == 0)
}
