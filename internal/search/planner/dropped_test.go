package planner

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/model/changes"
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

func TestOnlyACursorThatHasPassedADroppedMemberIsRefusedForGood(t *testing.T) {
	d := newDrop()
	past, narrow, later := having(d.before, 3, 4), having(d.before, 3), having(d.reusingNode.Current(), 3, 4)
	for name, c := range map[string]struct {
		since *Since
		at    *roster.Chain
		want  error
	}{
		"past it":                             {past, d.node, ErrDropped},
		"past it, whose ID is taken":          {past, d.reusingNode, ErrDropped},
		"past it, at a mirror":                {past, d.mirror, ErrUnknown},
		"the same, and its ID is taken":       {past, d.reusingMirror, ErrUnknown},
		"past it under 0.4.0":                 {unnumbered(past), d.mirror, ErrUnknown},
		"of another newcomer alone":           {narrow, d.node, nil},
		"the same, at a mirror":               {narrow, d.mirror, nil},
		"the same, at its next page":          {narrow.Under(d.node.Current()), d.node, nil},
		"a later one":                         {later, d.reusingNode, nil},
		"a later one from 0.4.0":              {unnumbered(later), d.reusingNode, nil},
		"a later one, at a machine that lags": {later, d.node, ErrUnknown},
	} {
		if err := c.since.CheckDropped(c.at); !errors.Is(err, c.want) {
			t.Errorf("%s: %v, want %v", name, err, c.want)
		}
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
	for page := range 2 {
		err := since.CheckDropped(chain)
		if since = since.Under(a.Roster); err != nil || !since.Cursor.Of(3).IsUnknown() {
			t.Errorf("page %d: %v, with places %+v", page, err, since.Cursor.Places)
		}
	}
}

// This is expected to fail, as the README says. The 410 that follows names only the member that has the ID now.
func TestKnownCursorThatMissesADroppedMemberWhoseIDIsTaken(t *testing.T) {
	if d := newDrop(); unnumbered(having(d.before, 3, 4)).CheckDropped(d.reusingNode) != nil || having(d.before, 3, 4).CheckDropped(d.lastMirror) != nil {
		t.Fatal("this known bug no longer shows: make it an ordinary test")
	}
}
