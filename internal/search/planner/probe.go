package planner

import (
	"math/bits"
	"slices"
	"time"

	"tidewater/internal/search/ask"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/wire"
)

const (
	// probePays is how many asks a probe must be expected to save to be worth sending. A probe costs about as much as
	// one ask, and delays the search by a round trip.
	probePays = 2.5
	// timesSave is the share of an ask that is saved by learning when, or where, an archive last had a word, less the
	// cost of its proofs. More would save a few asks, and take more CPU (journal/spans.md).
	timesSave = 0.2
	// probeFrom is the fewest targets, for each group that keeps a word's filters, at which probing is considered.
	probeFrom = 4
	// hedgeAfter is how long past its round trip a keeper may take before another is asked.
	hedgeAfter = 60 * time.Millisecond
	maxKeepers = 3 // asked for one inquiry
	// maxProbings bounds the rounds of probes. Each tries the keys most likely to be lacking.
	maxProbings = 2
	// near is a round trip so short that no nearer keeper is looked for. It is also the least gain for which one is
	// preferred.
	near = 5 * time.Millisecond
)

// inquiry is what one round wants proved by one group of keepers. It is sent as a probe to one keeper, and to another
// if that one is late or fails. It is resolved by the first valid reply, or when no keeper is left to wait for.
type inquiry struct {
	group    int
	claims   []manifest.Claim
	saves    float64 // how many asks it is expected to save
	payload  []byte
	keepers  []wire.NodeID // asked so far
	waiting  int           // of those, how many may still reply
	hedgeAt  time.Duration // when to ask one more
	resolved bool
}

// prober is the stage that asks keepers for proofs that targets lack the search's keys. It works in up to maxProbings
// rounds, each with at most one inquiry for a group, and ends within two fifths of the deadline. Its only effect is to
// add checked proofs to the targets' judgements, so a keeper that fails or lies can cost asks but cannot hide a match.
type prober struct {
	*job
	pruner  *manifest.Pruner
	groups  *groups
	layers  manifest.Layers
	targets []target
	odds    odds
	own     *manifest.Manifest // until it has been counted in odds

	inquiries []inquiry // of every round
	rounds    int
	open      int // inquiries that are not resolved
	ends      time.Duration

	sent int // probes, hedges included
}

func newProber(j *job, pruner *manifest.Pruner, g *groups, layers manifest.Layers) *prober {
	return &prober{job: j, pruner: pruner, groups: g, layers: layers, odds: make(odds, len(pruner.Lengths())), ends: j.start.Mono + j.Deadline*2/5}
}

// learn adds to the odds what this node's filters showed of one archive, eligible or not.
func (p *prober) learn(j manifest.Judgement, records int64) { p.odds.count(j.Evidence, records) }

// begin takes the plan that the eliminator wrote, and this node's own manifest, which may be nil.
func (p *prober) begin(plan *plan, own *manifest.Manifest) {
	if !plan.refused {
		p.targets, p.own = plan.targets, own
	}
}

func (p *prober) step(now time.Duration) (next time.Duration, done bool) {
	for {
		if next = p.hedge(now); p.open > 0 && now < p.ends {
			return next, false
		}
		if left := p.left(); p.open > 0 || p.rounds == maxProbings || !p.beginRound(now, left) {
			return now, true
		}
	}
}

// left returns how many targets are not ruled out.
func (p *prober) left() (n int) {
	for i := range p.targets {
		n += one(!p.targets[i].judgement.RuledOut())
	}
	return n
}

// mayBeSpared reports whether a proof could rule out a silent target. Such a target is likely to be missing if it is
// asked, so a probe for it is always worth sending.
func mayBeSpared(t target) bool { return t.vouched && t.judgement.Open != 0 && !t.judgement.RuledOut() }

// beginRound prepares an inquiry for each group in which a probe is likely to save more than it costs, and reports
// whether there is any.
func (p *prober) beginRound(now time.Duration, left int) bool {
	// With more targets than MaxFanout, any proof may bring the search within that limit, so every probe is worth
	// sending.
	fanoutLimited := p.MaxFanout >= 0 && left > p.MaxFanout
	if p.rounds++; !fanoutLimited && left < probeFrom*manifest.GroupsOfKey(len(p.groups.members)) && !slices.ContainsFunc(p.targets, mayBeSpared) {
		return false
	}
	round := slices.DeleteFunc(p.claims(), func(q inquiry) bool { return len(q.claims) == 0 || !fanoutLimited && q.saves < probePays })
	if len(round) == 0 {
		return false
	}
	for i := range round {
		q := &round[i]
		for _, claim := range q.claims {
			claim.Judgement.Open &^= 1 << claim.Key
		}
		q.payload = p.pruner.AppendRequest(nil, q.claims)
	}
	p.inquiries, p.open = append(p.inquiries, round...), len(round)
	return true
}

// claims returns, by group, the claims that are most likely to rule the targets out.
func (p *prober) claims() []inquiry {
	var byGroup []inquiry
	var order []int
	var last manifest.Evidence // most targets have the same
	var wanted manifest.KeySet
	for i := range p.targets {
		t := &p.targets[i]
		if t.judgement.Open == 0 || t.judgement.RuledOut() || t.id == p.self {
			continue
		}
		if byGroup == nil {
			if p.own != nil {
				p.odds.count(p.pruner.Weigh(p.own, p.layers), p.own.Records)
			}
			byGroup, order, p.own = make([]inquiry, len(p.groups.members)), p.odds.order(p.pruner.Lengths()), nil
		}
		if t.judgement.Evidence != last {
			last, wanted = t.judgement.Evidence, p.pruner.Wanted(t.judgement.Evidence, order)
		}
		lacking := p.odds.ofLacking(wanted, t.records)
		for key := range wanted.All() {
			saves := lacking
			if p.pruner.Timed(key) {
				saves = max(saves, timesSave)
			}
			if t.vouched {
				saves = probePays * float64(bits.OnesCount64(uint64(wanted)))
			}
			group := p.pruner.Keepers(t.manifest, key, len(byGroup))
			q := &byGroup[group]
			if q.claims == nil {
				room := min(len(p.targets), 8+len(p.targets)/manifest.GroupsOfKey(len(byGroup)))
				q.claims = make([]manifest.Claim, 0, room)
			}
			q.claims = append(q.claims, manifest.Claim{Manifest: t.manifest, Judgement: &t.judgement, Key: key})
			q.group, q.saves = group, q.saves+saves/float64(bits.OnesCount64(uint64(wanted)))
		}
	}
	return byGroup
}

// hedge puts each inquiry that is new or overdue to one more keeper, and returns when the next will be overdue.
func (p *prober) hedge(now time.Duration) (next time.Duration) {
	next = p.ends
	for i := range p.inquiries {
		q := &p.inquiries[i]
		if !q.resolved && q.hedgeAt <= now {
			p.askKeeper(now, i)
		}
		if !q.resolved {
			next = min(next, q.hedgeAt)
		}
	}
	return next
}

// askKeeper puts an inquiry to one more keeper, if any is left.
func (p *prober) askKeeper(now time.Duration, index int) {
	q := &p.inquiries[index]
	keeper, rtt, ok := p.chooseKeeper(now, q)
	// A probe, and an ask to somewhere as far, must both fit.
	if !ok || len(q.keepers) == maxKeepers || now+rtt >= p.ends {
		if q.hedgeAt = never; q.waiting == 0 {
			p.resolve(q)
		}
		return
	}
	if len(q.keepers) > 0 {
		p.stats.Hedges.Add(1)
	}
	q.keepers = append(q.keepers, keeper)
	q.waiting++
	q.hedgeAt = now + rtt + rtt/4 + hedgeAfter + 6*p.lag
	p.sent++
	p.net.send(now, keeper, index, false, ask.Request{Op: ask.OpProve, Payload: q.payload})
}

// chooseKeeper picks the nearest, least busy keeper not yet asked. It starts
// from a random one, so that planners spread over those that are as good.
func (p *prober) chooseKeeper(now time.Duration, q *inquiry) (best wire.NodeID, rtt time.Duration, ok bool) {
	members := p.groups.members[q.group]
	first, least := p.rand.IntN(max(len(members), 1)), never // removals can empty a group
	for i := range members {
		id := members[(first+i)%len(members)]
		r := p.net.route(id)
		if id == p.self || r.down() || slices.Contains(q.keepers, id) {
			continue
		}
		cost := r.RTT + r.loadAt(now)
		if r.State == wire.Cold || r.doubtful(now) {
			cost += time.Second
		}
		if cost+near < least {
			best, rtt, ok, least = id, r.RTT, true, cost
		}
		if least <= near {
			break
		}
	}
	return best, rtt, ok
}

func (p *prober) resolve(q *inquiry) {
	q.resolved = true
	p.open--
}

func (p *prober) onReply(index int, reply *ask.Reply) error {
	q := &p.inquiries[index]
	if q.resolved {
		return nil
	}
	err := p.pruner.Check(q.claims, reply.Payload)
	if err == nil {
		p.resolve(q)
	}
	return err
}

func (p *prober) onFailure(index int, _ coverage.Reason) {
	q := &p.inquiries[index]
	q.waiting, q.hedgeAt = q.waiting-1, 0
}
