package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/view"
)

func TestAMirrorReplacesAManifestThatTellsOfAHiddenRecord(t *testing.T) {
	const name = "eagle_eggs"
	for story, c := range map[string]struct {
		before    time.Duration // the node is killed
		restarts  bool          // the mirror
		takesOver bool
	}{
		"the node is killed at once": {takesOver: true},
		"its mirror restarts too":    {restarts: true, takesOver: true},
		"the node had time":          {before: 11 * time.Minute},
	} {
		t.Run(story, func(t *testing.T) {
			w := NewMirrored(1, 4, func(i int) bool { return i == 0 })
			for _, n := range w.Machines() {
				n.Start()
			}
			w.AwaitReady(time.Minute)
			owner, other := w.Nodes[0], w.Nodes[1]
			put := func(visibility string) {
				write := owner.Write(putDated("nest", "nest", nil, fmt.Sprintf(`"datetime":%q,%q:2,%q:%q`, timeOf(1), name, record.VisibilityProperty, visibility)))
				w.Await(time.Minute, func() bool { return write.Done })
			}
			tells := func() (does bool) {
				other.process.View.Read(func(v *view.State) {
					does = bytes.Contains(v.Entries[owner.ID].Manifest.Properties(), []byte(name))
				})
				return does
			}
			put("public")
			if w.Advance(time.Minute); !tells() {
				t.Fatal("the manifest does not name a public record's property")
			}
			put("own")
			w.Advance(c.before)
			owner.Kill()
			if c.restarts {
				w.Advance(2 * time.Second)
				owner.Mirror.Kill()
				owner.Mirror.Start()
			}
			w.Advance(30 * time.Second)
			if leads := owner.Mirror.process.mirror.Register().Status().State.Leads(); tells() || leads != c.takesOver || w.Err() != nil {
				t.Errorf("the manifest names the property: %t. The mirror leads: %t. %v", tells(), leads, w.Err())
			}
		})
	}
}

// relapseAmongThree pauses a paired node twice, so that it is on probation, and then kills a witness. It searches the first's archive.
func relapseAmongThree(t *testing.T, whilePaused func(mirror *Node)) *Search {
	w := NewMirrored(1, 3, func(int) bool { return true })
	for _, n := range w.Machines() {
		n.Start()
	}
	w.AwaitReady(time.Minute)
	owner := w.Nodes[0]
	for _, visibility := range []string{"public", "own"} {
		owner.Write(putWith("nest", record.VisibilityProperty, visibility))
		w.Advance(time.Minute)
	}
	for _, back := range []time.Duration{20 * time.Second, 7 * time.Second} {
		owner.Pause()
		whilePaused(owner.Mirror)
		if w.Advance(12 * time.Second); !owner.Mirror.process.mirror.Register().Status().State.Leads() {
			t.Fatal("the mirror has not taken over")
		}
		owner.Resume()
		w.Advance(back)
	}
	w.Nodes[1].Kill()
	w.Advance(time.Minute)
	req := Ask("", nil, 0)
	req.Archives.Only = []string{owner.Archive}
	s := w.Nodes[2].Search(req, nil)
	if w.Advance(time.Second); !s.Done || w.Err() != nil {
		t.Fatal(s, w.Err())
	}
	return s
}

func TestAMirrorThatOnlyStandsInAmongThreeGivesTheLeadBack(t *testing.T) {
	if s := relapseAmongThree(t, func(*Node) {}); s.Coverage.Status != coverage.Complete {
		t.Error(s)
	}
}

// This is expected to fail, as docs/known-issues.md says.
func TestKnownStopAmongThreeWhileAnothersMirrorLeads(t *testing.T) {
	s := relapseAmongThree(t, func(mirror *Node) { mirror.Write(putWith("memo", "colour", "red")) })
	if len(s.Coverage.Missing) == 0 {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Log("fails as expected:", s)
}
