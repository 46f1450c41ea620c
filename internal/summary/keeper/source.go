package keeper

import (
	"math/bits"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
)

// For each owner, the members of a group form a binary tree. Its root fetches a layer from the owner, and each other member
// from its parent. So the owner sends each layer once, and no keeper more than twice. The tree follows from the roster alone,
// and a member waits only for its ancestors, so no two wait for each other.

// ancestors returns those of a member of this node's group in an owner's tree, its parent first.
func (k *Keeper) ancestors(member, owner wire.NodeID) (above []wire.NodeID) {
	group := k.members[k.group]
	at, root := slices.Index(group, member), slices.Index(group, owner)
	if at < 0 {
		return nil
	}
	// Places count from 1, so that the parent of each is at its half. An owner is at 0, and so has one child.
	first := 0
	if root < 0 {
		root, first = int(uint32(owner)*0x9e3779b1>>16)%len(group), 1
	}
	for place := ((at-root+len(group))%len(group) + first) / 2; place > 0; place /= 2 {
		above = append(above, group[(root+place-first)%len(group)])
	}
	return above
}

// fetchesFor reports whether a member should wait for this node to get some slices of an owner's.
func (k *Keeper) fetchesFor(member, owner wire.NodeID, wanted sliceSet) bool {
	o := &k.owners[owner]
	if owner == k.cfg.Self || k.cfg.OwnOnly || o.choice == nothing || k.dutiesOf(owner)&wanted == 0 || o.fetch != nil && o.fetch.failures+3*o.fetch.bad >= quickTries {
		return false
	}
	return manifest.Group(member, k.groups) != k.group || slices.Contains(k.ancestors(member, owner), k.cfg.Self)
}

// pickSource returns the one for a fetch's next try, or a later one. After this node's ancestors, the owner and any keepers take turns.
func (k *Keeper) pickSource(f *fetch, later int) wire.NodeID {
	turn := f.failures + f.bad + later
	switch {
	case f.cheap():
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
	group := manifest.SliceGroup(f.owner, bits.TrailingZeros32(uint32(f.slices)), k.groups)
	if k.small.Load() && turn%3 == 2 { // any member is likely to have it
		group = k.cfg.Rand.IntN(k.groups)
	}
	members := k.members[group]
	for try := 0; try < 8 && len(members) > 0; try++ {
		if id := members[k.cfg.Rand.IntN(len(members))]; k.serves(id) {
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
