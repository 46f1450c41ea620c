package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewater/internal/model/changes"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
)

// renumbering admits x through n0. Through n1, which it cuts off, it admits another member and removes some. The merge gives that one x's ID.
func (s *story) renumbering(removed ...*Node) (x *Node) {
	var y *Node
	s.do(s.parse("cut n1 / others"))
	s.Fork(func() {
		y = s.Admit(s.Nodes[1])
		for _, n := range removed {
			s.Remove(n, s.Nodes[1])
		}
	}, func() { x = s.Admit(s.Nodes[0]) })
	s.do(s.parse(fmt.Sprintf("cut n1 n%d / n0 n2..n%d n%d", y.ID, y.ID-1, x.ID)))
	x.Start()
	y.Start()
	s.Advance(time.Minute)
	return x
}

func TestACursorOfChangesOutlastsAMerge(t *testing.T) {
	for name, c := range map[string]struct{ unnumbered, removed bool }{
		"plain": {}, "of 0.4.0": {unnumbered: true}, "and a removal": {removed: true}, "of 0.4.0, and a removal": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := tell(t, "found size=7")
			x, cursor := s.renumbering(s.Nodes[2]), changes.Cursor{Reader: changes.PublicReader}
			page := func() *Search {
				req := Ask("", nil, 0)
				req.Since, req.Page.Limit = &planner.Since{Cursor: cursor}, 1000
				p := s.Nodes[0].searchThen(req, nil, func(*Search, *process) {})
				if s.Await(time.Minute, func() bool { return p.Done }); p.Changes == nil || p.More {
					t.Fatalf("no last page: %v, %v", p, s.Err())
				}
				cursor, _ = changes.ParseCursor(p.Changes.Cursor.Encode(nil), nil)
				return p
			}
			x.Write(Put("a", "erosion", nil, 100))
			s.Advance(5 * time.Second)
			before, _ := x.idIn(page().roster)
			x.Write(store.Op{Kind: store.Delete, ID: "a"})
			s.Advance(5 * time.Second)
			s.Heal()
			if s.Advance(time.Minute); c.removed {
				s.Remove(x, s.Nodes[0])
				s.Advance(10 * time.Second)
			}
			if c.unnumbered {
				cursor.Numbering = 0
			}
			p := page()
			if m, _ := p.roster.ByID(before); m == nil || m.Archive == x.Archive {
				t.Fatalf("roster %d has given ID %d to no other: %v", p.roster.Number, before, s.Err())
			}
			if c.removed {
				if !slices.Contains(p.Changes.Forgotten, x.Archive) {
					t.Errorf("the reader is told to drop %v, and not %s", p.Changes.Forgotten, x.Archive)
				}
				return
			}
			if !c.unnumbered && !slices.Equal(p.Changes.Forgotten, []string{s.Nodes[2].Archive}) {
				t.Errorf("forgotten %v, and not just the member that the other side removed", p.Changes.Forgotten)
			}
			p = page()
			if want := []planner.Deleted{{Archive: x.Archive, ID: "a"}}; !slices.Equal(p.Changes.Deleted, want) || s.Err() != nil {
				t.Errorf("deleted %v, forgotten %v: %v", p.Changes.Deleted, p.Changes.Forgotten, s.Err())
			}
		})
	}
}
