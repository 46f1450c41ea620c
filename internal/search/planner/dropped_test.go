package planner

import (
	"crypto/ed25519"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/query"
)

// drop is an alliance of three founders and the newcomer 3. New stewards have dropped the next, 4, and have given that ID to another.
type drop struct {
	// before has the dropped admission. The node has heard of the drop, and the mirror has not.
	before                     *roster.Roster
	node, mirror               *roster.Chain
	reusingNode, reusingMirror *roster.Chain
	lastMirror                 *roster.Chain // after one more change of stewards
}

func newDrop() (d drop) {
	a, old := rostertest.New(3, 1), rostertest.New(3, 1)
	a.Admit("y:1")
	old.Admit("y:1")
	dropped := []ed25519.PublicKey{rostertest.Public(old.MirrorKey("earlier", 0)), rostertest.Public(old.MirrorKey("x", 0))}
	old.Step(roster.Step{Action: roster.Admit, Archive: "x", Key: dropped[1], Addr: "x:1"})
	a.Step(roster.Step{Action: roster.SetStewards, Stewards: []ed25519.PublicKey{rostertest.Public(a.Steward)}})
	d.before, d.node, d.mirror = old.Roster, a.Chain(vfs.NewMem()), a.Chain(vfs.NewMem())
	a.Admit("z:1")
	d.reusingNode, d.reusingMirror = a.Chain(vfs.NewMem()), a.Chain(vfs.NewMem())
	a.Step(roster.Step{Action: roster.SetStewards, Stewards: a.Roster.Stewards})
	d.lastMirror = a.Chain(vfs.NewMem())
	d.node.NoteDropped(dropped)
	d.reusingNode.NoteDropped(dropped)
	return d
}

// having returns a reader who has got a write of each of these members.
func having(r *roster.Roster, ids ...wire.NodeID) *Since {
	s := Since{}.Under(r)
	for _, id := range ids {
		s.Cursor.Places[id].Seq = 1
	}
	return s
}

func unnumbered(s *Since) *Since {
	return &Since{Cursor: changes.Cursor{Places: s.Cursor.Places}}
}

// at returns s as a machine has placed it.
func at(chain *roster.Chain, s *Since) *Since {
	return Since{Cursor: s.Cursor, Dropped: chain.DroppedKeys()}.Under(chain.Current())
}

// refuses reports whether a machine that is sure of its roster has a reader of some archives begin again.
func refuses(chain *roster.Chain, s *Since, only ...string) bool {
	return at(chain, s).passedDropped(chain.Current(), query.Archives{Only: only}, true)
}

func TestOnlyACursorThatHasPassedADroppedMemberIsRefusedForGood(t *testing.T) {
	d := newDrop()
	past, narrow, later := having(d.before, 3, 4), having(d.before, 3), having(d.reusingNode.Current(), 3, 4)
	for name, c := range map[string]struct {
		since *Since
		at    *roster.Chain
		want  bool
	}{
		"past it":                           {past, d.node, true},
		"past it, whose ID is taken":        {past, d.reusingNode, true},
		"past it, at a mirror":              {past, d.mirror, true},
		"the same, and its ID is taken":     {past, d.reusingMirror, true},
		"past it under 0.4.0":               {unnumbered(past), d.mirror, true},
		"of another newcomer alone":         {narrow, d.node, false},
		"the same, at a mirror":             {narrow, d.mirror, false},
		"the same, at its next page":        {at(d.mirror, narrow), d.node, false},
		"a later one":                       {later, d.reusingNode, false},
		"a later one from 0.4.0":            {unnumbered(later), d.reusingNode, false},
		"one that is ahead, with no write":  {having(d.reusingNode.Current(), 3), d.node, false},
		"past it, after a machine in doubt": {at(d.mirror, past), d.node, true},
	} {
		if refuses(c.at, c.since) != c.want {
			t.Errorf("%s: refused should be %v", name, c.want)
		}
	}
	if at(d.node, later).passedDropped(d.node.Current(), query.Archives{}, false) {
		t.Error("a machine that lags, and so is in doubt, refuses a later one")
	}
	if !refuses(d.mirror, past, "a0003", "x") {
		t.Error("a reader who names the dropped member goes on")
	}
}

func TestACursorThatHasOutlivedOneDropIsRefusedAfterTheNext(t *testing.T) {
	d := newDrop()
	since := at(d.reusingNode, at(d.node, having(d.before, 3)))
	since.Cursor.Places[4].Seq = 1
	next := rostertest.New(3, 1)
	next.Admit("y:1")
	next.Step(roster.Step{Action: roster.SetStewards, Stewards: next.Roster.Stewards})
	next.Step(roster.Step{Action: roster.Admit, Archive: "v", Key: rostertest.Public(next.MirrorKey("v", 0)), Addr: "v:1"})
	chain := next.Chain(vfs.NewMem())
	z, _ := d.reusingNode.Current().ByID(4)
	chain.NoteDropped(append(d.node.DroppedKeys(), z.Key))
	if !refuses(chain, since) {
		t.Errorf("it goes on with %+v", since.Cursor)
	}
}

func TestAReaderGoesOnWithADroppedMemberThatIsBackUnderAnotherID(t *testing.T) {
	a, old := rostertest.New(3, 1), rostertest.New(3, 1)
	old.Admit("x:1")
	back := roster.Step{Action: roster.Admit, Archive: "y", Key: rostertest.Public(old.MirrorKey("y", 0)), Addr: "y:1"}
	old.Step(back)
	a.Step(roster.Step{Action: roster.SetStewards, Stewards: []ed25519.PublicKey{rostertest.Public(a.Steward)}})
	a.Step(back)
	chain, since := a.Chain(vfs.NewMem()), having(old.Roster, 4)
	chain.NoteDropped([]ed25519.PublicKey{rostertest.Public(old.Keys[3]), back.Key})
	older := unnumbered(since)
	for page := range 2 {
		refused := refuses(chain, since)
		if since = at(chain, since); refused || since.Cursor.Of(3).Seq != 1 {
			t.Errorf("page %d: refused is %v, with places %+v", page, refused, since.Cursor.Places)
		}
		refused = refuses(chain, older, "y")
		if older = at(chain, older); refused || !older.Cursor.Of(3).IsUnknown() {
			t.Errorf("page %d from 0.4.0: refused is %v, with places %+v", page, refused, older.Cursor.Places)
		}
	}
}

func TestANamesakeThatAMergeLeftOutIsNoDrop(t *testing.T) {
	sides := []*rostertest.Alliance{rostertest.New(3, 1), rostertest.New(3, 1)}
	var cursors []*Since
	for i, a := range sides {
		a.Step(roster.Step{Action: roster.SetStewards, Stewards: a.Roster.Stewards})
		a.Admit("y:1")
		a.Step(roster.Step{Action: roster.Admit, Archive: "x", Key: rostertest.Public(a.MirrorKey("x", i)), Addr: "x:1"})
		cursors = append(cursors, having(a.Roster, 3))
	}
	sides[0].Merge(sides[1].Roster)
	chain := sides[0].Chain(vfs.NewMem())
	for i, since := range cursors {
		if refuses(chain, since) || refuses(chain, at(chain, since)) {
			t.Errorf("the cursor of side %d is refused", i)
		}
	}
}

// This is expected to fail, as docs/known-issues.md says. A 410 that follows names only the member that has the ID now.
func TestKnownCursorThatMissesADroppedMemberWhoseIDIsTaken(t *testing.T) {
	d := newDrop()
	past, now := having(d.before, 3, 4), having(d.before, 3)
	now.Cursor.Places[4].Point = changes.Point{}.AsNow()
	if refuses(d.reusingNode, unnumbered(past)) || refuses(d.lastMirror, past) || refuses(d.mirror, now) {
		t.Fatal("this known bug no longer shows: make it an ordinary test")
	}
}
