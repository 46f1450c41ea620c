package mirror

import (
	"maps"
	"slices"
	"testing"

	"tidewater/internal/vfs"
)

func files(t *testing.T, data vfs.FS) map[string]Digest {
	s, err := folder{data}.survey()
	must(t, err)
	return s.Files
}

func TestTheSideThatCatchesUpIsAlwaysWhole(t *testing.T) {
	from, to := vfs.NewMem(), vfs.NewMem()
	for name, content := range map[string][2]string{
		"store/same": {"a", "a"}, "store/changed": {"new", "old"}, "witness": {"new", "old"},
		"store/added": {"a", ""}, "store/removed": {"", "a"},
	} {
		for side, disk := range []*vfs.Mem{from, to} {
			if content[side] != "" {
				must(t, vfs.WriteFile(disk, name, []byte(content[side])))
			}
		}
	}
	must(t, vfs.WriteFile(from, "store/empty", nil))
	want, had := files(t, from), files(t, to)
	wantAfterCrash := func(allowed ...map[string]Digest) {
		for seed := range uint64(20) {
			got := files(t, to.Crash(seed))
			if !slices.ContainsFunc(allowed, func(m map[string]Digest) bool { return maps.Equal(m, got) }) {
				t.Fatalf("seed %d: a mixture: %v", seed, got)
			}
		}
	}
	to.SetHook(func(vfs.Op, string) error { wantAfterCrash(had, want); return nil })
	_, err := level(folder{from}, folder{to}, want, had)
	must(t, err)
	wantAfterCrash(want)
}

func TestARollbackOfOnlyTheStateIsUndone(t *testing.T) {
	withPair(t, func(t *testing.T, p *pair) {
		data := vfs.NewMem()
		p.startMirror(vfs.NewMem())
		n := p.startNode(data)
		must(t, n.put(stateID, "old"))
		old := data.Clone()
		must(t, n.put(stateID, "new"))
		must(t, n.stop())
		p.startNode(old).want(t, map[string]string{stateID: "new"})
	})
}
