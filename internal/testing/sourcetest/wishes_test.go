package sourcetest

import (
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
)

func TestABadRowHidesItsRecordHoweverItIsBad(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	const head, others = "id,date,title,tidewater:visibility,tidewater:embargo_until\n", "2,2024,pier,,\n3,2024,dock,,\n"
	tests := map[string]func(*archive){}
	for name, rows := range map[string]string{
		"a bad byte":         "1,2024,caf\xe9,own,\n",
		"a stray comma":      "1,2024,nest, with eggs,own,\n",
		"a lost comma":       "1,2024 nest,own,\n",
		"a stray quote":      "1,2024,\"a \"big\" nest\",members,\n",
		"an open quote":      "1,2024,\"nest,own,\n",
		"a repeated id":      "1,2024,nest,,\n1,2024,nest,own,\n",
		"a second header":    "title,tidewater:visibility,ID,date\nnest,own,1,2024\n",
		"a capital":          "1,2024,nest,Own,\n",
		"another word":       "1,2024,nest,private,\n",
		"a spreadsheet date": "1,2024,nest,,6/1/2091\n",
		"a shifted embargo":  "1,2024,nest, with eggs,,2091-06-01\n",
	} {
		tests[name] = func(a *archive) {
			a.loadAs(name, 0, "", head+others+"1,2024,nest,,\n")
			a.loadAs(name, 1, "Hid 1 record", head+others+rows, "--sync")
			a.hides(name, "nest")
			a.holds(name, 3)
		}
	}
	tests["rows that do not ask"] = func(a *archive) {
		a.loadAs("open", 0, "", head+"1,2024,nest,,\n"+others)
		a.loadAs("open", 1, "3 rows could not be read", head+"1,2024,nest, with eggs, and a chick,,\n2,2024,pier,Public,\n3,soon,dock,NULL,NaN\n")
		a.hides("open")
	}
	tests["an embargo that is mended"] = func(a *archive) {
		a.loadAs("late", 0, "", head+"1,2024,nest,,\n"+others)
		a.loadAs("late", 1, "Hid 1 record", head+"1,2024,nest,,6/1/2091\n"+others)
		a.loadAs("late", 0, "1 replaced", head+"1,2024,nest,,2091-06-01\n"+others)
		if until := a.records("late")["late1"].Get("properties.tidewater:embargo_until").Str; until != "2091-06-01" {
			a.t.Errorf("its embargo is %q", until)
		}
	}
	tests["JSON"] = func(a *archive) {
		const rows = `{"id":1,"date":"2024","title":"nest","depth":1}` + "\n" + `{"id":2,"date":"2024","title":"pier","depth":2}` + "\n"
		a.loadAs("json", 0, "", rows)
		a.loadAs("json", 1, "Hid 1 record", strings.Replace(rows, `"depth":1`, `"depth":Infinity,"tidewater:visibility":"own"`, 1))
		a.hides("json", "nest")
	}
	onOneNode(t, tests)
}

// nestsOn returns a table whose first row has a visibility.
func nestsOn(date, visibility string) string {
	return "id,date,lat,lon,title,tidewater:visibility\n1," + date + ",37,-76,nest," + visibility + "\n2," + date + ",37,-76,pier,\n"
}

func TestAFileThatCannotBeOpenedHidesTheRecordsOfItsRows(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	tests, first := map[string]func(*archive){}, nestsOn("13/04/2023", "")
	for name, c := range map[string]struct {
		later string
		flags []string
	}{
		"ambiguous dates": {nestsOn("02/04/2023", "own"), nil},
		"another datum":   {"# Datum: NAD27\n" + nestsOn("13/04/2023", "own"), []string{"--sync"}},
		"a lost column":   {nestsOn("13/04/2023", "own"), []string{"--append", "--id", "ID", "--title", "vessel"}},
	} {
		tests[name] = func(a *archive) {
			a.loadAs(name, 0, "", first)
			a.loadAs(name, 1, "", c.later, append(c.flags, "--dry-run")...)
			a.hides(name)
			a.loadAs(name, 1, "Hid 1 record", c.later, c.flags...)
			a.hides(name, "nest")
		}
	}
	tests["no ids"] = func(a *archive) {
		const head, rows = "date,lat,lon,title,tidewater:visibility\n", "2023,38,-75,den,\n2023,38,-75,pier,\n"
		a.loadAs("hashed", 0, "", head+rows)
		a.loadAs("hashed", 1, "Hid 1 record", "# Datum: NAD27\n"+head+strings.Replace(rows, "den,", "den,own", 1))
		a.hides("hashed", "den")
	}
	for name, test := range tests { // on one node, a guard would pass by their common rows
		t.Run(name, func(t *testing.T) { test(start(t)) })
	}
}

func TestAFollowedFileThatCannotBeOpenedHidesTheRecordsOfItsRows(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a, s := newArchive(t), newSite(t, nestsOn("13/04/2023", ""))
	a.set("[[source]]\nname = 'log'\nevery = '1s'\nurl = %q", s.url)
	a.Up()
	a.await(2, "")
	s.serve(nestsOn("02/04/2023", "own"))
	a.await(2, "02/04/2023")
	a.hides("log", "nest")
}
