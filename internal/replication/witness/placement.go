package witness

import (
	"cmp"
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
	// sites at different times. Load changes how lines are graded, so the wait doubles with each such change, up to mostRespreads times.
	// It doubles only urgentRespreads times for a change that takes a third witness off a machine or out of a site.
	respreadAfter                  = 25 * time.Second
	mostRespreads, urgentRespreads = 6, 2
	// bunched is the cost of such a third witness.
	bunched = 10
)

// placer is what a node remembers in order to place its witnesses.
type placer struct {
	site      pledge.Site
	spreadAt  time.Duration // when the witnesses were last found to be spread as well as they could be
	respreads int           // changes made for a better spread, up to mostRespreads
}

// findSite gives the node's site the name that most of the members near it use, itself included. Those that have none yet count
// for the first of them in the roster, once the round trips to all earlier members are measured.
//
// A link that was measured on a busy machine can seem long for hours. So no single link decides, or one site would have several names.
func (w *Witness) findSite(v *view.State) {
	var first pledge.Site
	votes, measuring := map[pledge.Site]int{}, false
	for i := range w.roster.Members {
		id, name := w.roster.Members[i].ID, w.site
		if id != w.cfg.Self {
			link, limit := w.cfg.Net.Path(id.FirstMachine()), near
			if name = siteOf(v, id); name != 0 && name == w.site {
				limit *= 2
			}
			if link.State != wire.Down && link.RTT == 0 && first == 0 && !measuring {
				w.question(id)
				measuring = true
			}
			if link.State == wire.Down || link.RTT == 0 || link.RTT >= limit {
				continue
			}
		}
		if first == 0 && !measuring {
			first = pledge.SiteOf(id)
		}
		votes[cmp.Or(name, first)]++
	}
	delete(votes, 0)
	for name, count := range votes {
		if most := votes[w.site]; count > most || count == most && name < w.site {
			w.site = name
		}
	}
}

// siteOf returns the name that a member gives its site, or 0.
func siteOf(v *view.State, id wire.NodeID) pledge.Site {
	if m := entry(v, id).Manifest; m != nil {
		return m.Standing.Site
	}
	return 0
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
	p := place{id: id, site: siteOf(v, id), grade: w.cfg.Net.Path(id.FirstMachine()).Grade()}
	if m, ok := w.roster.ByID(id); ok {
		p.machine, _, _ = net.SplitHostPort(m.Addr())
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
// costs most, as does an unknown site. A second on one machine costs a little, and so does a line that is not good.
// A mirror needs five witnesses to take over. So one on the owner's machine costs a little too, and a second in home's site.
func overlap(chosen []place, p, home place) (cost int) {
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
		cost += bunched
	}
	if inSite >= 2 && !p.central || p.site == 0 {
		cost += bunched
	}
	for _, shared := range []bool{onMachine >= 1, p.machine == home.machine, inSite == 1 && p.site == home.site && !p.central} {
		if shared {
			cost++
		}
	}
	return cost + int(p.grade)
}

// spread chooses the witnesses that overlap least, and the earlier of equal candidates. It also returns their overlap.
func spread(candidates []place, home place) (ids []wire.NodeID, cost int) {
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
	own, home := w.state.Own.p, w.placeOf(v, w.cfg.Self)
	if w.cfg.Mirror == nil {
		home.site = 0 // near witnesses make writes quicker
	}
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
		_, present := spread(places[:len(kept)], home)
		doublings := w.respreads
		if cost >= present || unplaced {
			w.spreadAt = now.Mono
		} else if present-cost > bunched/2 {
			doublings = min(doublings, urgentRespreads)
		}
		if now.Mono < w.spreadAt+respreadAfter<<doublings {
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
