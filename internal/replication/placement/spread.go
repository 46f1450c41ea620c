package placement

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
	"tidewater/internal/summary/view"
)

// Quorums can still be reached with two of a node's witnesses off. So no machine and no site should have more than two
// of them: otherwise its loss leaves the node unable to write, or makes every search need the node while it is silent.
// The same goes for a region, and for the members that may be switched off each night.
// A site or a region with most of the members is exempt, since no search is complete without it anyway.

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
	// A member stays on once its process has run for steadyAfter. A third witness that has not costs unsteady. That is less than
	// bunched, since one restart of a server makes it look like an office.
	steadyAfter, unsteady = 24 * time.Hour, 4
)

// Owner is the node whose witnesses are placed.
type Owner struct {
	Self     wire.NodeID
	Net      wire.Net
	Mirrored bool
	Region   pledge.Region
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
	central bool          // that site has most of the members
	region  pledge.Region // zero if it names none, or that has most of the members
	recent  bool          // it has started within steadyAfter
	grade   wire.Grade    // of its line
}

func (pl *Placer) placeOf(now clock.Instant, v *view.State, r *roster.Roster, id wire.NodeID) place {
	p := place{id: id, machine: machineOf(r, id), recent: true, grade: pl.Net.Path(id.FirstMachine()).Grade()}
	p.site, p.region = siteOf(v, id)
	if m := v.Entry(id).Manifest; m != nil { // an incarnation is the tick of its start
		p.recent = m.Version.Incarnation() > register.TickAt(now.Wall-steadyAfter.Microseconds())
	}
	return p
}

// overlap returns the cost of adding p to the witnesses chosen so far. A third witness on one machine or in one site
// costs most, as does an unknown site. A second on one machine costs a little, and so does a line that is not good.
// A mirror needs five witnesses to take over. So one on the owner's machine costs a little too, and a second in home's site.
// In a region a third costs most, and a second a little, as does one in home's.
func overlap(chosen []place, p, home place) (cost int) {
	var onMachine, inSite, inRegion, recent int
	for _, other := range chosen {
		if p.region != 0 && other.region == p.region {
			inRegion++
		}
		if p.recent && other.recent {
			recent++
		}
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
	if inRegion >= 2 {
		cost += bunched
	}
	if recent >= 2 {
		cost += unsteady
	}
	for _, shared := range []bool{
		onMachine >= 1, p.machine == home.machine, inSite == 1 && p.site == home.site && !p.central,
		inRegion >= 1, p.region != 0 && p.region == home.region,
	} {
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
	places, home := pl.placesOf(now, v, r, slices.Concat(kept, pl.Candidates(now, v, r, salt, kept)))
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

// Candidates returns the fresh members within reach that Choose considers beside those kept, in its order.
func (pl *Placer) Candidates(now clock.Instant, v *view.State, r *roster.Roster, salt uint64, kept []wire.NodeID) []wire.NodeID {
	return ranked(r, pl.Self, salt, shortlist, func(id wire.NodeID) bool {
		return v.Entry(id).Fresh(now) && !slices.Contains(kept, id) && pl.Net.Path(id.FirstMachine()).State != wire.Down
	})
}

// Fill adds other voters to some witnesses until there are so many, or none is left. It takes silent ones too, and last those out of reach.
func (pl *Placer) Fill(r *roster.Roster, salt uint64, ids []wire.NodeID, size int) []wire.NodeID {
	for _, down := range []bool{false, true} {
		if len(ids) < size {
			ids = append(ids, ranked(r, pl.Self, salt, size-len(ids), func(id wire.NodeID) bool {
				return !slices.Contains(ids, id) && (down || pl.Net.Path(id.FirstMachine()).State != wire.Down)
			})...)
		}
	}
	return ids
}

// Among returns the best witnesses among some members, and the earlier of equal ones.
func (pl *Placer) Among(now clock.Instant, v *view.State, r *roster.Roster, ids []wire.NodeID) []wire.NodeID {
	best, _ := spread(pl.placesOf(now, v, r, ids))
	return best
}

// placesOf returns the places of some members, and the node's own.
func (pl *Placer) placesOf(now clock.Instant, v *view.State, r *roster.Roster, ids []wire.NodeID) (places []place, home place) {
	if home = pl.placeOf(now, v, r, pl.Self); !pl.Mirrored {
		home.site = 0 // near witnesses make writes quicker
	}
	centralSite, centralRegion := centre(v)
	for _, id := range ids {
		p := pl.placeOf(now, v, r, id)
		if p.central = p.site == centralSite; p.region == centralRegion {
			p.region = 0
		}
		places = append(places, p)
	}
	return places, home
}
