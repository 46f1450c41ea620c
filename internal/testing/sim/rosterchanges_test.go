package sim

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/changes"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

// lastChanges returns the one page of changes that n0 has. Its cursor has been through a client's hands.
func (s *story) lastChanges(t *testing.T, since planner.Since) *Search {
	t.Helper()
	req := Ask("", nil, 0)
	since.Cursor.Reader = changes.PublicReader
	req.Since, req.Page.Limit = &since, 1000
	p := s.Nodes[0].searchThen(req, nil, func(*Search, *process) {})
	if s.Await(time.Minute, func() bool { return p.Done }); p.Changes == nil || p.More {
		t.Fatalf("no last page: %v, %v", p, s.Err())
	}
	p.Changes.Cursor, _ = changes.ParseCursor(p.Changes.Cursor.Encode(nil), nil)
	return p
}

// wantRemovalToldOnce requires that a reader is told to drop a node's archive, and then goes on.
func (s *story) wantRemovalToldOnce(t *testing.T, cursor changes.Cursor, of *Node) {
	t.Helper()
	page := s.lastChanges(t, planner.Since{Cursor: cursor}).Changes
	if !slices.Contains(page.Forgotten, of.Archive) {
		t.Errorf("the reader is told to drop %v, and not %s: %v", page.Forgotten, of.Archive, s.Err())
	}
	for range 2 {
		if page = s.lastChanges(t, planner.Since{Cursor: page.Cursor}).Changes; page.Forgotten != nil {
			t.Fatalf("the reader is told again to drop %v", page.Forgotten)
		}
	}
}

// readRecordOf has a node write a record, and returns the cursor of a reader who has got it.
func (s *story) readRecordOf(t *testing.T, n *Node) changes.Cursor {
	t.Helper()
	before := len(s.lastChanges(t, planner.Since{}).Hits)
	n.Write(Put("a", "erosion", nil, 100))
	s.Advance(5 * time.Second)
	p := s.lastChanges(t, planner.Since{})
	if len(p.Hits) != before+1 {
		t.Fatalf("the reader has not got the record: %v, %v", p, s.Err())
	}
	return p.Changes.Cursor
}

func (s *story) newcomer() *Node {
	x := s.Admit(s.Nodes[0])
	x.Start()
	s.Advance(time.Minute)
	return x
}

func TestAReaderIsToldOfAMemberThatJoinedBetweenItsCursorAndItsCopy(t *testing.T) {
	s := tell(t, "found size=7")
	now := s.lastChanges(t, planner.Since{Now: true}).Changes.Cursor
	following := s.lastChanges(t, planner.Since{Cursor: now}).Changes.Cursor
	x := s.newcomer()
	s.readRecordOf(t, x) // the copy
	x.Write(store.Op{Kind: store.Delete, ID: "a"})
	s.Advance(15 * time.Second)
	if c := s.lastChanges(t, planner.Since{Cursor: now}).Changes; !slices.Equal(c.Deleted, []planner.Deleted{{Archive: x.Archive, ID: "a"}}) {
		t.Errorf("deleted %v, forgotten %v: %v", c.Deleted, c.Forgotten, s.Err())
	}
	if c := s.lastChanges(t, planner.Since{Cursor: following}).Changes; c.Deleted != nil || c.Forgotten != nil {
		t.Errorf("a reader who had begun to follow is told of %v and %v", c.Deleted, c.Forgotten)
	}
	s.Remove(x, s.Nodes[0])
	s.Advance(10 * time.Second)
	s.wantRemovalToldOnce(t, now, x)
}

func TestAReaderWhoBeganAtAnEmptyMemberIsToldOfItsRemoval(t *testing.T) {
	s := tell(t, "found size=7")
	x := s.newcomer()
	now := s.lastChanges(t, planner.Since{Now: true}).Changes.Cursor
	s.readRecordOf(t, x) // the copy
	s.Remove(x, s.Nodes[0])
	s.Advance(10 * time.Second)
	s.wantRemovalToldOnce(t, now, x)
}

func TestACursorForNowHasAnUnknownPlaceInAMissingArchive(t *testing.T) {
	s := tell(t, "found size=7")
	up := s.newcomer()
	down := s.Admit(s.Nodes[0])
	s.Advance(10 * time.Second)
	if c := s.lastChanges(t, planner.Since{Now: true}).Changes.Cursor; c.Of(up.ID).IsUnknown() || !c.Of(down.ID).IsUnknown() {
		t.Errorf("the places are %+v", c.Places)
	}
}

func TestACursorThatHasPassedADroppedAdmissionIsRefused(t *testing.T) {
	s := tell(t, "found size=7")
	trusted, before := s.alliance.Roster, s.lastChanges(t, planner.Since{Now: true}).Changes.Cursor
	past := s.readRecordOf(t, s.newcomer())
	s.SetStewards(trusted)
	for _, line := range []string{"stop n0..n7", "handover n0..n6", "start n0..n6", "advance by=5s", "vouch n0..n6"} {
		s.do(s.parse(line))
	}
	s.Advance(time.Minute)
	after := s.lastChanges(t, planner.Since{Now: true}).Changes.Cursor
	for i, cursor := range []changes.Cursor{past, before, after} {
		for _, keys := range [][]ed25519.PublicKey{s.Nodes[0].process.chain.DroppedKeys(), nil} { // a later mirror has none
			if refused := s.lastChanges(t, planner.Since{Cursor: cursor, Dropped: keys}).Changes.Dropped; refused != (i == 0) {
				t.Errorf("cursor %d, with %d dropped keys: refused is %v: %v", i, len(keys), refused, s.Err())
			}
		}
	}
	s.do(s.parse("stop n1..n6"))
	s.Advance(time.Minute)
	if s.lastChanges(t, planner.Since{Cursor: past}).Changes.Dropped {
		t.Error("a machine that doubts its roster refuses a cursor with no proof")
	}
}

func TestACursorOfAnUnknownNumberingIsToldOfARemovalAfterAFork(t *testing.T) {
	s := tell(t, "found size=7")
	x := s.renumbering(s.Nodes[2])
	cursor := s.readRecordOf(t, x)
	// It is from 0.4.0, and its side had admitted one more member, which took no write.
	cursor.Numbering, cursor.Places = 0, append(cursor.Places, changes.Place{})
	s.Heal()
	s.Advance(time.Minute)
	s.Remove(x, s.Nodes[0])
	s.Advance(10 * time.Second)
	s.wantRemovalToldOnce(t, cursor, x)
}
