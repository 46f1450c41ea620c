package keeper

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/manifest"
)

// Only a few members of a group keep its layers. Each member works out which from the members' manifests, takes the work up or
// gives it up accordingly, and says so in its own. There is no vote: members that disagree make too many copies or too few, and
// a missing layer costs only asks.
const (
	// LeastKeepers is how many each group has at least.
	LeastKeepers = 3
	// leastGroups is how many groups there must be for any member to be spare. With fewer, keeping spares a member most of its own probes.
	leastGroups = 4
	// A site with one in siteShare of the members has a keeper in each group. A smaller one sends too few probes for that.
	siteShare = 10
	// awayFor is how long a silent keeper holds its place, while two others run. That outlasts a reboot, and most fetches of a whole share.
	awayFor = 10 * time.Minute
)

// candidate is a member of a group, as the view has it.
type candidate struct {
	id wire.NodeID
	manifest.Keeping
	site    pledge.Site   // zero unless it is to have a keeper
	silence time.Duration // since its node's last beat
}

func (c candidate) running() bool { return c.silence < manifest.Lease }

// compare puts the better line first, and then whoever has kept longest. So a keeper that restarts does not displace the one that replaced it.
func (c candidate) compare(other candidate) int {
	return cmp.Or(cmp.Compare(c.Line, other.Line), cmp.Compare(c.Role, other.Role), cmp.Compare(c.Since, other.Since), byLot(c.id, other.id))
}

// byLot orders members by a hash, so that those that joined together, or share a machine, are not chosen together.
func byLot(a, b wire.NodeID) int {
	lot := func(id wire.NodeID) uint64 { return xxh3.Hash(binary.LittleEndian.AppendUint32(nil, uint32(id))) }
	return cmp.Compare(lot(a), lot(b))
}

// elect returns those of a group that should keep: the best of each site, unless its line is poor, and then the best of the rest.
func elect(group []candidate) (chosen []candidate) {
	patience, running := awayFor, 0
	for _, c := range group {
		if c.Role != manifest.Spare && c.running() {
			running++
		}
	}
	if running < LeastKeepers-1 {
		patience = manifest.Lease
	}
	var rest []candidate
	for _, c := range slices.SortedFunc(slices.Values(group), candidate.compare) {
		switch {
		case c.silence >= patience || c.Role == manifest.Spare && !c.running():
		case c.site != 0 && c.Line < wire.Poor && !slices.ContainsFunc(chosen, func(other candidate) bool { return other.site == c.site }):
			chosen = append(chosen, c)
		default:
			rest = append(rest, c)
		}
	}
	return append(chosen, rest[:min(max(LeastKeepers-len(chosen), 0), len(rest))]...)
}

// KeepsAtFirst reports whether a member that has never run starts as a keeper. groups is as from [manifest.GroupMembers].
func KeepsAtFirst(groups [][]wire.NodeID, id wire.NodeID) bool {
	group := slices.SortedFunc(slices.Values(groups[manifest.Group(id, len(groups))]), byLot)
	return len(groups) < leastGroups || slices.Index(group, id) < LeastKeepers
}
