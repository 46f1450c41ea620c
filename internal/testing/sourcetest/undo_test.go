package sourcetest

import (
	"regexp"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/model/sources"
	"tidewater/internal/testing/clustertest"
)

func savedCopy(output string) string { return regexp.MustCompile(`\S+\.ndjson`).FindString(output) }

func TestTheUndoOfASync(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	rows := func(prefix, title string, from, to int) string {
		return numbered(prefix+"#,2024-03-01,"+title, from, to)
	}
	const header = "id,date,title\n"
	onOneNode(t, map[string]func(*archive){
		"deletes nothing": func(a *archive) {
			a.load(0, "", "--source", "most", a.file("most.csv", header+rows("m", "Tern", 0, 10)))
			out := a.load(0, "9 replaced", "--source", "most", "--sync", a.file("most.csv", header+rows("m", "Tern", 0, 1)+rows("m", "Gull", 1, 10)))
			a.load(1, "a saved copy", "--source", "most", "--sync", "--whole", savedCopy(out))
			a.holds("most", 10)
		},
		"gives records back to their owners": func(a *archive) {
			a.put(numbered(feature, 0, 1))
			a.load(0, "", "--source", "log", "--visibility", "own", a.file("log.csv", header+rows("r", "Tern", 1, 3)))
			out := a.load(0, "3 replaced", "--source", "survey", "--sync", "--replace", "--visibility", "public", a.file("survey.csv", header+rows("r", "Gull", 0, 4)))
			a.load(0, "3 replaced", "--source", "survey", savedCopy(out))
			a.holds("survey", 1)
			a.load(0, "1 added", "--source", "log", a.file("log.csv", header+rows("r", "Tern", 1, 3)+rows("n", "Tern", 0, 1)))
			a.hides("log", "Tern", "Tern", "Tern")
			if r := a.records("")["r0"].Raw; sources.Of([]byte(r)) != "" || !strings.Contains(r, "Tern") {
				a.t.Errorf("the record of no source is now %s", r)
			}
		},
	})
}

func TestAnUndoKeepsWhatIsWrittenWhileItGivesRecordsBack(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.loadAs("log", 0, "", nestsFrom(0))
	out := a.loadAs("other", 0, "2 replaced", "id,date,title\n0,2024,tow\n1,2024,haul\n", "--sync", "--replace", "--id-prefix", "log")
	var once sync.Once
	a.behind(func(body string) bool {
		if strings.Contains(body, `"tidewater:source":"log"`) {
			once.Do(func() {
				a.hide("log0")
				a.expect(0, "", "delete", "--id", "log1")
			})
		}
		return true
	}).load(0, "2 replaced", "--source", "other", savedCopy(out))
	a.hides("log", "nest 0")
	a.holds("log", 8)
}

func TestAnUndoThatIsCutShortLosesNoSetting(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	for source, passing := range map[string]int{"one": 1, "most": 5} {
		a.loadAs(source, 0, "", nestsFrom(0), "--visibility", "own")
		out := a.loadAs("other", 0, "9 replaced", "id,date,title\n"+numbered("#,2024,tow", 0, 9), "--sync", "--replace", "--id-prefix", source)
		undo, moved := []string{"--source", "other", "--retry-for", "0s", savedCopy(out)}, 0
		a.behind(func(body string) bool {
			if strings.Contains(body, `"tidewater:source":"`+source) {
				moved++
				return moved <= passing
			}
			return moved < passing
		}).load(1, "", undo...)
		a.loadAs(source, 0, "1 added", "id,date,title\n9,2024,new\n", "--append")
		if added := a.records(source)[source+"9"]; sources.SettingOf([]byte(added.Raw)).Visibility != "own" {
			t.Errorf("after a cut at %s, the source's new record is %s", source, added)
		}
		a.load(0, "", undo...)
	}
}
