package manifest

import (
	"testing"

	"tidewater/internal/summary"
	"tidewater/internal/transport/wire"
)

func TestOneKeyNeedsFewGroups(t *testing.T) {
	for groups, want := range map[int]int{1: 1, 4: 1, 16: 1, 64: 4, 256: 16} {
		for slice := range summary.Slices {
			probed := map[int]bool{}
			for owner := range wire.NodeID(200) {
				group := SliceGroup(owner, slice, groups)
				if probed[group] = true; !KeepsAny(group, groups, owner) {
					t.Fatalf("group %d of %d does not know that it keeps a slice of member %d", group, groups, owner)
				}
			}
			if len(probed) != want || GroupsOfKey(groups) != want {
				t.Fatalf("a key needs %d of %d groups, want %d", len(probed), groups, want)
			}
		}
	}
}

// An archive's words arrive a fold at a time, and none comes twice.
func TestFoldsRebuildFewKeysForEachOneAdded(t *testing.T) {
	var s stack
	added, rebuilt, tiers, folds := 0, 0, 0, 0
	for ; added < 100e6; added, folds = added+foldAt, folds+1 {
		kept := s.survivors(foldAt, maxFolded)
		next := &ownTier{keys: foldAt + s[len(kept):].keys()}
		s, rebuilt, tiers = kept.with(next), rebuilt+next.keys, tiers+len(kept)+1
	}
	t.Logf("%.1f keys are built for each, in %.1f tiers on average", float64(rebuilt)/float64(added), float64(tiers)/float64(folds))
	if rebuilt > 15*added {
		t.Fail()
	}
}
