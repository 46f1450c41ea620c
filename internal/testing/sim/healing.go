package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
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
		if leader := n.process.Leader; leader != nil && (!n.level() || !n.Mirror.Running() || !n.Mirror.process.mirror.Follower.InStep()) {
			return fmt.Sprintf("%s and its mirror are not level: %+v", n.Archive, leader.Status())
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
		return cmp.Or(w.unready(), w.incomplete(planner), w.unready()) // a mirror may have taken the lead during the search
	})
	if reason != "" {
		w.violate("the alliance has not healed: %s", reason)
	}
	w.checkCopies(c.keepers)
	if n := pick(w, members); !n.Sealed && !n.Setting.Retired() {
		write := c.leap(n)
		if !w.Await(staleLimit, func() bool { return write.Done }) || write.Err != nil {
			w.violate("%s takes no write after healing: %v", n.Archive, write.Err)
		}
		if w.violation == nil && n.Setting == pledge.Manifest {
			w.checkAbsence(n)
		}
	}
}

func (w *World) incomplete(n *Node) string {
	everything, sea := Ask("survey", nil, 0), Ask("", &[2]float64{0, -60}, 1)
	everything.Page.Limit = 1000
	all, none := n.Search(everything, nil), n.Search(sea, nil)
	w.Await(time.Second, func() bool { return all.Done && none.Done })
	switch {
	case all.Coverage.Status != coverage.Complete || all.Coverage.Members != len(w.members()):
		return n.Archive + " searched " + all.String()
	case none.Coverage.Status != coverage.Complete || none.Coverage.Eligible > 0:
		return n.Archive + " searched " + none.String()
	}
	return ""
}

// holdsPledge reports whether all of a pledge's witnesses vouch for its number.
func holdsPledge(v *view.State, owner wire.NodeID, p *pledge.Pledge) bool {
	return !slices.ContainsFunc(p.Witnesses, func(id wire.NodeID) bool {
		if int(id) >= len(v.Entries) || v.Entries[id].Manifest == nil {
			return true
		}
		held, ok := v.Entries[id].Manifest.Standing.Holds(owner)
		return !ok || held.Number != p.Number
	})
}

// onceAlone reports whether a member is one that no planner may rule out while it is silent.
func onceAlone(r *roster.Roster, id wire.NodeID) bool {
	m, ok := r.ByID(id)
	return ok && m.OnceAlone
}

// checkAbsence stops a member, and requires that its witnesses then let the others judge it.
func (w *World) checkAbsence(n *Node) {
	id, _ := n.idIn(n.process.chain.Current())
	others := slices.DeleteFunc(w.members(), func(other *Node) bool { return other == n })
	if len(others) < pledge.MinWitnesses || onceAlone(n.process.chain.Current(), id) {
		return
	}
	n.Pause()
	planner, paused := pick(w, others), w.now
	reason := w.poll(manifest.Lease, time.Second, func() (reason string) {
		planner.process.View.Read(func(v *view.State) {
			if _, _, ok := vouching.ReadPledges(v, planner.process.clock()).Of(id); !ok && !mirrorVouches(&v.Entries[id], planner.process.clock(), w.now-paused) {
				reason = describeStanding(v, id)
			}
		})
		return reason
	})
	if planner.auditPledges(); reason != "" {
		w.violate("%s cannot judge %s a lease after it stopped: %s", planner.Archive, n.Archive, reason)
	}
}

// describeStanding says what a view holds of a member that it cannot judge.
func describeStanding(v *view.State, id wire.NodeID) string {
	m := v.Entries[id].Manifest
	if m == nil || m.Standing.Own == nil {
		return "it holds no pledge"
	}
	text := fmt.Sprintf("it holds %v with pledge %d", m.Edition(), m.Standing.Own.Number)
	for _, witness := range m.Standing.Own.Witnesses {
		if int(witness) < len(v.Entries) && v.Entries[witness].Manifest != nil {
			held, _ := v.Entries[witness].Manifest.Standing.Holds(id)
			text += fmt.Sprintf(", and %d lists %v", witness, held)
		}
	}
	return text
}

// forGood reports whether a running node pledges anything for good, says so, and has one of the two documented reasons.
func (n *Node) forGood() bool {
	return n.Setting == pledge.Anything || (n.roamed || n.orphaned) && n.process.Witness.Status().Notice != ""
}

// unvouched names a member whose pledge is not what its setting asks for, or is of no use to planner.
func (w *World) unvouched(planner *Node) (reason string) {
	members := w.members()
	planner.process.View.Read(func(v *view.State) {
		pledges := vouching.ReadPledges(v, planner.process.clock())
		for _, n := range members {
			want := n.Setting
			id, _ := n.idIn(v.Roster)
			if len(members) <= pledge.MinWitnesses {
				continue
			}
			// With one witness it would lose its lease when that stops, and could not vouch for it.
			if len(n.process.witnesses()) < pledge.MinWitnesses {
				reason = n.Archive + " has too few witnesses"
			}
			if onceAlone(v.Roster, id) {
				continue
			}
			p, _, ok := pledges.Of(id)
			if m := v.Entries[id].Manifest; m != nil && m.Standing.Own != nil && m.Standing.Own.Kind == pledge.Manifest {
				p, ok = m.Standing.Own, holdsPledge(v, id, m.Standing.Own) // witnesses list no owner that is running
			}
			if !ok || p.Kind != want && (p.Kind != pledge.Anything || !n.forGood()) {
				reason = planner.Archive + " holds no usable pledge of " + n.Archive
			}
		}
	})
	return reason
}
