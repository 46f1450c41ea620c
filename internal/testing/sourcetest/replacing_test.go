package sourcetest

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestAnOvertakenSyncUndoesNoCorrection(t *testing.T) {
	t.Parallel()
	a := start(t)
	older, newer := a.file("older", "id,date,title\nr1,2024,safe\n"), a.file("newer", "id,date,title\nr1,2024,toxic\n")
	for _, flag := range []string{"--whole", "--no-backup"} {
		a.load(0, "", "--source", "log", older)
		correct := sync.OnceFunc(func() { a.run("import", "--source", "log", "--sync", newer) })
		a.behind(func(body string) bool {
			if strings.Contains(body, "ids_only") {
				correct()
			}
			return true
		}).load(1, "another import", "--source", "log", "--sync", flag, older)
		a.load(0, "1 unchanged", "--source", "log", newer)
	}
}

func TestANarrowerTableOverwritesNothing(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.load(0, "20 added", a.file("log", "id,date,lat,lon,name,vessel\n"+numbered("#,2019-05-01,37.1,-76.3,Adrift,Skiff", 0, 20)))
	const header = "id,date,lat,lon,name\n"
	for _, rows := range []int{15, 20, 25} {
		a.load(1, "another table", a.file("log", header+numbered("#,2024-02-01,12.5,40.1,Buoy", 0, rows)))
	}
	a.load(0, "20 replaced", a.file("log", header+numbered("#,2019-05-01,37.1,-76.3,Adrift", 0, 20)))
}

func TestAFollowedSourceSavesWhatItReplacesApartFromWhatItDeletes(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := newArchive(t), newSite(t, table(0, 20))
	a.set("[[source]]\nname = 'log'\nevery = '1s'\nurl = %q", s.url)
	a.Up()
	a.await(20, "")
	s.serve(strings.ReplaceAll(table(1, 20), "2024", "2025"))
	a.await(19, "")
	for pattern, want := range map[string]int{"*-deleted-*": 1, "*-replaced-*": 19} {
		paths, _ := filepath.Glob(filepath.Join(a.Folder(0), config.SavedDir, pattern))
		if len(paths) != 1 {
			t.Fatalf("%s: %q", pattern, paths)
		}
		if text, _ := os.ReadFile(paths[0]); strings.Count(string(text), "\n") != want {
			t.Errorf("%s does not have %d records", pattern, want)
		}
	}
}
