package gossip

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
)

const (
	// maxPush is the largest delta that is pushed. For a larger one a notice is sent, and the neighbour pulls it on the
	// bulk lane, where it cannot hold up beats.
	maxPush = 8 << 10
	// maxOwnPush is that limit for this node's own versions. It is higher because the node may stop before anybody can
	// pull from it.
	maxOwnPush = 64 << 10
	// pushBytes is the size of a frame past which its versions become notices.
	pushBytes = 64 << 10
)

// frame is a frame being made in g.out.
type frame struct {
	g        *Gossip
	to       *link
	previous wire.NodeID
}

func (g *Gossip) startFrame(l *link, flags byte, pull uint64) frame {
	h := header{flags: flags | flagShort, roster: g.roster.Version(), session: l.session, timestamp: g.now.Mono, pull: pull, format: thisFormat, date: sinceEpoch(g.now.Wall)}
	if l.chosen {
		h.flags |= flagChosen
	}
	if g.thin {
		h.flags |= flagThin
	}
	if l.role == excused {
		h.flags |= flagQuiet
	}
	if !l.listed {
		h.flags |= flagWantListing
	}
	if l.silent(g.now.Mono) {
		h.flags |= flagUnheard
	}
	if echo := l.echo.at(g.now.Mono); l.theirSession != 0 && echo >= 0 {
		h.echoedSession, h.echo = l.theirSession, echo
	}
	g.out = h.append(g.out[:0], msgFrame)
	return frame{g: g, to: l}
}

// add appends an item about what is held of an origin.
func (f *frame) add(kind itemKind, id wire.NodeID) { f.addItem(&item{kind: kind, origin: id}) }

// addVersion appends an origin's version, for a neighbour that is thought to hold a head, which may be nil.
func (f *frame) addVersion(id wire.NodeID, held *manifest.Head, delta []byte) {
	g := f.g
	g.head = g.origins[id].manifest.AppendAfter(g.head[:0], held)
	f.addItem(&item{kind: itemVersion, origin: id, head: g.head, delta: delta})
}

func (f *frame) addItem(it *item) {
	g := f.g
	o := &g.origins[it.origin]
	it.hops, it.tag, it.check, it.version = o.hops, o.tag, checkOf(o.tag, o.beat.Index), o.chain.Version
	it.beat, it.age = o.beat, g.now.Mono-o.vouched
	g.out, f.previous = it.append(g.out, f.previous), it.origin
}

// flush sends l one frame with all that it is owed.
func (g *Gossip) flush(l *link) {
	if g.owesRosters(l) {
		g.sendRosters(l)
	}
	var flags byte
	if l.listingOwed {
		flags = flagListing
		l.listingOwed, l.listAfter = false, g.now.Mono+slowRound+l.lag
		for id := range g.origins {
			l.owedNotice.add(wire.NodeID(id))
		}
	}
	f := g.startFrame(l, flags, 0)
	for id := range union(l.owedVersion, l.owedBeat, l.owedNotice, l.owedChoice) {
		f.addOwed(id)
	}
	clear(l.owedVersion)
	clear(l.owedBeat)
	clear(l.owedNotice)
	clear(l.owedChoice)
	l.sentAt, l.due = g.now.Mono, never
	g.charge(l.id, len(g.out))
	g.send(l.id, wire.ForGossip)
}

// addOwed adds what the link is owed of one origin: our choice of subscription, and then at most one push or notice.
func (f *frame) addOwed(id wire.NodeID) {
	g, l := f.g, f.to
	o := &g.origins[id]
	if l.owedChoice.has(id) {
		if o.parent == l {
			f.add(itemSubscribe, id)
		} else {
			f.add(itemUnsubscribe, id)
		}
	}
	// Pushes to a neighbour that is not reading would only pile up.
	push := l.subscribed.has(id) && g.now.Mono-l.heardAt < silence+l.lag
	version, beat := l.owedVersion.has(id), l.owedBeat.has(id)
	switch {
	case o.manifest == nil:
	case version && push && len(g.out) < pushBytes && g.makeDelta(o):
		f.addVersion(id, headOf(o.base), o.delta)
	case beat && push && !version && o.chain.LinkSize() == manifest.LinkSize && !l.owedNotice.has(id):
		f.add(itemShortBeat, id)
	case beat && push && !version:
		f.add(itemBeat, id)
	case l.quiet && id != g.cfg.Self && !l.subscribed.has(id) && !l.owedNotice.has(id):
	case version && o.pressing:
		f.add(itemPressingNotice, id)
	case version || l.owedNotice.has(id) || beat && o.hops > maxNoticeHops:
		f.add(itemNotice, id)
	case beat:
		f.add(itemBeatNotice, id)
	}
}

// makeDelta makes sure of o.delta, and reports whether that is small enough to push. It spans any versions that were
// skipped, here or nearer the origin. A delta from the previous version alone would then not apply, and every follower
// in turn would have to pull.
func (g *Gossip) makeDelta(o *origin) bool {
	if len(o.delta) == 0 {
		o.delta = o.manifest.AppendSince(o.delta, o.base)
	}
	return len(o.delta) <= maxPush || o == &g.origins[g.cfg.Self] && len(o.delta) <= maxOwnPush
}
