package sourcetest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/testing/clustertest"
)

// haul appends a file of rows with no ids.
func (a *archive) haul(code int, says, name string, lengths ...int) {
	a.t.Helper()
	text := "date,length\n"
	for _, n := range lengths {
		text += fmt.Sprintf("2024-06-03,%d\n", n)
	}
	a.load(code, says, "--source", "hauls", "--append", a.file(name, text))
}

func TestAPartWithAKnownNameIsNotSwallowed(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	a.haul(0, "3 added", "port", 30, 31, 32)
	a.haul(0, "3 added", "starboard", 40, 41, 42)
	a.haul(1, "have no id", "port", 30, 31, 32, 40)
	a.haul(1, "have no id", "port", 50, 32, 51, 30)
	a.haul(0, "2 added", "port", 29, 30, 35, 31, 32)
	a.haul(0, "1 added", "port", 28, 29, 30)
	a.haul(1, "have no id", "stern", 31, 32)
}

func TestAPartThatWasNeverNotedMayGrow(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := start(t)
	forgetParts := func() { // 0.4.0 noted only the order of the last import
		folders, _ := filepath.Glob(filepath.Join(a.dir, "tidewater", "tidewater-parts-*"))
		check(t, os.RemoveAll(folders[0]))
	}
	a.haul(0, "9 added", "may", 1, 2, 3, 4, 5, 6, 7, 8, 9)
	a.dir = t.TempDir()
	a.haul(0, "1 added", "may", 1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	a.haul(0, "2 added", "april", 40, 41)
	a.haul(0, "2 added", "june", 20, 21)
	forgetParts()
	a.haul(1, "have no id", "july", 3, 30)
	a.haul(0, "1 added", "june", 20, 21, 22)
	a.haul(0, "2 unchanged", "april", 40, 41)
	a.haul(0, "1 added", "may", 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11)
	a.haul(1, "have no id", "july", 40, 41)
}

func TestAPartReadsCodesAsItsSourceDoes(t *testing.T) {
	t.Parallel()
	a := start(t)
	const head = "date,gauge,\"say \"\"n\"\"\"\n"
	for _, row := range []string{"2021,4005,1", "2022,0912,2", "2023,4006,3"} {
		a.load(0, "1 added", "--source", "log", "--append", a.file(row[:4], head+row+"\n"))
	}
	a.load(0, "1 replaced", "--source", "log", "--append", a.file("2021", head+"2021,4005,1\n"))
	a.holds("log", 3)
	for _, rec := range a.records("log") {
		if p := rec.Get("properties").Map(); p["gauge"].Str == "" || p[`say "n"`].Num == 0 {
			t.Error(rec)
		}
	}
}

// This is expected to fail. It ends in an error once its bug no longer shows.
func TestKnownPartThatKeepsItsCodesAsNumbers(t *testing.T) {
	t.Parallel()
	a := start(t)
	a.loadAs("log", 0, "", "id,date,gauge\n1,2021,4005\n", "--append")
	a.loadAs("log", 0, "", "id,date,gauge\n2,2022,0912\n", "--append")
	if got := a.records("log")["log1"].Get("properties.gauge").Raw; got != "4005" {
		t.Errorf("this known bug no longer shows: the first part has %s", got)
	}
}

func TestNamingAnEndLaterDoublesNoRow(t *testing.T) {
	t.Parallel()
	a := start(t)
	const rows = "date,recovered,title\n2015-03-01,2019-08-01,mooring\n"
	a.loadAs("log", 0, "1 added", rows, "--end", "none")
	a.loadAs("log", 0, "0 added, 1 replaced", rows, "--end", "recovered")
}
