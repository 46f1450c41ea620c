package sourcetest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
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
	t.Parallel()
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
	t.Parallel()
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
