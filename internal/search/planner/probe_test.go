package planner

import (
	"fmt"
	"strings"
	"testing"

	"tidewater/internal/membership/roster"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/ask"
)

func TestKeepers(t *testing.T) {
	w := newWorld(t, 300, 1) // in 16 groups, so a word is with 2 of them
	var vocabulary strings.Builder
	for i := range 9000 {
		fmt.Fprintf(&vocabulary, "w%d ", i)
	}
	few, _, _ := strings.Cut(vocabulary.String(), "w1500")
	for m := range w.owners {
		if m%10 == 5 { // enough for a filter in slices
			w.add(m, "r", m, "dune foreshore "+vocabulary.String())
		} else {
			w.add(m, "r", m, "dune "+few)
		}
	}
	w.add(41, "rare", 0, "petrel dune")
	w.add(45, "rare", 0, "skua")
	w.publish()

	search := func(t *testing.T, text string, mostAsked, mostProbes int) {
		t.Helper()
		w.t = t
		r, _ := w.search(w.request(text, 5))
		if c := r.Coverage; c.Status != coverage.Complete || c.Asked > mostAsked || c.Probes > mostProbes {
			t.Errorf("%s: asked %d after %d probes, want at most %d and %d", c.Status, c.Asked, c.Probes, mostAsked, mostProbes)
		}
	}
	t.Run("a rare word asks its holder", func(t *testing.T) { search(t, "petrel", 3, 2) })
	t.Run("a phrase is probed for its rare word", func(t *testing.T) { search(t, "petrel dune", 3, 2) })
	t.Run("alternatives are each proved absent", func(t *testing.T) { search(t, "petrel OR skua OR fulmar", 8, 6) })
	t.Run("a wrong guess at the rarer word costs a round", func(t *testing.T) { search(t, "foreshore AND skua", 16, 4) })
	t.Run("a prefix is probed once", func(t *testing.T) { search(t, "petrels*", 15, 2) })
	t.Run("a common word is probed once, for its age", func(t *testing.T) { search(t, "dune", 300, 2) })
	for name, spoil := range map[string]func(*ask.Reply){
		"an altered proof": func(r *ask.Reply) { r.Payload[len(r.Payload)-9] ^= 1 }, // 8 bytes follow the last
		"a refusal":        func(r *ask.Reply) { r.Status = ask.Busy },
		"silence":          func(r *ask.Reply) { r.ID = 0 },
	} {
		t.Run(name+" costs a hedge", func(t *testing.T) {
			spoiled := 0
			for _, o := range w.owners {
				o.alter = func(op ask.Op, r *ask.Reply) {
					if op == ask.OpProve && spoiled < 2 {
						spoiled++
						spoil(r)
					}
				}
			}
			before := w.planner.Stats.Hedges.Load()
			if search(t, "petrel", 3, 4); w.planner.Stats.Hedges.Load() != before+2 {
				t.Errorf("%d hedges", w.planner.Stats.Hedges.Load()-before)
			}
		})
	}
	t.Run("keepers that all lie cost asks", func(t *testing.T) {
		for _, o := range w.owners {
			o.alter = func(op ask.Op, r *ask.Reply) {
				if op == ask.OpProve {
					r.Payload = r.Payload[:len(r.Payload)/2]
				}
			}
		}
		search(t, "petrel", 300, 6)
	})
}

func TestAGroupThatRemovalsHaveEmptiedCostsOnlyAsks(t *testing.T) {
	w := newWorld(t, 32, 1)
	var vocabulary strings.Builder
	for i := range 9000 {
		fmt.Fprintf(&vocabulary, "w%d ", i)
	}
	for m := range w.owners {
		w.add(m, "r", m, vocabulary.String())
	}
	w.publish()
	for id := 1; id < 32; id += 2 {
		w.members.Step(roster.Step{Action: roster.Remove, Archive: w.owners[id].archive})
	}
	w.view.Write(func(s *view.State) { s.SetRoster(w.members.Roster) })
	for _, word := range strings.Fields("petrel skua fulmar gannet tern auk") {
		if r, _ := w.search(w.request(word, 5)); r.Coverage.Status != coverage.Complete {
			t.Errorf("%s: %+v", word, r.Coverage)
		}
	}
}
