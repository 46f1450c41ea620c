package planner

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/search/coverage"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/ask"
)

const (
	// hedgeAfter is how long past its expected reply a keeper may take before another is asked.
	hedgeAfter = 50 * time.Millisecond
	maxKeepers = 3 // asked for one inquiry
	// A distant keeper that has not answered is avoided only for doubtMemory. The fault was likelier on the way, and the next is far.
	doubtMemory = 3 * time.Second
	// near is a time so short that no quicker keeper is looked for. It is also the least gain for which one is preferred.
	near = 5 * time.Millisecond
)

// inquiry is the claims about one key that one keeper is to prove. It is sent as a probe, and to another keeper of the
// group if the first is late or fails. It is resolved by the first valid reply, or when no keeper is left to wait for.
type inquiry struct {
	key, group int
	targets    []*target // in order of id
	claims     []manifest.Claim
	floor      int64   // only proofs that bring a bound under it are wanted, unless it is manifest.NoFloor
	worth      float64 // the asks that a claim is expected to spare
	hinting    manifest.Hinting
	tests      bool // its proofs are to bear hints out
	payload    []byte

	keepers  []wire.NodeID // asked so far
	waiting  int           // of those, how many may still reply
	transfer time.Duration // the time that its proofs take on the lines from the last of them
	hedgeAt  time.Duration // when to ask one more, or to give up
	resolved bool
}

// prober gets proofs from keepers, beside whichever stage is running. Stages say which targets they want proved
// (buy.go). The prober's only effect is to add checked proofs to the targets' judgements, so a keeper that fails or
// lies can cost asks but cannot hide a match.
type prober struct {
	*job
	pruner *manifest.Pruner
	groups *groups
	layers manifest.Layers
	market

	inquiries []*inquiry
	open      int // inquiries that are not resolved
	// resolved counts the others. A stage that sees it change looks at its targets again.
	resolved int
	hinted   int // those of them that have changed a forecast
	sent     int // probes, hedges included
}

// inquire sends an inquiry to its first keeper.
func (p *prober) inquire(now time.Duration, q *inquiry, k keeperChoice) {
	p.inquiries, p.open = append(p.inquiries, q), p.open+1
	for _, t := range q.targets {
		q.claims = append(q.claims, manifest.Claim{Manifest: t.manifest, Judgement: &t.judgement, Key: q.key})
	}
	q.payload = p.pruner.AppendHinting(q.payload, q.claims, q.floor, q.hinting)
	p.probe(now, len(p.inquiries)-1, k)
	for _, t := range q.targets {
		if t.inquiries++; q.hinting == manifest.NoHints {
			t.claimed, t.tests = t.claimed|1<<q.key, t.tests+int16(one(q.tests))
		} else {
			t.hinted |= 1 << q.key
		}
	}
}

func (p *prober) probe(now time.Duration, index int, k keeperChoice) {
	q := p.inquiries[index]
	q.keepers, q.waiting, q.transfer = append(q.keepers, k.id), q.waiting+1, p.prices.TimeToProve(k.path, len(q.targets))
	q.hedgeAt = now + k.path.RTT + k.path.RTT/4 + 2*q.transfer + hedgeAfter + 6*p.lag + time.Duration(len(q.targets))*tuned.ClaimWait
	p.sent++
	p.net.send(now, k.id, index, false, ask.Request{Op: ask.OpProve, Payload: q.payload})
}

// hedge puts each inquiry that is overdue to one more keeper, or gives it up.
func (p *prober) hedge(now time.Duration) {
	for i, q := range p.inquiries {
		if q.resolved || now < q.hedgeAt {
			continue
		}
		switch k, found := p.chooseKeeper(now, q, len(q.targets)); {
		case found && len(q.keepers) < maxKeepers:
			p.stats.Hedges.Add(1)
			p.probe(now, i, k)
		case q.waiting > 0 && now < p.screeningEnds():
			q.hedgeAt = p.screeningEnds()
		case q.waiting > 0 && now < p.deadline && (q.tests || q.hinting != manifest.NoHints) && p.strains(now, len(q.targets)):
			q.hedgeAt = p.deadline
		default:
			p.resolve(q)
		}
	}
}

// strains reports whether so many targets must go on waiting for their proofs, however late those are. While members are behind,
// as many asks at the last moment would not all be answered, and would put them further behind.
func (p *prober) strains(now time.Duration, targets int) bool {
	return p.hints && targets > tuned.FewUnready && p.ticket.control.OthersAreBehind(now)
}

// nextHedge returns when an inquiry will next be overdue.
func (p *prober) nextHedge() time.Duration {
	next := never
	for _, q := range p.inquiries {
		if !q.resolved {
			next = min(next, q.hedgeAt)
		}
	}
	return next
}

// keeperChoice is a keeper, and how long its proofs are expected to take.
type keeperChoice struct {
	id    wire.NodeID
	path  wire.Path
	takes time.Duration
}

// chooseKeeper picks the keeper, not yet asked, that should prove some claims of an inquiry soonest. It starts from a
// random one, so that planners spread over those that are as good.
func (p *prober) chooseKeeper(now time.Duration, q *inquiry, claims int) (best keeperChoice, found bool) {
	members := p.groups.ByGroup[q.group]
	first := p.rand.IntN(max(len(members), 1)) // removals can empty a group
	best.takes = never
	for i := 0; i < len(members) && best.takes > near; i++ {
		keeper := members[(first+i)%len(members)]
		id := keeper.ID
		if id == p.self || slices.Contains(q.keepers, id) {
			continue
		}
		r := p.net.routeTo(leaderOf(id))
		if r.RTT > tuned.CheapTrip && now-r.askedAt > doubtMemory {
			r.owedSince, r.stalled = 0, false
		}
		if r.down() || now+r.RTT >= p.deadline {
			continue
		}
		transfer := p.prices.TimeToProve(r.Path, claims)
		takes := r.delay(now) + transfer + p.backlog(id)
		if r.Relayed { // the relay's lines carry it too
			takes += transfer + tuned.WaveWait
		}
		if keeper.Learns || r.State == wire.Cold || r.doubtful(now) || !r.Offers.Has(wire.OffersTiers) {
			takes += time.Second
		}
		if takes+near < best.takes {
			best, found = keeperChoice{id, r.Path, takes}, true
		}
	}
	if !found && p.pruner.Missed(q.key) && !slices.Contains(q.keepers, p.self) {
		return keeperChoice{p.self, p.net.routeTo(leaderOf(p.self)).Path, near}, true
	}
	return best, found
}

// backlog returns the time that the proofs take which a keeper owes this search.
func (p *prober) backlog(keeper wire.NodeID) (sum time.Duration) {
	for _, q := range p.inquiries {
		if !q.resolved && q.keepers[len(q.keepers)-1] == keeper {
			sum += q.transfer
		}
	}
	return sum
}

func (p *prober) resolve(q *inquiry) {
	q.resolved, p.open, p.resolved = true, p.open-1, p.resolved+1
	for _, t := range q.targets {
		if t.inquiries, t.tests = t.inquiries-1, t.tests-int16(one(q.tests)); q.tests && t.tests == 0 {
			t.hints = nil
		}
	}
}

// stop gives up all inquiries.
func (p *prober) stop() {
	for _, q := range p.inquiries {
		if !q.resolved {
			p.resolve(q)
		}
	}
}

func (p *prober) wants(index int) bool { return !p.inquiries[index].resolved }

func (p *prober) onReply(index int, reply *ask.Reply) error {
	defer p.Memory.Give(len(reply.Payload))
	q := p.inquiries[index]
	if q.resolved {
		return nil
	}
	err := p.pruner.Check(q.claims, reply.Payload)
	if err == nil {
		p.resolve(q)
		p.takeHints(q)
		p.passOn(q)
	}
	return err
}

// passOn puts the claims whose layers a keeper did not hold to another, if that pays.
func (p *prober) passOn(q *inquiry) {
	rest, now := p.partOf(q), p.clock().Mono
	for i, t := range q.targets {
		if q.claims[i].Outcome == manifest.NotHeld && !t.answered && !t.ruledOut() {
			rest.targets = append(rest.targets, t)
		}
	}
	if rest.keepers = append(rest.keepers, q.keepers...); len(rest.targets) == 0 || len(rest.keepers) == maxKeepers {
		p.recycle(rest)
		return
	}
	p.offer(now, rest, never)
}

func (p *prober) onFailure(index int, _ coverage.Reason) {
	q := p.inquiries[index]
	q.waiting, q.hedgeAt = q.waiting-1, 0
}
