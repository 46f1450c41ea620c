package planner

import (
	"slices"
	"time"

	"tidewater/internal/ask"
	"tidewater/internal/manifest"
	"tidewater/internal/query"
	"tidewater/internal/roster"
	"tidewater/internal/wire"
)

const (
	// probePays is how many asks a probe must be expected to save. It costs about
	// one, and a round trip.
	probePays = 2.5
	// hedgeAfter is how long past its round trip a keeper may take before another is asked.
	hedgeAfter = 60 * time.Millisecond
	maxKeepers = 3
	// near is a round trip so short that looking for a nearer keeper cannot pay.
	near = 5 * time.Millisecond
)

// groups is a roster's members by keeper group.
type groups struct {
	roster  *roster.Roster
	ids     []wire.NodeID   // every member
	of      []int32         // by ID
	members [][]wire.NodeID // by group
}

func (p *Planner) groupsOf(r *roster.Roster) *groups {
	if g := p.groups.Load(); g != nil && g.roster == r {
		return g
	}
	g := &groups{roster: r, of: make([]int32, r.Slots()), members: make([][]wire.NodeID, manifest.Groups(r))}
	for _, m := range r.Members {
		n := manifest.Group(m.ID, r)
		g.ids, g.of[m.ID], g.members[n] = append(g.ids, m.ID), int32(n), append(g.members[n], m.ID)
	}
	p.groups.Store(g)
	return g
}

// inquiry is the question to one group's keepers.
type inquiry struct {
	targets   []int // indexes in Search.targets
	manifests []*manifest.Manifest
	payload   []byte
	keepers   []wire.NodeID // asked so far
	waiting   int           // of those, how many may still reply
	hedgeAt   time.Duration
	settled   bool
}

// probes is the state of the probing phase.
type probes struct {
	groups *groups
	// Of this node's own group, whose filters it has, sampled members came down
	// to their words and lacking were ruled out by them. That predicts the others.
	sampled, lacking int

	inquiries []inquiry // by group
	open      int
	sent      int
	ends      time.Duration
	// cutShort: probes that would have paid were not allowed, or did not come back in time.
	cutShort bool
}

func (p *probes) sample(id, self wire.NodeID, j manifest.Judgement) {
	if int(self) >= len(p.groups.of) || p.groups.of[id] != p.groups.of[self] {
		return
	}
	if j.Verdict == query.Never && (j.Cause == manifest.Words || j.Cause == manifest.Tags) {
		p.sampled++
		p.lacking++
	} else if j.Verdict != query.Never && j.WordsKnown {
		p.sampled++
	}
}

// beginProbing asks a keeper of each group in which that is likely to pay.
func (s *Search) beginProbing(now time.Duration) {
	p := &s.probes
	p.ends = now + s.req.Deadline*2/5
	// Every member that a proof removes may be the one that lets the search fit its limit.
	cramped := s.req.MaxFanout >= 0 && len(s.targets) > s.req.MaxFanout
	share := float64(p.lacking+1) / float64(p.sampled+2)
	if !cramped && share*float64(len(s.targets)) < 4*probePays {
		return
	}
	p.inquiries = make([]inquiry, len(p.groups.members))
	for i := range s.targets {
		if t := &s.targets[i]; t.provable {
			q := &p.inquiries[p.groups.of[t.id]]
			q.targets, q.manifests = append(q.targets, i), append(q.manifests, t.manifest)
		}
	}
	for g := range p.inquiries {
		q := &p.inquiries[g]
		if q.settled = len(q.targets) == 0 || !cramped && share*float64(len(q.targets)) < probePays; !q.settled {
			p.open++
		}
	}
	if p.open == 0 {
		return
	}
	if s.afford(now, s.lag, p.open, p.open) == 0 {
		p.open, p.cutShort = 0, true
		return
	}
	for g := range p.inquiries {
		if q := &p.inquiries[g]; !q.settled {
			q.payload = s.probe.AppendRequest(nil, q.manifests)
			s.askKeeper(now, g)
		}
	}
}

// askKeeper puts a group's question to one more keeper, if any is left.
func (s *Search) askKeeper(now time.Duration, group int) {
	q := &s.probes.inquiries[group]
	keeper, rtt, ok := s.chooseKeeper(now, group)
	// A probe, and an ask to somewhere as far, must both fit.
	if !ok || len(q.keepers) == maxKeepers || now+rtt >= s.probes.ends {
		if q.hedgeAt = never; q.waiting == 0 {
			s.settle(q)
		}
		return
	}
	if len(q.keepers) > 0 {
		s.planner.Stats.Hedges.Add(1)
	}
	q.keepers = append(q.keepers, keeper)
	q.waiting++
	q.hedgeAt = now + rtt + rtt/4 + hedgeAfter + 6*s.lag
	s.probes.sent++
	s.send(now, keeper, group, false, ask.Request{Op: ask.OpProve, Payload: q.payload})
}

// chooseKeeper picks the nearest, least busy keeper not yet asked. It starts
// from a random one, so that planners spread over those that are as good.
func (s *Search) chooseKeeper(now time.Duration, group int) (best wire.NodeID, rtt time.Duration, ok bool) {
	members := s.probes.groups.members[group]
	first, least := s.rand.IntN(len(members)), never
	for i := range members {
		id := members[(first+i)%len(members)]
		link, peer := s.planner.cfg.Net.Link(id), s.planner.peers.get(id)
		if id == s.planner.cfg.Self || link.State == wire.Down || peer.stalled || slices.Contains(s.probes.inquiries[group].keepers, id) {
			continue
		}
		cost := link.RTT + peer.loadAt(now)
		if link.State == wire.Cold {
			cost += time.Second
		}
		if cost+near < least {
			best, rtt, ok, least = id, link.RTT, true, cost
		}
		if least <= near {
			break
		}
	}
	return best, rtt, ok
}

func (s *Search) settle(q *inquiry) {
	if !q.settled {
		q.settled = true
		s.probes.open--
	}
}

func (s *Search) onProofs(group int, payload []byte) error {
	q := &s.probes.inquiries[group]
	if s.phase != probing || q.settled {
		return nil
	}
	if err := s.probe.Check(q.manifests, payload, func(i int) { s.targets[q.targets[i]].proven = true }); err != nil {
		return err
	}
	s.settle(q)
	return nil
}

func (s *Search) probeFailed(now time.Duration, group int) {
	q := &s.probes.inquiries[group]
	if q.waiting--; s.phase == probing && !q.settled {
		s.askKeeper(now, group)
	}
}

func (s *Search) stepProbing(now time.Duration) (next time.Duration) {
	p := &s.probes
	if p.open > 0 && now < p.ends {
		next = p.ends
		for g := range p.inquiries {
			q := &p.inquiries[g]
			if !q.settled && now >= q.hedgeAt {
				s.askKeeper(now, g)
			}
			if !q.settled {
				next = min(next, q.hedgeAt)
			}
		}
		if p.open > 0 {
			return next
		}
	}
	p.cutShort = p.cutShort || p.open > len(p.inquiries)/4
	s.dropProven()
	s.choose(now)
	s.beginWeighing(now)
	return now
}

// dropProven removes the targets that keepers ruled out.
func (s *Search) dropProven() {
	s.targets = slices.DeleteFunc(s.targets, func(t target) bool {
		if t.proven {
			s.report.ruledOut(t.id, manifest.Words)
		}
		return t.proven
	})
}
