package gossip

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
)

const (
	pullOrigins = 64        // the most origins asked of one neighbour at a time
	answerBytes = 512 << 10 // once an answer is this large, its other versions are sent as notices
	maxHave     = 1 << 10   // the most bytes in a pull's list of the parts held of one manifest
	// A pull is given up after pullTimeout, plus a few round trips, plus originTimeout for each origin requested. The
	// last term keeps a busy node from pulling everything a second time while the first answer is on its way.
	pullTimeout   = 500 * time.Millisecond
	originTimeout = 50 * time.Millisecond
)

// want is the news of one origin that neighbours claim to hold and we do not. claim sets it, pull asks for it once it
// is due, and progressed clears it when the origin reaches the highest claim. Claims are not verified, so they decide
// only whom to ask and when.
type want struct {
	next, highest position      // the claim that due is for, and the highest made
	due           time.Duration // when to stop waiting for the parent to push
	wanted, asked bool          // a claim is outstanding; a pull for it is unanswered
}

// patience returns the time until which to wait for the parent to push what l claims to hold. The parent's path has the
// fewest hops, but each hop waits for its node's round, so a notice can come sooner by another path.
func (g *Gossip) patience(o *origin, l *link, p position, pressing bool) time.Duration {
	now := g.now.Mono
	switch {
	case o.parent == nil || o.parent == l || o.parent.late(now):
		return now
	case p.version == o.chain.Version && !p.addendum():
		return g.onRound(now+3*slowRound+o.parent.lag, slowRound)
	case p.addendum(): // its origin is silent and may be the parent, and the lease is running out
		return g.onRound(now+min(o.parent.lag/2, middleRound), fastRound)
	case pressing:
		return g.onRound(now+o.parent.lag/2, fastRound)
	}
	return g.onRound(now+2*middleRound+o.parent.lag, fastRound)
}

// claim records that l holds p, which is to be pulled at due unless it comes first.
func (g *Gossip) claim(l *link, id wire.NodeID, p position, due time.Duration) {
	w := &g.origins[id].want
	l.claims.add(id)
	if !w.wanted {
		*w = want{next: p, highest: p, due: due, wanted: true, asked: w.asked}
	}
	if due < w.due {
		w.next, w.due = p, due
	}
	if w.highest.before(p) {
		w.highest = p
	}
	g.nextPull = min(g.nextPull, w.due)
}

// progressed clears the claims that an origin's new position has reached, and schedules a pull if a higher one is left.
func (g *Gossip) progressed(id wire.NodeID) {
	o := &g.origins[id]
	switch {
	case !o.wanted || o.position().before(o.next):
	case o.position().before(o.highest):
		o.next, o.due = o.highest, g.patience(o, nil, o.highest, false)
		g.nextPull = min(g.nextPull, o.due)
	default:
		g.forgetClaims(id)
	}
}

func (g *Gossip) forgetClaims(id wire.NodeID) {
	g.origins[id].wanted = false
	for _, l := range g.links {
		l.claims.remove(id)
	}
}

// lapsing reports whether an origin's beat is over half a lease old but has not expired. Every neighbour that claims
// news of it is then asked at once, because a few lost pulls in a row would outlast the lease.
func (o *origin) lapsing(now time.Duration) bool {
	age := now - o.vouched
	return o.manifest != nil && manifest.Lease/2 < age && age < manifest.Lease
}

// request is one origin in a pull that has not been answered.
type request struct {
	origin wire.NodeID
	pull   uint64
	until  time.Duration
}

// pullOverdue ends the requests that have timed out, and pulls what has not come in time, each origin from one
// neighbour unless it is lapsing. Neighbours that answered their last pull are tried first, starting with a random one,
// so that no single neighbour is always asked first.
func (g *Gossip) pullOverdue() {
	for _, l := range g.links {
		expired := g.endRequests(l, func(q request) bool { return q.until <= g.now.Mono })
		l.failed = l.failed || expired
	}
	g.nextPull = never
	first := g.cfg.Rand.IntN(maxLinks)
	for _, failed := range [...]bool{false, true} {
		for i := range g.links {
			l := g.links[(first+i)%len(g.links)]
			if l.failed == failed && len(l.requests) <= pullOrigins/2 && !l.late(g.now.Mono) {
				g.pull(l)
			}
		}
	}
	for _, l := range g.links {
		for _, q := range l.requests {
			g.nextPull = min(g.nextPull, q.until)
		}
	}
}

// pull asks l for whatever it claims that is overdue. A claim is used up by asking.
//
//	a header with its number | for each origin, in order: origin | version held | index held | parts held, after their length
func (g *Gossip) pull(l *link) {
	now, earlier := g.now.Mono, len(l.requests)
	g.out = (&header{pull: l.pulls + 1}).append(g.out[:0], msgPull)
	for id := range union(l.claims) {
		o := &g.origins[id]
		due := max(o.due, originBudget.When(o.budget, versionCost))
		if o.doubts(l, now) || l.role >= lastResort && id != l.id.Member() {
			due += 2 * slowRound // any other neighbour goes first
		}
		switch {
		case o.asked && (!o.lapsing(now) || l.asked(id)):
			continue
		case due > now:
			g.nextPull = min(g.nextPull, due)
			continue
		}
		l.claims.remove(id)
		l.requests, o.asked = append(l.requests, request{origin: id, pull: l.pulls + 1}), true
		for _, n := range []uint64{uint64(id), uint64(o.chain.Version), uint64(o.beat.Index)} {
			g.out = binary.AppendUvarint(g.out, n)
		}
		g.part = manifest.AppendHave(g.part[:0], o.manifest)
		if g.out = wire.AppendBytes(g.out, g.part); len(l.requests) == pullOrigins {
			break
		}
	}
	asked := l.requests[earlier:]
	if len(asked) == 0 {
		return
	}
	until := g.onRound(now+pullTimeout+time.Duration(len(l.requests))*originTimeout+3*min(l.lag, silence), fastRound)
	for i := range asked {
		asked[i].until = until
	}
	l.pulls++
	g.stats.Pulls += uint64(len(asked))
	g.send(l.id, wire.ForGossip)
}

// endRequests removes those of l's requests for which over is true, so that their origins can be pulled from other
// neighbours. It reports whether there were any.
func (g *Gossip) endRequests(l *link, over func(request) bool) (ended bool) {
	l.requests = slices.DeleteFunc(l.requests, func(q request) bool {
		if !over(q) {
			return false
		}
		o := &g.origins[q.origin]
		o.asked, o.wanted = false, slices.ContainsFunc(g.links, func(l *link) bool { return l.claims.has(q.origin) })
		g.nextPull, ended = 0, true
		return true
	})
	return ended
}

// receivePull answers with one frame.
func (g *Gossip) receivePull(from wire.MachineID, r *wire.Reader) {
	h, ok := readHeader(r)
	l := g.link(from)
	if !ok || l == nil || l.theirSession == 0 {
		return
	}
	f := g.startFrame(l, 0, h.pull)
	for n := 0; r.Len() > 0; n++ {
		id, held := r.NodeID(), position{manifest.Version(r.Uvarint()), uint32(r.Int(manifest.MaxIndex))}
		have := r.Take(r.Int(maxHave))
		if n == pullOrigins || id < f.previous || r.Err() != nil || g.member(id) && f.addAnswer(id, held, have) != nil {
			r.Fail()
			return
		}
	}
	purpose := wire.ForGossip
	if len(g.out) > maxPush {
		purpose = wire.ForManifest
	}
	g.charge(from, len(g.out))
	g.send(from, purpose)
}

// addAnswer adds what a neighbour at position held lacks of an origin. have lists the parts of the manifest that it
// holds.
func (f *frame) addAnswer(id wire.NodeID, held position, have []byte) (err error) {
	g := f.g
	o := &g.origins[id]
	switch {
	case o.manifest == nil || !held.before(o.position()):
		return nil
	case held.version == o.chain.Version && !o.position().addendum():
		f.add(itemBeat, id)
	case len(g.out) > answerBytes:
		f.add(itemNotice, id)
		return nil
	default:
		if g.part, err = o.manifest.AppendDelta(g.part[:0], have); err != nil {
			return err
		}
		f.addVersion(id, nil, g.part)
	}
	// The neighbour will most likely subscribe. Pushing starts now, so that it misses no news in between.
	f.to.subscribed.add(id)
	return nil
}
