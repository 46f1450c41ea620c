package witness

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/register"
)

func failing(cause error, prefix string) func(vfs.Op, string) error {
	return func(op vfs.Op, name string) error {
		if op == vfs.OpWrite && strings.HasPrefix(name, prefix) {
			return cause
		}
		return nil
	}
}

func TestAWitnessThatCanStoreNothingKeepsItsOwnLease(t *testing.T) {
	net, n := witnessedNet(t, 4)
	w := net.nodes[1]
	w.data.SetHook(failing(syscall.EROFS, ""))
	n.open() // so that there is a claim to store
	for range 30 {
		if net.run(time.Second); w.Reads(net.now) != nil {
			t.Fatal(w.Reads(net.now))
		}
	}
}

func TestALogOfOthersWritesThatFailsCostsOnlyThose(t *testing.T) {
	net, n := witnessedNet(t, 2)
	w := net.nodes[1]
	w.data.SetHook(failing(syscall.ENOSPC, addendaFile))
	ticket := n.mustBegin("a")
	for _, when := range []string{"while it runs", "after a restart"} {
		for range 15 {
			if net.run(time.Second); net.done(ticket) {
				t.Fatal("the write was confirmed", when)
			}
		}
		if w.Reads(net.now) != nil || !w.Status().Writes || n.Reads(net.now) != nil {
			t.Fatalf("%s the witness has %+v and %v, and the writer %v", when, w.Status(), w.Reads(net.now), n.Reads(net.now))
		}
		w.open()
	}
}

func TestADoubtStaysOnTheDiskUntilTheLogHasWhatEndedIt(t *testing.T) {
	net, n := witnessedNet(t, 3)
	w := net.nodes[1]
	net.done(n.mustBegin("a"))
	net.run(time.Second)
	must(t, w.data.Remove(addendaFile))
	w.data.SetHook(failing(syscall.ENOSPC, addendaFile))
	w.open()
	for _, want := range []bool{true, false} {
		net.run(10 * time.Second)
		saved, err := loadState(w.data)
		if must(t, err); !w.wards.ward(0).current || saved.Wards[w.wards.findWard(0)].Doubt != want {
			t.Fatalf("want a saved doubt: %v; the ward is %+v", want, w.wards.ward(0))
		}
		w.data.SetHook(nil)
	}
}

func TestAWitnessTakesOnlyTheEntriesThatFitItsDiskTwice(t *testing.T) {
	net, _ := witnessedNet(t, 3)
	w := net.nodes[1]
	for _, c := range []struct {
		room, bytes int
		takes       bool
	}{{0, 1000, true}, {0, 200_000, false}, {300_000, 200_000, false}, {500_000, 200_000, true}} {
		w.data.SetCapacity(w.data.Used() + int64(c.room))
		m := &register.Message{Kind: register.Append, Tail: &register.Tail{Position: register.Position{Seq: 1}}, From: 1, Entries: [][]byte{make([]byte, c.bytes)}}
		if w.wards.hasRoomFor(w.wards.registerOf(register.Key{1}), m) != c.takes {
			t.Errorf("want %+v", c)
		}
	}
}
