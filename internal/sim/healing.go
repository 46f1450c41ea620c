package sim

import (
	"cmp"
	"time"

	"tidewater/internal/planner"
	"tidewater/internal/pledge"
	"tidewater/internal/view"
	"tidewater/internal/witness"
)

// healLimit is how long an alliance may take to be whole again once its faults have ended.
const healLimit = 150 * time.Second

// poll runs the world until unmet returns "", and otherwise returns what it last said.
func (w *World) poll(limit, every time.Duration, unmet func() string) (reason string) {
	for end := w.now + limit; w.violation == nil; w.Advance(every) {
		if reason = unmet(); reason == "" || w.now >= end {
			break
		}
	}
	return reason
}

// AwaitReady runs the world until every member is ready, and reports false if limit passed first.
func (w *World) AwaitReady(limit time.Duration) bool {
	return w.poll(limit, 100*time.Millisecond, w.unready) == ""
}

func (w *World) unready() string {
	for _, n := range w.members() {
		if !n.Running() {
			return n.Archive + " is not running"
		}
		if n.process.chain.Current().Number < w.alliance.Roster.Number {
			return n.Archive + " has an old roster"
		}
		if !n.Ready() {
			return n.Archive + " is not ready: " + n.process.Witness.Status().Problem
		}
	}
	return ""
}

// checkHealing requires that all is as if nothing had happened: every node is ready, answers are complete,
// a search of empty sea asks nobody, and every node could be ruled out by its pledge if it died.
func (w *World) checkHealing(c *clients, f *faults) {
	members := w.members()
	reason := w.poll(healLimit, 2*time.Second, func() string {
		w.Submit(pick(w, members))
		w.Advance(taskDelay)
		for _, n := range members {
			f.attend(n)
		}
		if reason := w.unready(); reason != "" {
			return reason
		}
		planner := pick(w, members)
		planner.auditPledges()
		if reason := w.unvouched(planner); reason != "" {
			return reason
		}
		// A roster that has only just arrived may yet make its node wait.
		w.Advance(taskDelay)
		return cmp.Or(w.unready(), w.incomplete(planner))
	})
	if reason != "" {
		w.violate("the alliance has not healed: %s", reason)
	}
	if n := pick(w, members); n.Setting != pledge.Sealed {
		write := c.leap(n)
		if !w.Await(staleLimit, func() bool { return write.Done }) || write.Err != nil {
			w.violate("%s takes no write after healing: %v", n.Archive, write.Err)
		}
	}
}

func (w *World) incomplete(n *Node) string {
	everything, sea := Ask("survey", nil, 0), Ask("", &[2]float64{0, -60}, 1)
	everything.Page.Limit = 1000
	all, none := n.Search(everything, nil), n.Search(sea, nil)
	w.Await(time.Second, func() bool { return all.Done && none.Done })
	switch {
	case all.Coverage.Status != planner.Complete || all.Coverage.Members != len(w.members()):
		return n.Archive + " searched " + all.String()
	case none.Coverage.Status != planner.Complete || none.Coverage.Eligible > 0:
		return n.Archive + " searched " + none.String()
	}
	return ""
}

// unvouched names a member whose pledge is not what its setting asks for, or is of no use to planner.
func (w *World) unvouched(planner *Node) (reason string) {
	members := w.members()
	planner.process.View.Read(func(v *view.State) {
		pledges := witness.ReadPledges(v, planner.process.clock())
		for _, n := range members {
			want := n.Setting
			if len(members) <= pledge.MaxWitnesses || want == pledge.Area && n.process.Store.Seq() == 0 {
				continue
			}
			id, _ := n.idIn(v.Roster)
			if p, _, ok := pledges.Of(id); !ok || p.Kind != want && (p.Kind != pledge.Anything || !n.roamed && !n.orphaned) {
				reason = planner.Archive + " holds no usable pledge of " + n.Archive
			}
		}
	})
	return reason
}
