package placement

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/view"
)

// Quorums can still be reached with two of a node's witnesses off. So no machine and no site should have more than two
// of them: otherwise its loss leaves the node unable to write, or makes every search need the node while it is silent.
// A site with most of the members is exempt, since no search is complete without it anyway.

const (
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

// Owner is the node whose witnesses are placed.
type Owner struct {
	Self     wire.NodeID
	Net      wire.Net
	Mirrored bool
}

// Placer is what a node remembers in order to place its witnesses. It is not safe for concurrent use.
type Placer struct {
	Owner
	site      pledge.Site
	spreadAt  time.Duration // when the witnesses were last found to be spread as well as they could be
	respreads int           // changes made for a better spread, up to mostRespreads
}

// New returns the Placer of a node that has just started.
func New(now clock.Instant, o Owner) *Placer { return &Placer{Owner: o, spreadAt: now.Mono} }

// place is where a member runs.
type place struct {
	id      wire.NodeID
	machine string
	site    pledge.Site
	central bool       // that site has most of the members
	grade   wire.Grade // of its line
}

func (pl *Placer) placeOf(v *view.State, r *roster.Roster, id wire.NodeID) place {
	return place{id: id, machine: machineOf(r, id), site: siteOf(v, id), grade: pl.Net.Path(id.FirstMachine()).Grade()}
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

// Choose returns the best witnesses, or false if the present ones are to stay for now. Kept holds those that have not been silent or
// out of reach for too long. Fresh members within reach fill the other places, and replace kept ones where that spreads them better.
// Salt is the number of the roster from which the first were drawn.
func (pl *Placer) Choose(now clock.Instant, v *view.State, r *roster.Roster, salt uint64, kept []wire.NodeID) (_ []wire.NodeID, due bool) {
	home := pl.placeOf(v, r, pl.Self)
	if !pl.Mirrored {
		home.site = 0 // near witnesses make writes quicker
	}
	others := ranked(r, pl.Self, salt, shortlist, func(id wire.NodeID) bool {
		return v.Entry(id).Fresh(now) && !slices.Contains(kept, id) && pl.Net.Path(id.FirstMachine()).State != wire.Down
	})
	var places []place
	central := centre(v)
	for _, id := range slices.Concat(kept, others) {
		p := pl.placeOf(v, r, id)
		p.central = p.site == central
		places = append(places, p)
	}
	next, cost := spread(places, home)
	if len(kept) == pledge.MaxWitnesses {
		unplaced := slices.ContainsFunc(places[:len(kept)], func(p place) bool { return p.site == 0 })
		_, present := spread(places[:len(kept)], home)
		doublings := pl.respreads
		if cost >= present || unplaced {
			pl.spreadAt = now.Mono
		} else if present-cost > bunched/2 {
			doublings = min(doublings, urgentRespreads)
		}
		if now.Mono < pl.spreadAt+respreadAfter<<doublings {
			return nil, false
		}
		pl.spreadAt, pl.respreads = now.Mono, min(pl.respreads+1, mostRespreads)
	}
	return next, true
}
