package gossip

import (
	"slices"
	"time"

	"tidewater/internal/clock"
	"tidewater/internal/manifest"
	"tidewater/internal/pace"
	"tidewater/internal/view"
	"tidewater/internal/wire"
)

const (
	// quietAfter is how long an origin must have signed nothing for its next version to hurry.
	quietAfter = 20 * time.Second
	// settleFor is how long a parent that stood in for a late one is kept, whatever
	// hops others tell of. It bounds what a neighbour gains by lying about them.
	settleFor = 30 * time.Second
)

// position orders an origin's news.
type position struct {
	version manifest.Version
	index   uint32
}

func (p position) before(q position) bool {
	return p.version < q.version || p.version == q.version && p.index < q.index
}

// origin is what this node holds of one member, and how it gets more.
type origin struct {
	manifest *manifest.Manifest // the newest that is whole, or nil
	version  manifest.Version
	beat     manifest.Beat
	tag      tag
	vouched  time.Duration // the beat was released no earlier than this, on our clock

	hops    uint8
	parent  *link // the neighbour that is asked to push
	settled time.Duration

	want
	awaited *manifest.Head // checked, but not yet whole
	budget  pace.Bucket
}

func (o *origin) position() position { return position{o.version, o.beat.Index} }

func (o *origin) quiet(now clock.Instant) bool {
	return o.manifest == nil || now.Wall-o.manifest.Signed > quietAfter.Microseconds()
}

// publish takes this node's own news. What the network holds from a later
// incarnation stays: versions only move forward, even one's own.
func (g *Gossip) publish(r manifest.Release) {
	if r.Manifest == nil || !g.member(g.cfg.Self) {
		return
	}
	o := &g.origins[g.cfg.Self]
	if o.position().before(position{r.Manifest.Version, r.Beat.Index}) {
		g.advance(g.cfg.Self, r.Manifest, r.Beat, r.Vouched.Mono, nil)
	}
}

// advance moves an origin to a later position, which has been checked, and owes
// the news to every neighbour but the one it came from.
func (g *Gossip) advance(id wire.NodeID, m *manifest.Manifest, beat manifest.Beat, vouched time.Duration, from *link) {
	o := &g.origins[id]
	vouched = max(vouched, -maxTime)
	newVersion, quiet := m != o.manifest, false
	if newVersion {
		quiet = o.quiet(g.now)
		g.install(o, m, clock.Instant{Wall: m.BeatWall(beat.Index), Mono: vouched})
	} else {
		vouched = max(vouched, o.vouched) // a later link was not released earlier
		at := clock.Instant{Wall: m.BeatWall(beat.Index), Mono: vouched}
		g.cfg.View.Write(func(s *view.State) { s.Entries[id].Vouched = at })
	}
	o.beat, o.vouched = beat, vouched

	for _, l := range g.links {
		subscribed := l.subscribed.has(id)
		switch {
		case l == from || !subscribed && l.claims.has(id) && o.position() == o.highest:
			l.owedVersion.remove(id)
			l.owedBeat.remove(id)
		case !newVersion:
			l.owedBeat.add(id)
		default:
			l.owedVersion.add(id)
			switch {
			case subscribed && quiet:
				g.hurry(l, ifAtAll)
			case subscribed:
				g.hurry(l, ifIdle)
			case quiet:
				g.hurry(l, noHaste)
			}
		}
	}
	g.progressed(id)
}

// install puts a new version in the view.
func (g *Gossip) install(o *origin, m *manifest.Manifest, vouched clock.Instant) {
	sameLayers := o.manifest != nil && slices.Equal(o.manifest.Layers(), m.Layers())
	anchor := m.FirstBeat().Link
	o.manifest, o.version, o.tag = m, m.Version, tag(anchor[:])
	if o.awaited != nil && o.awaited.Version <= m.Version {
		o.awaited = nil
	}
	own := m.Owner == g.cfg.Self
	g.cfg.View.Write(func(s *view.State) {
		e := &s.Entries[m.Owner]
		e.Set(m, vouched)
		e.Synced = own || len(m.Layers()) == 0 || e.Synced && sameLayers
	})
	if !own && !sameLayers && g.keeper.Changed(m.Owner) {
		g.wakeBy(g.now.Mono)
	}
	g.caughtUp(m.Owner)
}

// caughtUp stops Heard from waiting for an origin.
func (g *Gossip) caughtUp(id wire.NodeID) {
	for _, l := range g.links {
		l.lacking.remove(id)
	}
}

// await keeps a checked head until its parts come, so that it is checked only once.
func (g *Gossip) await(head *manifest.Head) {
	g.origins[head.Owner].awaited = head
	g.cfg.View.Write(func(s *view.State) {
		e := &s.Entries[head.Owner]
		e.Newest = max(e.Newest, head.Version)
	})
}

// noticed takes a neighbour's word that it has reached p.
func (g *Gossip) noticed(l *link, it *item, p position) {
	id := it.origin
	o := &g.origins[id]
	if p.version < o.version && !l.owedVersion.has(id) {
		l.owedNotice.add(id)
	}
	if p.before(o.position()) {
		return
	}
	l.owedVersion.remove(id)
	l.owedBeat.remove(id)
	newer := p != o.position()
	switch {
	case o.parent == l:
		o.hops = min(it.hops+1, maxHops)
		if newer {
			l.owedChoice.add(id) // it would have pushed, had it known
		}
	case o.manifest == nil:
	case o.parent == nil || o.parent.late(g.now.Mono) || it.hops+1 < o.hops && g.now.Mono >= o.settled:
		g.setParent(l, it)
	}
	if newer {
		g.claim(l, id, p, g.patience(o, l, p))
	}
}

// supplied records that l brought news. If we had to ask, it takes the parent's place.
func (g *Gossip) supplied(l *link, h *header, it *item) {
	o := &g.origins[it.origin]
	if h.pull == 0 {
		g.spread.observe(g.now.Mono - h.echo + it.age)
	}
	switch {
	case o.parent == l:
		o.hops = min(it.hops+1, maxHops)
	case o.parent == nil:
		g.setParent(l, it)
	case h.pull != 0:
		o.settled = g.now.Mono + settleFor
		g.setParent(l, it)
	default:
		l.owedChoice.add(it.origin)
	}
}

// replayed counts a payload that brought nothing, and tells a neighbour that is not the parent to stop.
func (g *Gossip) replayed(l *link, id wire.NodeID) {
	g.stats.Replayed++
	if g.origins[id].parent != l {
		l.owedChoice.add(id)
	}
}

func (g *Gossip) setParent(l *link, it *item) {
	id := it.origin
	if id == g.cfg.Self {
		return
	}
	o := &g.origins[id]
	if o.parent != nil {
		o.parent.owedChoice.add(id)
	}
	o.parent, o.hops = l, min(it.hops+1, maxHops)
	l.owedChoice.add(id)
	if o.manifest == nil {
		g.hurry(l, ifIdle) // a node that has just started soon has more to say
	}
}
