package sourcetest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

// logbook is a file that a crew edits. It has titles by id, and no id comes back once it is deleted.
type logbook map[string]string

func (l logbook) change(random *rand.Rand, round int) {
	for n := range 6 {
		ids := slices.Sorted(maps.Keys(l))
		switch id := ids[random.IntN(len(ids)-1)]; random.IntN(3) { // the last row stays, since a cut would explain its loss
		case 0:
			delete(l, id)
		case 1:
			l[fmt.Sprintf("%s.%d.%d", id, round, n)] = "new"
		default:
			l[id] = fmt.Sprint("edit ", round)
		}
	}
}

func (l logbook) table() string {
	lines := []string{"id,date,title\n"}
	for _, id := range slices.Sorted(maps.Keys(l)) {
		lines = append(lines, id+",2024,"+l[id]+"\n")
	}
	return strings.Join(lines, "")
}

// exported returns what an export of the archive has. That must have no record twice.
func (a *archive) exported() logbook {
	path, got := filepath.Join(a.t.TempDir(), "all.ndjson"), logbook{}
	a.expect(0, "", "export", "--archive", a.Nodes[0].Archive, "-o", path)
	text, err := os.ReadFile(path)
	check(a.t, err)
	for line := range strings.Lines(string(text)) {
		id := gjson.Get(line, "id").Str
		if _, twice := got[id]; twice {
			a.t.Fatalf("the export has %s twice", id)
		}
		got[id] = gjson.Get(line, "properties.title").Str
	}
	return got
}

func TestAFileThatChangesAtRandomIsSyncedForwardedAndExportedWhole(t *testing.T) {
	t.Parallel()
	random, book := rand.New(rand.NewPCG(3, 4)), logbook{}
	for i := range 80 {
		book[fmt.Sprint("r", 10+i)] = "first"
	}
	boat, shore := start(t), start(t)
	sync := func(text string) []string {
		return []string{"import", "--source", "log", "--sync", boat.file("log.csv", text)}
	}
	// dropping is an archive whose line is lost after some requests.
	dropping := func(a *archive, requests int) *archive {
		return a.behind(func(string) bool { requests--; return requests >= 0 })
	}
	forwardCutShort := func() {
		boat.expect(0, "", sync(book.table())...)
		boat.runPlain("forward", "--dir", boat.Folder(0), "--to", dropping(shore, 3+random.IntN(4)).node.URL, "--token", shore.node.Token, "--retry-for", "0")
	}
	faults := []func(){
		func() { boat.run(sync(book.table()[:random.IntN(len(book.table()))])...) },
		func() {
			text := book.table()
			boat.run(sync(text[:strings.LastIndex(text[:len(text)-1-random.IntN(len(text)/8)], "\n")+1])...)
		},
		func() {
			text := book.table()
			boat.run(sync(text[:strings.LastIndex(text[:random.IntN(len(text))], "\n")+1])...)
		},
		func() { dropping(boat, 4+random.IntN(8)).run(append(sync(book.table()), "--retry-for", "0")...) },
		forwardCutShort,
		func() {
			forwardCutShort()
			for _, a := range []*archive{boat, shore} {
				a.Kill(0)
				a.Up()
			}
		},
	}
	settle := func(round int) {
		boat.expect(0, "", sync(book.table())...)
		boat.forward(shore, 0, "")
		for _, a := range []*archive{boat, shore} {
			if got := a.exported(); !maps.Equal(got, book) {
				t.Fatalf("round %d: the export has %v, and the file %v", round, got, book)
			}
		}
	}
	settle(-1)
	for round, fault := range random.Perm(len(faults)) {
		before := maps.Clone(book)
		book.change(random, round)
		faults[fault]()
		boat.forward(shore, 0, "")
		for _, held := range []map[string]gjson.Result{boat.records(""), shore.records("")} {
			for id := range book {
				if before[id] != "" && !held[id].Exists() {
					t.Fatalf("fault %d has deleted %s, which the file always had", fault, id)
				}
			}
		}
		settle(round)
	}
}
