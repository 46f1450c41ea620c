package witness

import (
	"net"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/view"
)

// Quorums can still be reached with two of a node's witnesses off. So no machine and no site should have more than two
// of them: otherwise its loss leaves the node unable to write, or makes every search need the node while it is silent.
// A site with most of the members is exempt, since no search is complete without it anyway.

const (
	// near is the round trip below which two members are in one site.
	near = 15 * time.Millisecond
	// shortlist is how many members a node considers as new witnesses. Without a bound, every node would choose a
	// member that is alone in its site.
	shortlist = 48
	// respreadAfter is how long a better choice must last before the node makes it, since members learn their
	// sites at different times. Load blurs round trips, so the wait doubles with each such change, up to mostRespreads times.
	respreadAfter = 25 * time.Second
	mostRespreads = 6
	// leaveAfter is how many watches in a row must find a node far from its site before it leaves.
	leaveAfter = 3
)

// placer is what a node remembers in order to place its witnesses.
type placer struct {
	site       pledge.Site
	farWatches int           // watches in a row that found the node far from its site
	spreadAt   time.Duration // when the witnesses were last found to be spread as well as they could be
	respreads  int           // changes made for a better spread, up to mostRespreads
}

// findSite names the node's site after the first member in the roster that is near and up, which may be the node
// itself. The name stays as it is while the round trip to an earlier member is still unmeasured.
func (w *Witness) findSite() {
	for i := range w.roster.Members {
		id := w.roster.Members[i].ID
		link, limit := w.cfg.Net.Path(id.FirstMachine()), near
		if w.site == pledge.SiteOf(id) {
			limit *= 2
		}
		switch {
		case id != w.cfg.Self && link.State == wire.Down:
		case w.site == pledge.SiteOf(id) && link.RTT >= limit && w.farWatches < leaveAfter:
			w.farWatches++
			return
		case id != w.cfg.Self && link.RTT == 0:
			w.question(id)
			return
		case id == w.cfg.Self || link.RTT < limit:
			w.site, w.farWatches = pledge.SiteOf(id), 0
			return
		}
	}
}

// place is where a member runs.
type place struct {
	id      wire.NodeID
	machine string
	site    pledge.Site
	central bool       // that site has most of the members
	grade   wire.Grade // of its line
}

func (w *Witness) placeOf(v *view.State, id wire.NodeID) place {
	p := place{id: id, grade: w.cfg.Net.Path(id.FirstMachine()).Grade()}
	if m, ok := w.roster.ByID(id); ok {
		p.machine, _, _ = net.SplitHostPort(m.Addr())
	}
	if m := entry(v, id).Manifest; m != nil {
		p.site = m.Standing.Site
	}
	return p
}

// centre returns the site that more than half of the members name, or 0.
func centre(v *view.State) pledge.Site {
	counts := map[pledge.Site]int{}
	for i := range v.Entries {
		if m := v.Entries[i].Manifest; m != nil {
			if counts[m.Standing.Site]++; 2*counts[m.Standing.Site] > len(v.Roster.Members) {
				return m.Standing.Site
			}
		}
	}
	return 0
}

// overlap returns the cost of adding p to the witnesses chosen so far. A third witness on one machine or in one site
// costs most, as does an unknown site. A second on home, the owner's machine, costs a little, and so does a line that is not good.
func overlap(chosen []place, p place, home string) (cost int) {
	var onMachine, inSite int
	for _, other := range chosen {
		if other.machine == p.machine {
			onMachine++
		}
		if other.site == p.site {
			inSite++
		}
	}
	if onMachine >= 2 {
		cost += pledge.MaxWitnesses
	}
	if inSite >= 2 && !p.central || p.site == 0 {
		cost += pledge.MaxWitnesses
	}
	if onMachine >= 1 && p.machine == home {
		cost++
	}
	return cost + int(p.grade)
}

// spread chooses the witnesses that overlap least, and the earlier of equal candidates. It also returns their overlap.
func spread(candidates []place, home string) (ids []wire.NodeID, cost int) {
	var chosen []place
	for candidates = slices.Clone(candidates); len(chosen) < pledge.MaxWitnesses && len(candidates) > 0; {
		best, least := 0, overlap(chosen, candidates[0], home)
		for i, p := range candidates {
			if c := overlap(chosen, p, home); c < least {
				best, least = i, c
			}
		}
		chosen, ids, cost = append(chosen, candidates[best]), append(ids, candidates[best].id), cost+least
		candidates = slices.Delete(candidates, best, best+1)
	}
	slices.Sort(ids)
	return ids, cost
}

// chooseSuccessors sets w.successors if the witnesses should change. kept holds the present ones that have not been
// silent or out of reach for too long. Fresh members within reach fill the other places, and replace kept witnesses where that spreads them better.
// A silent witness stays if no other member is available.
func (w *Witness) chooseSuccessors(now clock.Instant, v *view.State, kept []wire.NodeID) {
	own, home := w.state.Own.p, w.placeOf(v, w.cfg.Self).machine
	others := ranked(w.roster, w.cfg.Self, w.origin(), shortlist, func(id wire.NodeID) bool {
		return entry(v, id).Fresh(now) && !slices.Contains(kept, id) && w.cfg.Net.Path(id.FirstMachine()).State != wire.Down
	})
	var places []place
	central := centre(v)
	for _, id := range slices.Concat(kept, others) {
		p := w.placeOf(v, id)
		p.central = p.site == central
		places = append(places, p)
	}
	next, cost := spread(places, home)
	if len(kept) == pledge.MaxWitnesses {
		unplaced := slices.ContainsFunc(places[:len(kept)], func(p place) bool { return p.site == 0 })
		if _, present := spread(places[:len(kept)], home); cost >= present || unplaced {
			w.spreadAt = now.Mono
		}
		if now.Mono < w.spreadAt+respreadAfter<<w.respreads {
			return
		}
		w.spreadAt, w.respreads = now.Mono, min(w.respreads+1, mostRespreads)
	}
	for _, c := range w.contacts {
		if len(next) < pledge.MaxWitnesses && slices.Contains(own.Witnesses, c.id) && !slices.Contains(next, c.id) {
			next = append(next, c.id)
		}
	}
	if slices.Sort(next); !slices.Equal(next, own.Witnesses) {
		w.successors = &next
	}
	if len(next) < min(len(w.roster.Members)-1, pledge.MaxWitnesses) {
		w.nextWatch = now.Mono + retryMost // a newcomer is about to start
	}
}
