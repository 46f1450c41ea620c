package planner

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"tidewater/internal/search/planner/pacing"
	"tidewater/internal/summary/manifest"
)

// This file decides which proofs to get. A stage names its targets by consider or insist, and then calls buy. That sends
// the inquiries which cost less than the asks that they are expected to spare.

// atAnyCost is more asks than any inquiry costs.
const atAnyCost = 1e6

// market is the part of a prober that collects claims, and prices them.
type market struct {
	odds    pacing.Odds
	periods manifest.KeySet    // as in the pruner. They only tighten bounds, so no estimate counts them as words
	own     *manifest.Manifest // until it has been counted in odds
	order   []int              // of the keys, the commonest first; nil until one is claimed
	// wanted is the keys to claim for the evidence that was seen last. Most targets have the same.
	evidence manifest.Evidence
	wanted   manifest.KeySet

	hints bool // near keepers are first asked for those

	lots  []lot
	spare []*inquiry // for reuse
}

// lot is an inquiry that may be sent, and how many asks it is expected to spare.
type lot struct {
	*inquiry
	spares float64
}

// begin prepares a prober for a search. It keeps the memory of the last.
func (p *prober) begin(j *job, pruner *manifest.Pruner, g *groups, layers manifest.Layers) {
	p.job, p.pruner, p.groups, p.layers = j, pruner, g, layers
	p.odds, p.periods = make(pacing.Odds, len(pruner.Lengths())), pruner.Periods()
}

// keys returns how many the search has, but for periods.
func (m *market) keys() int { return len(m.odds) - bits.OnesCount64(uint64(m.periods)) }

// end forgets a search.
func (p *prober) end() {
	for _, q := range p.inquiries {
		p.recycle(q)
	}
	*p = prober{inquiries: p.inquiries[:0], market: market{lots: p.lots, spare: p.spare}}
}

// learn adds to the odds what this node's filters showed of one archive, eligible or not.
func (p *prober) learn(e manifest.Evidence, records int64) { p.odds.Count(e, records) }

// consider adds to the lots the claims that are most likely to spare a target an ask. Each of its tries is of keys that
// could do so by themselves. need is the chance that it is otherwise asked.
func (p *prober) consider(t *target, tries int, need float64) {
	p.considerBut(t, t.claimed|t.hinted, p.hinting(), tries, need)
}

func (p *prober) considerBut(t *target, claimed manifest.KeySet, h manifest.Hinting, tries int, need float64) {
	e := t.judgement.Evidence
	if t.id == p.self || t.judgement.RuledOut() {
		return
	}
	need *= pacing.AskWeight(t.records)
	for ; tries > 0 && e.Open&^claimed != 0; tries-- {
		e.Open &^= claimed
		wanted := p.keysFor(e)
		keys := bits.OnesCount64(uint64(wanted))
		if keys == 0 {
			return
		}
		lacking, chance := p.odds.OfLacking(wanted, t.records), 0.0
		for key := range wanted.All() {
			if chance = lacking; p.pruner.Timed(key) {
				chance = max(chance, tuned.SpareChance[min(bits.OnesCount64(uint64(claimed))/keys, len(tuned.SpareChance)-1)])
			}
			p.claim(t, key, h, need*chance/float64(keys))
		}
		claimed, need = claimed|wanted, need*(1-min(chance, tuned.SpareChance[0]))
	}
}

// claim adds one to the lots, which is expected to spare so many asks. All claims of one buy must have the same hinting.
func (p *prober) claim(t *target, key int, h manifest.Hinting, spares float64) {
	l := p.lotOf(key, p.pruner.Keepers(t.manifest, key, len(p.groups.ByGroup)))
	l.hinting, l.targets, l.spares = h, append(l.targets, t), l.spares+spares
}

// insist is consider for a target that is unlikely to answer, whose proofs are therefore worth any cost. It has an effect only once.
func (p *prober) insist(t *target) {
	if !t.insisted {
		if t.insisted = true; t.inquiries == 0 {
			t.claimed = 0 // another keeper may have what the last one lacked
		}
		p.considerBut(t, t.claimed, manifest.NoHints, tuned.MostKeys, atAnyCost)
	}
}

// keysFor returns the open keys that are most likely to spare a target.
func (p *prober) keysFor(e manifest.Evidence) manifest.KeySet {
	if p.order == nil {
		if p.own != nil {
			p.odds.Count(p.pruner.Weigh(p.own, p.layers), p.own.Records)
		}
		p.order = p.odds.Order(p.pruner.Lengths())
	}
	if e != p.evidence {
		p.evidence, p.wanted = e, p.pruner.Wanted(e, p.order)
	}
	return p.wanted
}

func (m *market) lotOf(key, group int) *lot {
	at, found := slices.BinarySearchFunc(m.lots, key<<16|group, func(l lot, name int) int { return (l.key<<16 | l.group) - name })
	if !found {
		m.lots = slices.Insert(m.lots, at, lot{inquiry: m.newInquiry(key, group)})
	}
	return &m.lots[at]
}

func (m *market) newInquiry(key, group int) (q *inquiry) {
	if last := len(m.spare) - 1; last >= 0 {
		q, m.spare = m.spare[last], m.spare[:last]
	} else {
		q = new(inquiry)
	}
	q.key, q.group = key, group
	return q
}

func (m *market) recycle(q *inquiry) {
	clear(q.targets)
	clear(q.claims)
	*q = inquiry{targets: q.targets[:0], claims: q.claims[:0], payload: q.payload[:0], keepers: q.keepers[:0]}
	m.spare = append(m.spare, q)
}

// partOf returns an inquiry like another, with no targets.
func (m *market) partOf(q *inquiry) *inquiry {
	part := m.newInquiry(q.key, q.group)
	part.floor, part.worth, part.hinting = q.floor, q.worth, q.hinting
	return part
}

// buy sends the lots that are worth their cost, and discards the others. It reports whether it sent any. Unless floor
// is noFloor, keepers may leave out the proofs that do not bring a bound under it. No keeper is asked whose round trip is over trip.
func (p *prober) buy(now time.Duration, floor int64, trip time.Duration) bool {
	if floor == noFloor && !p.Page.Count { // a count has use only for the proofs that rule out
		floor = manifest.NoFloor
	}
	before, claims := len(p.inquiries), 0
	for _, l := range p.lots {
		l.floor, l.worth = floor, l.spares/float64(len(l.targets))
		p.offer(now, l.inquiry, trip)
	}
	p.lots = p.lots[:0]
	for _, q := range p.inquiries[before:] {
		claims += len(q.claims)
	}
	for _, q := range p.inquiries[before:] { // their proofs share this machine's downlink
		q.hedgeAt += p.prices.TimeToReceive(claims)
	}
	return claims > 0
}

// offer sends an inquiry if it costs less than the asks that it spares.
func (p *prober) offer(now time.Duration, q *inquiry, trip time.Duration) {
	k, found := p.chooseKeeper(now, q, len(q.targets))
	if !found || k.path.RTT > trip || !p.prices.ProofsPay(k.path, len(q.targets), q.worth) {
		p.recycle(q)
		return
	}
	if k.path.RTT > tuned.CheapTrip { // there may be no time for a second round
		q.hinting = manifest.NoHints
	}
	slices.SortFunc(q.targets, func(a, b *target) int { return cmp.Compare(a.id, b.id) })
	p.share(now, q, k)
}

// share sends an inquiry to a keeper, or parts of it to several if its proofs then come sooner.
func (p *prober) share(now time.Duration, q *inquiry, k keeperChoice) {
	for shares := min(1+int(p.prices.TimeToProve(k.path, len(q.targets))/tuned.ShareTime), tuned.MostShares, len(q.targets)); shares > 1; shares-- {
		part, kept := p.partOf(q), len(q.targets)-len(q.targets)/shares
		part.keepers = append(part.keepers, k.id) // so that another is chosen
		other, found := p.chooseKeeper(now, part, len(q.targets)-kept)
		if !found || other.takes+near >= k.takes {
			p.recycle(part)
			break
		}
		part.keepers, part.targets = part.keepers[:0], append(part.targets, q.targets[kept:]...)
		q.targets = slices.Delete(q.targets, kept, len(q.targets))
		k.takes -= p.prices.TimeToProve(k.path, len(part.targets))
		p.inquire(now, part, other)
	}
	p.inquire(now, q, k)
}

// wantsSecondKey reports whether the round in the lots should be of two keys at once: the keepers are too far for
// another to follow it, and the proofs do not fill this machine's downlink.
func (p *prober) wantsSecondKey(now time.Duration) bool {
	claims := 0
	for _, l := range p.lots {
		claims += len(l.targets)
	}
	if claims == 0 || p.keys() < 2 || p.prices.TimeToReceive(claims) > tuned.ShareTime {
		return false
	}
	return p.isFar(now, p.lots[0])
}

// isFar reports whether the keeper that a lot would go to is.
func (p *prober) isFar(now time.Duration, l lot) bool {
	k, _ := p.chooseKeeper(now, l.inquiry, 0)
	return k.path.RTT > tuned.CheapTrip
}

// discard empties the lots.
func (m *market) discard() {
	for _, l := range m.lots {
		m.recycle(l.inquiry)
	}
	m.lots = m.lots[:0]
}
