package sourcetest

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/clustertest"
)

const dated = `{"type":"Feature","id":"r#","geometry":{"type":"Point","coordinates":[1.#,2]},"properties":{"datetime":"#-03-01T10:00:00Z","title":"Tern","depth":#}}`

// moved returns one of the dated records with the time, place and depth of another.
func moved(id, to string) string {
	return strings.ReplaceAll(strings.Replace(dated, "#", id, 1), "#", to) + "\n"
}

// manifestTime lets a lone node sign for its writes. Until then an export takes them for changes, even if nothing disturbs it.
const manifestTime = 2 * time.Second

func isLaterPage(body string) bool { return strings.Contains(body, `"token"`) }

// wantSameExport compares a file with a new export, but for the links, which name the node's address.
func (a *archive) wantSameExport(name string, export ...string) {
	a.t.Helper()
	a.expect(0, "", append(export, "-o", "quiet.geojson")...)
	read := func(name string) string {
		records, _ := os.ReadFile(filepath.Join(a.dir, name))
		receipt, _ := os.ReadFile(filepath.Join(a.dir, name+".receipt"))
		return gjson.GetBytes(records, "features.#.[id,collection,properties]").Raw + gjson.GetBytes(receipt, "[records,archives,coverage]").Raw
	}
	if read(name) != read("quiet.geojson") {
		a.t.Errorf("%v differs from one that nothing disturbed", export)
	}
}

func TestAnExportHasEachRecordOnceAndInOrderWhileTheyAreEdited(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.put(numbered(dated, 1000, 2200))
	for _, order := range [][]string{{"newest"}, {"oldest"}, {"relevance", "tern"}, {"-depth"}, {"distance", "--near=1,2"}} {
		a.put(moved("1000", "1000") + moved("2199", "2199"))
		time.Sleep(manifestTime)
		edit := sync.OnceFunc(func() { a.put(moved("1000", "2190") + moved("2199", "1010")) })
		export := slices.Concat([]string{"export", "--sort"}, order)
		a.behind(func(body string) bool {
			if isLaterPage(body) {
				edit()
			}
			return true
		}).expect(0, "1200 records", append(export, "-o", "all.geojson")...)
		time.Sleep(manifestTime)
		a.wantSameExport("all.geojson", export...)
	}
}

func TestAResumedExportIsOfOneReaderAndOfThePresent(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	members := startMembers(t, 3)
	a, other := members[0], members[1]
	a.put(numbered(dated, 1000, 2200))
	a.behind(func(body string) bool { return !isLaterPage(body) }).expect(1, "--resume", "export", "-o", "all.geojson", "--retry-for", "2s")
	a.expect(0, "", "delete", "--id", "r2199")
	other.put(numbered(dated, 1150, 1250))
	other.expect(1, "another member", "export", "-o", "all.geojson", "--resume")
	a.expect(0, "1299 records", "export", "-o", "all.geojson", "--resume")
	a.wantSameExport("all.geojson", "export", "--archive", "a0000,a0001")
}

func TestAnExportLacksADeletedRecordOfAnArchiveThatBeganEmpty(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	members := startMembers(t, 3)
	a, empty := members[1], members[0]
	a.put(numbered(dated, 1000, 2200))
	hasCursor := false
	write := sync.OnceFunc(func() { empty.put(numbered(dated, 2200, 2202)) })
	export := []string{"export", "--archive", "a0000,a0001", "-o", "all.geojson"}
	a.behind(func(body string) bool {
		if hasCursor {
			write()
		}
		hasCursor = hasCursor || strings.Contains(body, `"min_coverage":0`) && !strings.Contains(body, "sortby")
		return !isLaterPage(body)
	}).expect(1, "--resume", append(export, "--retry-for", "2s")...)
	empty.expect(0, "", "delete", "--id", "r2200")
	a.expect(0, "1201 records", append(export, "--resume")...)
}

func TestAnExportHasARecordWhoseDateWasCorrectedJustBeforeItsCursor(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	members := startMembers(t, 3)
	a, other := members[0], members[1]
	a.put(numbered(dated, 1100, 2300))
	other.put(moved("999", "1000"))
	export := []string{"export", "-o", "all.geojson"}
	clustertest.Eventually(t, "the record is found", func() bool {
		_, out := a.run(export...)
		return strings.Contains(out, "1201 records")
	})
	correct := sync.OnceFunc(func() { // a manifest is signed for the first write, and the next must wait
		for _, year := range []string{"1001", "1002", "1003", "2500"} {
			other.put(moved("999", year))
		}
	})
	a.behind(func(body string) bool {
		if strings.Contains(body, `"min_coverage":0`) && !strings.Contains(body, "sortby") {
			correct()
		}
		return true
	}).expect(0, "1201 records", export...)
}

func TestAnExportBeginsAtOnceAfterAPurge(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.put(numbered(dated, 1000, 2200))
	purge := sync.OnceFunc(func() {
		a.run("delete", "--id", "r1000")
		if code, out := a.runPlain("purge", "--dir", a.Folder(0)); code != 0 {
			t.Error(out)
		}
	})
	a.behind(func(body string) bool {
		if strings.Contains(body, `"cursor"`) {
			purge()
		}
		return true
	}).expect(0, "1199 records", "export", "-o", "all.geojson")
}
