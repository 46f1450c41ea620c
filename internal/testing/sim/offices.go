package sim

import (
	"slices"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/search/coverage"
)

// MarkLast makes so many of the founders part-time, in a world in which nothing has run.
func (w *World) MarkLast(count int) {
	w.alliance.Refound(func(i int) bool { return i >= len(w.Nodes)-count })
	for _, n := range w.Nodes {
		n.seed = w.alliance.Seed
	}
}

// markFounders leaves at least two full-time, so that the marks count in most worlds, and begin or cease to in some.
func (w *World) markFounders() {
	w.offices = 0.5
	w.MarkLast(1 + w.rng.IntN(len(w.Nodes)-2))
}

// Remark has the steward make n part-time, or full-time if it is part-time, and hand the entry to via.
func (w *World) Remark(n, via *Node) {
	step := roster.Step{Action: roster.MakePartTime, Archive: n.Archive}
	if m, ok := w.alliance.Roster.ByArchive(n.Archive); !ok {
		return
	} else if m.PartTime {
		step.Action = roster.MakeFullTime
	}
	w.logf("%s through %s", roster.Describe(w.alliance.Step(step)), via.Archive)
	w.Submit(via)
}

func (f *faults) remark(n *Node) { f.Remark(n, pick(f.World, f.Nodes)) }

// excused divides the members into those that do not vote, and those that do.
func (w *World) excused() (offices, servers []*Node) {
	r := w.alliance.Roster
	for _, n := range w.members() {
		if id, _ := n.idIn(r); r.Excused(id) {
			offices = append(offices, n)
		} else {
			servers = append(servers, n)
		}
	}
	return offices, servers
}

// closeOffices switches them all off at once, or leaves them to themselves.
func (f *faults) closeOffices(*Node) {
	offices, _ := f.excused()
	if f.chance(0.5) {
		f.split(offices)
		return
	}
	for _, n := range offices {
		f.crash(n)
	}
}

// passNight switches all offices off at once. The servers must go on as if nothing had happened, and the first office start alone.
func (f *faults) passNight() {
	offices, servers := f.excused()
	if len(offices) == 0 {
		return
	}
	for _, n := range offices {
		pick(f.World, []func(){n.Stop, n.Kill, n.Crash})()
	}
	for _, wait := range []time.Duration{0, 45 * time.Second} {
		f.Advance(wait)
		for _, n := range servers {
			if write := f.clients.leap(n); !f.Await(staleLimit, func() bool { return write.Done }) || write.Err != nil {
				f.violate("with the offices off, %s takes no write: %v", n.Archive, write.Err)
			}
		}
	}
	sea := pick(f.World, servers).Search(Ask("", &[2]float64{0, -60}, 1), nil)
	judged := !slices.ContainsFunc(offices, func(n *Node) bool { return n.roamed })
	if f.Await(time.Second, func() bool { return sea.Done }); sea.Coverage.RosterInDoubt || judged && sea.Coverage.Status != coverage.Complete {
		f.violate("with the offices off, a search of empty sea is %s", sea)
	}
	if offices[0].Start(); !f.Await(40*time.Second, offices[0].Ready) {
		f.violate("the first office does not start: %s", offices[0].Archive)
	}
	for _, n := range offices[1:] {
		f.later(n.Start)
	}
}
