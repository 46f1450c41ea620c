package sourcetest

import (
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func (a *archive) patch(id, properties string) {
	a.t.Helper()
	req, err := http.NewRequestWithContext(a.t.Context(), http.MethodPatch, a.node.URL+"/collections/"+a.Nodes[0].Archive+"/items/"+id, strings.NewReader(`{"properties":{`+properties+`}}`))
	check(a.t, err)
	req.Header.Set("Authorization", "Bearer "+a.node.Token)
	resp, err := http.DefaultClient.Do(req)
	check(a.t, err)
	if resp.Body.Close(); resp.StatusCode != http.StatusOK {
		a.t.Fatalf("PATCH of %s: %s", id, resp.Status)
	}
}

func (a *archive) hide(id string) { a.patch(id, `"tidewater:visibility":"own"`) }

// hidden returns the sorted titles of a source's records that have a visibility or an embargo.
func (a *archive) hidden(source string) (titles []string) {
	for _, rec := range a.records(source) {
		if p := rec.Get("properties"); p.Get("tidewater:embargo_until").Exists() || slices.Contains([]string{"own", "members"}, p.Get("tidewater:visibility").Str) {
			titles = append(titles, p.Get("title").Str)
		}
	}
	slices.Sort(titles)
	return titles
}

func (a *archive) hides(source string, want ...string) {
	a.t.Helper()
	if got := a.hidden(source); !slices.Equal(got, want) {
		a.t.Fatalf("%q hides %d records, such as %q, and not %q", source, len(got), got[:min(len(got), 10)], want)
	}
}

// loadAs imports a text as a source, whose name also begins its ids unless the flags say otherwise.
func (a *archive) loadAs(source string, code int, says, text string, flags ...string) string {
	a.t.Helper()
	if !slices.Contains(flags, "--id-prefix") {
		flags = append(slices.Clone(flags), "--id-prefix", source)
	}
	return a.load(code, says, slices.Concat([]string{"--source", source, a.file(source, text)}, flags)...)
}

// onOneNode runs tests that keep to sources of their own.
func onOneNode(t *testing.T, tests map[string]func(*archive)) {
	a := start(t)
	for _, name := range slices.Sorted(maps.Keys(tests)) {
		t.Run(name, func(t *testing.T) { tests[name](&archive{t, a.Cluster, a.node, t.TempDir()}) })
	}
}

const withWishes = "id,date,title,tidewater:visibility\n"

func TestARowThatIsNotLoadedStillHidesItsRecord(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	tests := map[string]func(*archive){}
	for name, c := range map[string][2]string{
		"kept": {"--append", "1,2024,withheld,own\n"}, "bad": {"--replace", "1,,nest,own\n2,2024,nest,\n3,2024,nest,\n"}, "refused": {"--sync", "1,2024,nest,own\n"},
	} {
		tests[name] = func(a *archive) {
			a.loadAs(name, 0, "", withWishes+numbered("#,2024,nest,", 0, 9))
			a.loadAs(name, 1, "", withWishes+c[1], c[0], "--dry-run")
			a.hides(name)
			a.loadAs(name, 1, "", withWishes+c[1], c[0])
			a.hides(name, "nest")
			a.loadAs(name, 1, "", withWishes+strings.Replace(c[1], "own", "public", 1), c[0])
			a.hides(name, "nest")
		}
	}
	onOneNode(t, tests)
}

func TestHidingFollowsARow(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	onOneNode(t, map[string]func(*archive){
		"to another file": func(a *archive) {
			a.loadAs("open", 0, "", withWishes+"1,2024,nest,\n2,2024,pier,\n3,2024,dune,\n")
			a.hide("open1")
			a.loadAs("open", 0, "2 deleted", withWishes+"3,2024,dune,\n", "--sync", "--whole")
			const closed = withWishes + "1,2025,old nest,\n2,2024,pier,\n"
			a.loadAs("closed", 0, "", closed, "--id-prefix", "open")
			a.hides("closed", "old nest")
			a.patch("open1", `"tidewater:visibility":null`)
			a.loadAs("closed", 0, "", closed, "--id-prefix", "open")
			a.hides("closed")
		},
		"to a source's new name": func(a *archive) {
			rows := func(n int) string { return withWishes + numbered("#,2024,#,", 0, n) }
			a.loadAs("first", 0, "", rows(2), "--visibility", "own")
			a.loadAs("second", 1, "--visibility own", rows(3), "--id-prefix", "first", "--replace")
			a.holds("second", 0)
			a.loadAs("second", 0, "", rows(2), "--id-prefix", "first", "--replace")
			a.loadAs("second", 0, "", rows(3), "--id-prefix", "first")
			a.hides("second", "0", "1", "2")
		},
		"through an undo": func(a *archive) {
			a.loadAs("undone", 0, "", withWishes+"1,2024,nest,own\n2,2024,pier,\n")
			out := a.loadAs("undone", 0, "2 replaced", withWishes+"1,2024,nest,public\n2,2024,dock,\n", "--sync")
			a.load(0, "", "--source", "undone", regexp.MustCompile(`\S+\.ndjson`).FindString(out))
			a.hides("undone", "nest")
		},
	})
}

func TestAnExportOfManyBatchesKeepsEachRecordsSetting(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	exported := func(more string, from, to int) string {
		return numbered(strings.Replace(feature, `"Tern"`, `"Tern","tidewater:source":"cores",`+more, 1), from, to)
	}
	const hidden = `"tidewater:visibility":"own","tidewater:source_visibility":"own"`
	a.load(0, "", "--source", "cores", a.file("export", exported(hidden, 0, 1)+exported(`"pad":{"a":"`+strings.Repeat("x", 100_000)+`"}`, 1, 200)+exported(hidden, 200, 201)))
	if out := a.expect(0, "", "delete", "--dry-run", "--where", `"tidewater:source_visibility" = 'own'`); strings.Count(out, "Tern") != 2 {
		t.Errorf("two records had the setting, and now: %.300s", out)
	}
}

func TestARenamedColumnKeepsItsRecords(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	rows := numbered("#,2024,nest #,Ann", 0, 5)
	a, s := newArchive(t), newSite(t, "id,date,title,obs\n"+rows)
	a.set("[[source]]\nname = 'nests'\nevery = '1s'\nurl = %q", s.url)
	a.Up()
	a.await(5, "")
	a.hide("1")
	gets := func(column string) {
		clustertest.Eventually(t, "the records have "+column, func() bool { return a.records("nests")["1"].Get("properties." + column).Exists() })
		a.hides("nests", "nest 1")
	}
	s.serve("id,date,title,observer\n" + rows)
	gets("observer")
	s.serve("id,date,title,depth\n" + strings.ReplaceAll(rows, "Ann", "12"))
	a.await(5, "new_layout = true")
	a.Stop(0)
	a.set("new_layout = true")
	a.Up()
	gets("depth")
}

func TestOrdinaryChangesOfATableAreLoaded(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	onOneNode(t, map[string]func(*archive){
		"a renamed column with no ids": func(a *archive) {
			rows := numbered("2024,nest #,Ann", 0, 9)
			a.loadAs("renamed", 0, "", "date,title,obs\n"+rows)
			_, advice, _ := strings.Cut(a.loadAs("renamed", 1, "another table", "date,title,observer\n"+rows, "--sync"), "sync it once with ")
			a.loadAs("renamed", 0, "", "date,title,observer\n"+rows, append(strings.Fields(advice), "--sync")...)
			a.holds("renamed", 9)
		},
		"ids that look derived": func(a *archive) {
			const id = "65a1f0c2e4b0a1b2c3d4e5f"
			a.loadAs("hex", 0, "", withWishes+id+"1,2021,nest,own\n"+id+"2,2022,pier,\n")
			a.loadAs("hex", 0, "1 added, 0 replaced, 1 unchanged, 1 deleted", withWishes+id+"2,2022,pier,\n"+id+"3,2023,sheen,\n", "--sync")
		},
		"longer cells": func(a *archive) {
			log := "id,date,weather\n" + numbered("#,2024,calm", 0, 3)
			a.loadAs("long", 0, "", log, "--append")
			log += numbered("#,2024,a strong wind", 3, 9)
			a.loadAs("long", 0, "6 added", log, "--append")
			a.loadAs("long", 1, "another part", strings.Replace(log, "strong", "light", 1), "--append")
		},
	})
}

func TestStatusAsJSONHasNoControlsOfABadRow(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := newArchive(t)
	a.set("[[source]]\nname = 'feed'\nevery = '1s'\nurl = %q", newSite(t, table(0, 3)+"a\u009b2J\u202eb,never\n").url)
	a.Up()
	clustertest.Eventually(t, "the bad row is known", func() bool { return strings.Contains(a.state(0).Problem, "2J") })
	if _, out := a.run("status", "--json"); !strings.Contains(out, `a\u009b2J\u202eb`) {
		t.Errorf("%+q", out)
	}
}

// Only a fast clock may have ended it.
func TestNewRowsTakeTheirSourcesEmbargoThatHasEnded(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.loadAs("log", 0, "", withWishes+"1,2024,old,\n", "--embargo-until", "2020-01-01")
	a.loadAs("log", 0, "", withWishes+"1,2024,old,\n2,2024,new,\n")
	a.hides("log", "new", "old")
}
