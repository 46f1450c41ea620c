package sim

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/model/changes"
	"tidewater/internal/model/property"
	"tidewater/internal/storage/store"
)

func TestABacklogAsksFewAndABusyArchiveStarvesNone(t *testing.T) {
	const members, each, limit = 40, 6, 10
	w, k := startedWorld(members, false), newCopyKeepers()[0]
	write := func(n *Node, records int) {
		var ops []store.Op
		for i := range records {
			ops = append(ops, Put(fmt.Sprint("r", len(n.ids)+i), "survey", nil, i))
		}
		n.Write(ops...)
	}
	for _, n := range w.Nodes {
		write(n, each)
	}
	write(w.Nodes[0], 1000)
	w.Advance(5 * time.Second)
	for page := range members*each/limit + 5 {
		write(w.Nodes[0], 2*limit)
		k.poll(w.Nodes[page%members], limit)
		if w.Advance(time.Second); len(k.open.Hits) != limit || 0 < page && page < 10 && k.open.Coverage.Asked > members/2 {
			t.Fatal(k.open)
		}
	}
	for _, n := range w.Nodes {
		if len(k.copies[n.Archive]) < each || w.Err() != nil {
			t.Fatal(n.Archive, len(k.copies[n.Archive]), w.Err())
		}
	}
}

func TestAWriteThatIsPendingAgainAfterALossOfPowerIsNotSkipped(t *testing.T) {
	w, k := NewMirrored(1, 7, func(int) bool { return true }), newCopyKeepers()[0]
	for _, n := range w.Machines() {
		n.Start()
	}
	w.Advance(time.Minute)
	owner, other := w.Nodes[0], w.Nodes[1]
	for serial := range 2 {
		w.checkCopies([]*copyKeeper{k})
		write := owner.Write(Put(fmt.Sprint("r", serial), "survey", nil, serial))
		if w.Await(time.Minute, func() bool { return write.Done }); serial == 0 {
			w.Advance(20 * time.Second)
		}
	}
	for _, machine := range w.Machines() {
		machine.Crash()
	}
	for _, machine := range append([]*Node{owner.Mirror}, w.Nodes...) {
		machine.Start()
	}
	for range 500 {
		k.poll(other, 10)
		w.Advance(20 * time.Millisecond)
	}
	if w.Err() != nil {
		t.Error(w.Err())
	}
}

func TestAMirrorThatLacksAShownWriteReportsNoLoss(t *testing.T) {
	w, k := startedWorld(7, true), newCopyKeepers()[0]
	owner, other := w.Nodes[0], w.Nodes[1]
	w.Advance(time.Minute)
	owner.Mirror.Pause()
	owner.Write(Put("r", "survey", nil, 1))
	w.Advance(time.Second)
	snap := owner.process.Store.Snapshot()
	shown, _ := snap.Point(property.Public)
	snap.Release()
	shown.Seq++ // as if one more had been lost on its way
	k.cursor = (&changes.Cursor{Places: []changes.Place{{Point: shown}}}).Encode(nil)
	owner.Kill()
	owner.Mirror.Resume()
	w.Advance(time.Second)
	k.poll(other, 10)
	if found := findNests(other, false); !k.open.lacks(owner.Archive) || found.lacks(owner.Archive) || w.Err() != nil {
		t.Error(k.open, found, w.Err())
	}
}

// A window leaves out a record that is replaced before its page. The next has it, even at a planner that has yet to hear of that write.
func TestARecordThatIsReplacedWhileItsWindowIsReadIsNotSkipped(t *testing.T) {
	w, k := startedWorld(7, false), newCopyKeepers()[0]
	owner, other := w.Nodes[0], w.Nodes[1]
	owner.Write(Put("a", "survey", nil, 1), Put("b", "survey", nil, 2))
	w.Advance(20 * time.Second)
	page := func(n *Node, limit int) {
		k.poll(n, limit)
		w.Await(time.Second, func() bool { return k.open.Done })
	}
	page(other, 1)
	unread := "a"
	if k.copies[owner.Archive][unread] != nil {
		unread = "b"
	}
	w.Weather.GossipDelay = time.Minute
	write := owner.Write(Put(unread, "survey", nil, 3))
	w.Await(time.Second, func() bool { return write.Done })
	page(owner, 10)
	if page(other, 10); len(k.copies[owner.Archive]) != 2 || k.open.More || w.Err() != nil {
		t.Error(k.open, w.Err())
	}
}

func TestACursorStaysShortWhileEveryArchiveOutrunsItsWindow(t *testing.T) {
	const members, most = 60, 40
	w, k := startedWorld(members, false), newCopyKeepers()[0]
	for serial := range 3 {
		for _, n := range w.Nodes {
			n.Write(Put(fmt.Sprint("r", serial), "survey", nil, serial))
		}
	}
	w.Advance(5 * time.Second)
	for page := range 3 * members {
		k.poll(w.Nodes[0], 2)
		w.Await(time.Second, func() bool { return k.open.Done })
		long := 0
		for id, place := range k.open.Changes.Cursor.Places {
			if place.Open != nil {
				long++
			}
			if n := w.Nodes[id]; place.Open != nil && len(n.ids) == 3 {
				write := n.Write(Put("late", "survey", nil, page))
				w.Await(time.Second, func() bool { return write.Done })
			}
		}
		if long > most {
			t.Fatal(page, long)
		}
	}
	if w.checkCopies([]*copyKeeper{k}); w.Err() != nil {
		t.Error(w.Err())
	}
}
