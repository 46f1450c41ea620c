package sim

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/changes"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

// These are expected to fail, as the README says. In each, a reader of /changes keeps a record that no search finds.

// lastChanges returns the one page of changes that n0 has.
func (s *story) lastChanges(t *testing.T, since planner.Since) *Search {
	t.Helper()
	req := Ask("", nil, 0)
	since.Cursor.Reader = changes.PublicReader
	req.Since, req.Page.Limit = &since, 1000
	p := s.Nodes[0].searchThen(req, nil, func(*Search, *process) {})
	if s.Await(time.Minute, func() bool { return p.Done }); p.Changes == nil || p.More {
		t.Fatalf("no last page: %v, %v", p, s.Err())
	}
	return p
}

func (s *story) wantUntold(t *testing.T, cursor changes.Cursor, of *Node, isMember bool) {
	t.Helper()
	for range 2 { // the first may be a 410 for other archives
		p := s.lastChanges(t, planner.Since{Cursor: cursor})
		if _, listed := p.roster.ByArchive(of.Archive); listed != isMember {
			t.Fatalf("roster %d is not the last: %v", p.roster.Number, s.Err())
		}
		if slices.Contains(p.Changes.Forgotten, of.Archive) || len(p.Changes.Deleted) > 0 {
			t.Fatal("this known bug no longer shows: make it an ordinary test")
		}
		cursor = p.Changes.Cursor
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

func TestKnownDeleteAtAMemberThatJoinedBetweenACursorAndItsCopy(t *testing.T) {
	s := tell(t, "found size=7")
	now := s.lastChanges(t, planner.Since{Now: true}).Changes.Cursor
	x := s.Admit(s.Nodes[0])
	x.Start()
	s.Advance(time.Minute)
	before := len(s.lastChanges(t, planner.Since{}).Hits)
	s.readRecordOf(t, x) // the copy
	x.Write(store.Op{Kind: store.Delete, ID: "a"})
	s.Advance(15 * time.Second)
	if p := s.lastChanges(t, planner.Since{}); len(p.Hits) != before {
		t.Fatalf("the record is not deleted: %v", s.Err())
	}
	s.wantUntold(t, now, x, true)
}

func TestKnownDroppedAdmissionOfWhichNoFollowerIsTold(t *testing.T) {
	s := tell(t, "found size=7")
	trusted := s.alliance.Roster
	x := s.Admit(s.Nodes[0])
	x.Start()
	s.Advance(time.Minute)
	cursor := s.readRecordOf(t, x)
	s.SetStewards(trusted)
	for _, line := range []string{"stop n0..n7", "handover n0..n6", "start n0..n6", "advance by=5s", "vouch n0..n6"} {
		s.do(s.parse(line))
	}
	s.Advance(time.Minute)
	s.wantUntold(t, cursor, x, false)
}

func TestKnownRemovalThatACursorOfAnUnknownNumberingMisses(t *testing.T) {
	s := tell(t, "found size=7")
	x := s.renumbering(s.Nodes[2])
	cursor := s.readRecordOf(t, x)
	// It is from 0.4.0, and its side had admitted one more member, which took no write.
	cursor.Numbering, cursor.Places = 0, append(cursor.Places, changes.Place{})
	s.Heal()
	s.Advance(time.Minute)
	s.Remove(x, s.Nodes[0])
	s.Advance(10 * time.Second)
	s.wantUntold(t, cursor, x, false)
}
