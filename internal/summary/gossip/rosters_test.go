package gossip

import (
	"testing"

	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/view"
)

// watchedPublisher calls a function before it takes a roster.
type watchedPublisher struct {
	Publisher
	before func(*roster.Roster)
}

func (p watchedPublisher) SetRoster(r *roster.Roster) {
	p.before(r)
	p.Publisher.SetRoster(r)
}

func TestThePlannerHasARosterBeforeAnybodyIsToldOfIt(t *testing.T) {
	n := settled(t, 2, 1)
	a, calls := n.nodes[0], 0
	wantInView := func(r *roster.Roster) {
		calls++
		a.view.Read(func(s *view.State) {
			if s.Roster != r {
				t.Errorf("the view has roster %d while others can hear of %d", s.Roster.Number, r.Number)
			}
		})
	}
	a.cfg.RosterChanged = wantInView // which logs, and so may block
	a.cfg.Publisher = watchedPublisher{a.cfg.Publisher, func(r *roster.Roster) {
		if wantInView(r); a.chain.Current() == r {
			t.Error("echoes name a roster while beats still vouch for the one before")
		}
	}}
	if err := a.Submit(n.alliance.Admit("newcomer.invalid:1")); err != nil || calls != 2 || a.chain.Current().Number != 2 {
		t.Errorf("%d calls, error %v", calls, err)
	}
}
