package planner

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/ask"
)

// coast is a world of 200 whose filters are with keepers. Every member has "dune" and "marsh" at one place, a month later
// than the member before it. Only members 41 and 150 have them in one record.
func coast(t *testing.T) *world {
	w := newWorld(t, 200, 1)
	var vocabulary strings.Builder
	for i := range 1100 {
		fmt.Fprintf(&vocabulary, "w%d ", i)
	}
	for m, o := range w.owners {
		texts := []string{vocabulary.String(), "dune", "marsh"}
		if m == 41 || m == 150 {
			texts = append(texts, "dune marsh")
		}
		for i, text := range texts {
			r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%d","geometry":{"type":"Point","coordinates":[3,41]},"properties":{"datetime":%q,"title":%q}}`,
				i, time.Date(2000, time.Month(m), 1+5*i, 0, 0, 0, 0, time.UTC).Format(time.RFC3339), text))
			must(t, err)
			o.records, o.seq = append(o.records, r), o.seq+1
		}
	}
	w.publish()
	return w
}

// spread puts every so many members near the planner, or none, and the others at a round trip.
func (w *world) spread(every int, trip time.Duration) {
	w.planner.peers = peers{}
	for m, o := range w.owners {
		if o.link.RTT, o.link.State, o.paused = trip, wire.Up, false; m == 0 || every > 0 && m%every == 0 {
			o.link.RTT = ms
		}
		w.view.Write(func(s *view.State) { s.Set(o.manifest, w.now) }) // so that no lease ends, however many searches have run
	}
}

// proved runs a search for a page, and returns its coverage and the bytes of its proofs.
func (w *world) proved(text string, area bool) (c coverage.Report, proofBytes int) {
	for _, o := range w.owners {
		o.alter = func(op ask.Op, r *ask.Reply) { proofBytes += len(r.Payload) * one(op == ask.OpProve) }
	}
	r, _ := w.search(w.pageOf(text, area))
	wantMissing(w.t.(*testing.T), r, coverage.Complete)
	return r.Coverage, proofBytes
}

func TestWhichProofsAreBoughtWhen(t *testing.T) {
	w := coast(t)
	t.Run("both words are proved before distant members are due", func(t *testing.T) {
		w.t = t
		w.spread(3, 200*ms)
		if c, _ := w.proved("dune AND marsh", false); c.Asked > 2*tuned.Leaders {
			t.Errorf("%d were asked for the records of 2", c.Asked)
		}
	})
	t.Run("near keepers prove only those in an area that the floor leaves", func(t *testing.T) {
		w.t = t
		w.spread(0, 30*ms)
		_, all := w.proved("dune", true)
		for _, trip := range []time.Duration{ms, 200 * ms} {
			w.spread(3, trip)
			if c, some := w.proved("dune", true); some > all/3 || c.Asked > 20 {
				t.Errorf("at %v: %d bytes of proofs, against %d from distant keepers, and %d asks", trip, some, all, c.Asked)
			}
		}
	})
	t.Run("with no floor, the proofs that were put off are still bought", func(t *testing.T) {
		w.t = t
		for _, trip := range []time.Duration{ms, 200 * ms} {
			w.spread(3, trip)
			w.owners[7].paused = true
			if c, _ := w.proved("skua", true); c.Asked > 2*tuned.Leaders {
				t.Errorf("at %v: %d were asked for a word that none has", trip, c.Asked)
			}
		}
	})
	t.Run("false hints cost asks, and never a match", func(t *testing.T) { hintsAreNeverBelieved(t, w) })
	t.Run("a large archive is asked early, and once", func(t *testing.T) { aLargeArchiveIsAskedEarly(t, w) })
	t.Run("late keepers bring no asks while members are behind", func(t *testing.T) { lateKeepersBringNoAsks(t, w) })
	t.Run("hints spare proofs", func(t *testing.T) { hintsSpareProofs(t, w) })
}
