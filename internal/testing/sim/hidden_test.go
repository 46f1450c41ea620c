package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
)

func startedWorld(members int, mirrored bool) *World {
	w := NewMirrored(1, members, func(int) bool { return mirrored })
	w.Unpaired = true // so a mirror answers, and cannot write
	for _, n := range w.Machines() {
		n.Start()
	}
	w.AwaitReady(time.Minute)
	return w
}

func putWith(id, name string, value any) store.Op {
	return putDated(id, "nest", nil, fmt.Sprintf(`"datetime":%q,%q:%q`, timeOf(1), name, value))
}

func findNests(n *Node, hasToken bool) *Search {
	req := Ask("nest", nil, 0)
	req.HasToken = hasToken
	s := n.Search(req, nil)
	n.world.Advance(time.Second)
	return s
}

func TestWhoSeesAHiddenRecord(t *testing.T) {
	w := startedWorld(4, false)
	owner, other := w.Nodes[0], w.Nodes[1]
	for a := range property.Audiences {
		owner.Write(putWith(a.String(), record.VisibilityProperty, a))
	}
	w.Advance(time.Minute)
	var found []int
	for _, n := range []*Node{other, owner} {
		found = append(found, len(findNests(n, false).Hits), len(findNests(n, true).Hits))
	}
	if !slices.Equal(found, []int{1, 2, 1, 3}) || w.Err() != nil {
		t.Error(found, w.Err())
	}
}

func TestAnArchiveThatCannotEndAnEmbargoIsMissing(t *testing.T) {
	for _, mirrored := range []bool{false, true} {
		w := startedWorld(7, mirrored)
		owner, other := w.Nodes[0], w.Nodes[1]
		owner.Write(putWith("r", record.EmbargoProperty, record.Time(epoch+(w.now+2*time.Minute).Microseconds())))
		w.Advance(20 * time.Second)
		owner.Kill()
		w.Advance(time.Minute)
		during := findNests(other, false)
		w.Advance(100 * time.Second)
		after := findNests(other, false)
		owner.Start()
		w.Advance(20 * time.Second)
		back := findNests(other, false)
		if during.Coverage.Eligible != 0 || !after.lacks(owner.Archive) || len(back.Hits) != 1 || w.Err() != nil {
			t.Errorf("mirrored: %t\n%v\n%v\n%v\n%v", mirrored, during, after, back, w.Err())
		}
	}
}
