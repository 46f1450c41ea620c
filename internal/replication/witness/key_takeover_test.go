package witness

import (
	"strings"
	"testing"
	"time"
)

func TestWhatProvesThatAProcessHasEnded(t *testing.T) {
	earlier := NewPlace("harbor", "boot 1", "net 1", "folder 1")
	for _, c := range []struct {
		name  string
		place Place
		ended bool
	}{
		{"a restart", earlier, true},
		{"a restored folder", NewPlace("harbor", "boot 1", "net 1", "folder 2"), true},
		{"a new container", NewPlace("4f1c", "boot 1", "net 2", "folder 1"), true},
		{"a reboot", NewPlace("harbor", "boot 2", "net 2", "folder 2"), true},
		{"a copy beside it", NewPlace("harbor", "boot 1", "", "folder 2"), false},
		{"a copy in another namespace", NewPlace("harbor", "boot 1", "net 2", "folder 2"), false},
		{"another machine with the same inodes", NewPlace("spare", "boot 2", "net 1", "folder 1"), false},
	} {
		if c.place.outlives(earlier) != c.ended || !c.place.outlives(0) {
			t.Errorf("%s: got %v", c.name, !c.ended)
		}
	}
}

func TestOfTwoCopiesThatLookTogetherOnlyOnePasses(t *testing.T) {
	net := newNet(t, 2)
	first := net.nodes[0]
	must(t, first.Close())
	second := &testNode{net: net, home: first.home.Clone(), data: first.data.Clone(), place: 2}
	first.place = 1
	first.open()
	second.open()

	net.nodes[0] = second
	net.run(10 * time.Millisecond) // the witness's echo shows it no rival, and waits in its inbox
	net.nodes[0] = first
	net.run(time.Second)
	net.nodes[0] = second
	net.run(5 * time.Second)
	if a, b := first.Status(), second.Status(); !a.Writes || b.Answers || !strings.Contains(b.Problem, "may still be running") {
		t.Errorf("the first is %+v, and the second %+v", a, b)
	}
}

func TestMachinesThatShareAPlaceByChanceAreToldApart(t *testing.T) {
	n := newNet(t, 2).nodes[0]
	n.cfg.Place, n.cfg.Machine = NewPlace("harbor", "boot 2", "", ""), MachineOf("harbor")
	earlier := stamp{Major: n.passed + 1, Minor: uint64(NewPlace("harbor", "boot 1", "", ""))}
	for machine, runs := range map[string]bool{"harbor": false, "spare": true, "": false} {
		if earlier.Before = (&Config{Machine: MachineOf(machine)}).machineField(); n.mayStillRun(earlier) != runs {
			t.Errorf("after a claim from %q: got %v", machine, !runs)
		}
	}
}

func TestAFolderMovesFreelyAfterACrashAndAStopBeforeItWasOpened(t *testing.T) {
	crashed := NewPlace("harbor", "boot 1", "", "")
	for stopsAt, moves := range map[string]bool{"harbor": true, "spare": false} {
		net := newNet(t, 3)
		n := net.nodes[0]
		must(t, n.Close())
		n.place = crashed
		n.open()
		net.run(5 * time.Second)
		must(t, NoteStop(n.home, NewPlace(stopsAt, "boot 2", "", "")))
		noted, err := readNotes(n.home)
		must(t, err)
		n.place = NewPlace("crew", "boot 3", "", "")
		n.open()
		net.run(5 * time.Second)
		if s := n.Status(); s.Answers != moves || moves && noted.Takeover == noTakeover {
			t.Errorf("after a stop on %s, it is %+v, and the note of its wait: %v", stopsAt, s, noted.Takeover)
		}
	}
}
