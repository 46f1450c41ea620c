package manifest

import (
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/entry"
)

func TestOneKeyNeedsFewGroups(t *testing.T) {
	for groups, want := range map[int]int{1: 1, 4: 1, 32: 1, 128: 4, 512: 16} {
		for slice := range entry.Slices {
			probed := map[int]bool{}
			for owner := range wire.NodeID(300) {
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

func TestFoldsMergeEachRecordFewTimesAndNeverAWholeLargeArchive(t *testing.T) {
	const fold = 1 << 14
	var s stack
	var added, merged int64
	for ; added < 3e9; added += fold {
		kept := min(s.foldSurvivors(weight{fold, fold}, largestTier(added)), maxFiled-1)
		next := &ownTier{weight: s[kept:].weight().plus(weight{fold, fold})}
		if s, merged = s[:kept].with(next), merged+next.records; next.records > 300e6 {
			t.Fatalf("a fold merges %d of %d records", next.records, added)
		}
	}
	if merged > 10*added {
		t.Errorf("each record is merged %d times", merged/added)
	}
}
