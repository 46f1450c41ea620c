package hosts

import (
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/keeper"
	"tidewater/internal/summary/manifest"
)

// firstKeepers returns, for each archive whose node starts as a keeper, all that do in its group. If those are in different
// sites they stay the keepers, so the deal can spread them. It has none for an alliance in which every member keeps.
func firstKeepers(archives int) [][]int {
	members := make([]roster.Member, archives)
	for i := range members {
		members[i].ID = wire.NodeID(i)
	}
	groups, fellows := manifest.GroupMembers(&roster.Roster{Members: members}), make([][]int, archives)
	for _, group := range groups {
		var keepers []int
		for _, id := range group {
			if keeper.KeepsAtFirst(groups, id) {
				keepers = append(keepers, int(id))
			}
		}
		for _, archive := range keepers {
			if len(keepers) < len(group) {
				fellows[archive] = slices.Clip(keepers)
			}
		}
	}
	return fellows
}
