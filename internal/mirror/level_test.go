package mirror

import (
	"maps"
	"path"
	"slices"
	"testing"

	"tidewater/internal/store"
	"tidewater/internal/vfs"
)

func files(t *testing.T, data vfs.FS) map[string]Digest {
	s, err := folder{data}.survey()
	must(t, err)
	return s.Files
}

// setAside returns the content of each file that is kept in place of name.
func setAside(t *testing.T, disk *vfs.Mem, name string) (contents []string) {
	for _, other := range disk.Names() {
		if kept, _ := path.Match(prefixed(store.AsidePrefix+"*-", name), other); kept {
			content, err := vfs.ReadFile(disk, other)
			must(t, err)
			contents = append(contents, string(content))
		}
	}
	return contents
}

func TestTheSideThatCatchesUpIsAlwaysWhole(t *testing.T) { levelThroughCrashes(t, false) }
func TestARepairKeepsWhatItReplaces(t *testing.T)        { levelThroughCrashes(t, true) }

func levelThroughCrashes(t *testing.T, repair bool) {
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
	var finished []*vfs.Mem
	wantAfterCrash := func(allowed ...map[string]Digest) {
		for seed := range uint64(20) {
			crashed := to.Crash(seed)
			got := files(t, crashed)
			if maps.Equal(got, want) {
				finished = append(finished, crashed)
			}
			if !slices.ContainsFunc(allowed, func(m map[string]Digest) bool { return maps.Equal(m, got) }) {
				t.Fatalf("seed %d: a mixture: %v", seed, got)
			}
		}
	}
	to.SetHook(func(vfs.Op, string) error { wantAfterCrash(had, want); return nil })
	_, err := level(folder{from}, folder{to}, want, had, repair)
	must(t, err)
	wantAfterCrash(want)

	for name, content := range map[string]string{"store/changed": "old", "witness": "old", "store/removed": "a"} {
		for _, disk := range finished {
			if got := setAside(t, disk, name); repair != slices.Equal(got, []string{content}) {
				t.Fatalf("%s was set aside as %q", name, got)
			}
		}
	}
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
