package gossip

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

const (
	// holdFor is how long a parent that replaced a late one is kept, even if others report fewer hops. That bounds
	// what a neighbour gains by lying about its hops. It is also how long a neighbour stays doubted.
	holdFor = 30 * time.Second
	// suspectAge is how far a beat's age as summed by the relays may exceed twice its age by the owner's clock, before
	// the sender is doubted. The factor is two because an honest hop adds at most a round trip (timestamp.go).
	suspectAge = 10 * time.Second
	// retainedDelta is the most memory that an origin keeps for its next delta.
	retainedDelta = 256
)

// position orders an origin's news: by version, then by beat, and then by addendum.
type position struct {
	version manifest.Version
	index   uint32
}

func (p position) before(q position) bool {
	return p.version < q.version || p.version == q.version && p.index < q.index
}

func (p position) addendum() bool { return p.index > manifest.MaxBeat }

// origin is the newest news that this node holds of one member, and the state for getting more. Its position only moves
// forward: Gossip.advance sets it, from news that has been checked. Notices are not checked, so they can change the
// parent and the want, but never the news.
type origin struct {
	// The fields that a notice or a beat needs come first, and are copied out of the manifest, to save cache misses.
	manifest    *manifest.Manifest // the newest that is whole, or nil
	chain       manifest.Chain
	vouched     time.Duration // the beat was released no earlier than this, on our clock
	firstHand   time.Duration // the same, by what the origin's own machines have sent
	parent      *link         // the neighbour that is asked to push
	beat        manifest.Beat
	tag         tag
	hops        uint8 // from the origin to this node, through the parent
	lapsed      bool  // the last news had to be pulled from a neighbour other than the parent
	formerCheck check // of the last beat held of the version before
	signed      int64 // when the version was signed, by its owner's clock
	want
	changed int64 // when the last version was signed that changed more than pledges
	// pressing says that the version is urgent, and is sent in the fast round. It is the first change after quietAfter,
	// an addendum, a version that a witness relays, or one that is awaited.
	pressing bool

	// base is the manifest that the neighbours who are owed a version were last told of. Deltas start from it.
	base *manifest.Manifest
	// delta leads from base to manifest, or is empty until one is needed.
	delta []byte

	heldUntil time.Duration // until then, hops do not change the parent
	// doubted is a neighbour that reported a beat as much older than its owner's clock makes it. Until doubtEnds its
	// notices do not make it the parent, and other neighbours are pulled from first.
	doubted   wire.MachineID
	doubtEnds time.Duration

	awaited *manifest.Head   // a head that has been checked, but whose parts have not all arrived
	budget  ratelimit.Bucket // under originBudget
}

func (o *origin) position() position { return position{o.chain.Version, o.beat.Index} }

func (o *origin) doubts(l *link, now time.Duration) bool {
	return o.doubted == l.id && now < o.doubtEnds
}

// publish takes this node's own news, unless gossip already holds a later position for this node, as it can from a
// later incarnation. Versions only move forward, even this node's own.
func (g *Gossip) publish(r manifest.Release) {
	if r.Manifest == nil || !g.member(g.cfg.Self) {
		return
	}
	o := &g.origins[g.cfg.Self]
	if o.position().before(position{r.Manifest.Version, r.Beat.Index}) {
		g.advance(g.cfg.Self, r.Manifest, r.Beat, r.Vouched.Mono, nil)
	}
}

// Relay spreads a manifest that this node holds as a witness of its silent owner, unless a later one is held. The
// caller has checked the signature. The manifest's age is unknown, so it is given the greatest age, and does not make
// its owner fresh.
func (g *Gossip) Relay(now clock.Instant, m *manifest.Manifest) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.now = now
	if g.member(m.Owner) && g.origins[m.Owner].position().before(position{m.Version, m.FirstBeat().Index}) {
		g.advance(m.Owner, m, m.FirstBeat(), -maxTime, nil)
		g.wakeBy(g.nextDue())
	}
}

// advance moves an origin to a later position, which has been checked. It marks the news as owed to every neighbour,
// except the one that it came from and those known to hold it. from is nil for news from publish or Relay.
func (g *Gossip) advance(id wire.NodeID, m *manifest.Manifest, beat manifest.Beat, vouched time.Duration, from *link) {
	o := &g.origins[id]
	if vouched = max(vouched, -maxTime); o.manifest == nil {
		o.firstHand = -maxTime
	}
	if from == nil || from.id.Member() == id {
		o.firstHand = max(o.firstHand, vouched)
	}
	if o.manifest != nil {
		vouched = max(vouched, o.vouched) // a later link, version or addendum was not released earlier
	}
	o.vouched = vouched
	newVersion := m != o.manifest
	if newVersion {
		if o.pressing = false; o.manifest == nil || !m.SameButPledges(o.manifest) {
			o.pressing, o.changed = g.now.Wall-o.changed > g.quietAfter().Microseconds(), m.Signed
		}
		o.pressing = o.pressing || from == nil && id != g.cfg.Self || o.manifest != nil && awaited(m, o.manifest) || m.Addendum > 0
		if !g.owesVersion(id) {
			o.base = o.manifest
			g.based.add(id)
		}
		g.install(o, m, g.vouchedAt(id, beat.Wall(m.Signed), vouched))
	} else {
		g.renewed = append(g.renewed, id)
	}
	o.beat = beat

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
			case subscribed && o.pressing:
				g.hurry(l, ifAtAll)
			case subscribed && !g.thrifty():
				g.hurry(l, ifIdle)
			case subscribed || o.pressing:
				g.hurry(l, noHaste)
			}
		}
	}
	g.progressed(id)
}

// awaited reports whether searches may be incomplete until a version has replaced the one before: it lists a silent member,
// confirms a roster, or follows a restart.
func awaited(m, before *manifest.Manifest) bool {
	return m.Standing.ListsMoreThan(before.Standing) || m.RanWith() != before.RanWith() || m.Version.Incarnation() != before.Version.Incarnation()
}

// showBeats copies the beats accepted during this call to the view, in one write.
func (g *Gossip) showBeats() {
	if len(g.renewed) == 0 {
		return
	}
	g.cfg.View.Write(func(s *view.State) {
		for _, id := range g.renewed {
			o := &g.origins[id]
			s.Entries[id].Vouched, s.Entries[id].Hearsay = g.vouchedAt(id, o.beat.Wall(o.signed), o.vouched), g.hearsay(id)
		}
	})
	g.renewed = g.renewed[:0]
}

func (g *Gossip) owesVersion(id wire.NodeID) bool {
	return slices.ContainsFunc(g.links, func(l *link) bool { return l.owedVersion.has(id) })
}

// releaseBases frees the base of each origin whose version no neighbour is owed any more.
func (g *Gossip) releaseBases() {
	for id := range union(g.based) {
		if !g.owesVersion(id) {
			o := &g.origins[id]
			if o.base = nil; cap(o.delta) > retainedDelta {
				o.delta = nil
			}
			g.based.remove(id)
		}
	}
}

// install puts a new version in the view.
func (g *Gossip) install(o *origin, m *manifest.Manifest, vouched clock.Instant) {
	sameLayers := o.manifest != nil && m.SameLayers(o.manifest)
	anchor := m.FirstBeat().Link
	o.formerCheck, o.delta = checkOf(o.tag, o.beat.Index), o.delta[:0]
	o.manifest, o.chain, o.signed, o.tag = m, m.Chain(), m.Signed, tag(anchor[:])
	if o.awaited != nil && !m.Edition().Before(o.awaited.Edition()) {
		o.awaited = nil
	}
	var concerned bool
	g.cfg.View.Write(func(s *view.State) {
		s.Set(m, vouched)
		concerned = g.keeper.Concerns(m) // here, so that a keeper whose duties change either says so or finds m in the view
		e := &s.Entries[m.Owner]
		e.Hearsay = g.hearsay(m.Owner)
		e.Synced = m.Owner == g.cfg.Self || !concerned || !m.HasLayers() || e.Synced && sameLayers
	})
	if concerned && !sameLayers && g.keeper.Changed(m.Owner) {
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

// noticed handles a notice that l holds an origin at position p. If l is far behind, it is owed a notice. If it is
// not behind, it needs no push, and may become the parent if it offers fewer hops. If it is ahead, a pull is scheduled.
func (g *Gossip) noticed(l *link, it *item, p position) {
	id := it.origin
	o := &g.origins[id]
	farBehind := p.before(o.position()) && (p.version < o.chain.Version || o.position().addendum() || int(o.beat.Index-p.index) > maxAhead)
	if farBehind && !l.owedVersion.has(id) {
		l.owedNotice.add(id)
	}
	if p.before(o.position()) {
		return
	}
	if it.kind != itemBeatNotice { // which may be of another version
		l.owedVersion.remove(id)
	}
	l.owedBeat.remove(id)
	newer := p != o.position()
	switch {
	case o.parent == l:
		o.hops = min(it.hops+1, maxHops)
		if newer {
			l.owedChoice.add(id) // a parent that sends only a notice may have lost our subscription
		}
	case o.parent == nil || it.hops+1 < o.hops && g.now.Mono >= o.heldUntil:
		if o.manifest != nil && !o.doubts(l, g.now.Mono) {
			g.setParent(l, it)
		}
	}
	if newer {
		g.claim(l, id, p, g.patience(o, l, p, it.kind == itemPressingNotice))
	}
}

// take accepts checked news from l, and updates the origin's parent. If the news had to be pulled, l becomes the
// parent, unless the parent is alive and did push the previous news: then the delay was most likely nearer the origin.
//
// A relay that overstates ages could make an origin seem silent to all its followers, since a beat's age is never
// lowered once it is accepted. So news that is far older by the relays' sum than by its owner's clock is accepted only
// in answer to a pull, and other neighbours are pulled from first.
func (g *Gossip) take(l *link, h *header, it *item, m *manifest.Manifest) {
	id, now := it.origin, g.now.Mono
	o := &g.origins[id]
	vouched, asked := h.echo-it.age, h.pull != 0 && l.asked(id)
	signed := o.signed
	if m != o.manifest {
		signed = m.Signed
	}
	byClock := g.now.Age(clock.Instant{Wall: it.beat.Wall(signed), Mono: now})
	// An addendum, and a version past its lease, come from a witness at any age.
	timely := !position{index: it.beat.Index}.addendum() && byClock < manifest.Lease
	suspect := timely && (now-vouched-suspectAge)/2 > byClock
	if h.pull == 0 && timely && !suspect {
		g.spread.observe(now - vouched)
	}
	switch {
	case suspect:
		if o.parent == l {
			o.parent = nil
		}
		o.doubted, o.doubtEnds = l.id, now+holdFor
		l.owedChoice.add(id)
		if !asked {
			g.claim(l, id, position{m.Version, it.beat.Index}, now)
			return
		}
	case o.parent == l:
		o.hops, o.lapsed = min(it.hops+1, maxHops), false
	case o.parent == nil:
		g.setParent(l, it)
	case asked && (o.lapsed || o.parent.late(now)):
		o.heldUntil = now + holdFor
		g.setParent(l, it)
	default:
		o.lapsed = o.lapsed || asked
		l.owedChoice.add(id)
	}
	if m != o.manifest {
		// Only what is accepted is charged, so that no relay can use up an owner's budget.
		originBudget.Borrow(&o.budget, now, it.cost())
		g.stats.Versions++
		g.wanted += len(it.head) + len(it.delta)
		if h.pull == 0 {
			idleVersions.Spend(&g.idle, now, 1)
		}
	}
	if it.beat.Index > manifest.MaxBeat { // an addendum, whose date no neighbour has checked, and whose age no witness knows
		vouched = -maxTime
	}
	before := o.manifest
	g.advance(id, m, it.beat, vouched, l)
	if m != before && o.base == before && h.pull == 0 && len(it.delta) <= maxPush {
		o.delta = append(o.delta, it.delta...)
	}
}

// replayed counts a version or beat that was not newer than what is held. A sender that is not the parent is told to
// stop pushing.
func (g *Gossip) replayed(l *link, id wire.NodeID) {
	g.stats.Replayed++
	if g.origins[id].parent != l {
		l.owedChoice.add(id)
	}
}

// setParent makes l the parent for an item's origin. The next frames unsubscribe from the old parent and subscribe to
// l.
func (g *Gossip) setParent(l *link, it *item) {
	id := it.origin
	if id == g.cfg.Self && !g.second() && !g.partner(l) {
		return
	}
	o := &g.origins[id]
	if o.parent != nil {
		o.parent.owedChoice.add(id)
	}
	o.parent, o.hops, o.lapsed = l, min(it.hops+1, maxHops), false
	l.owedChoice.add(id)
	if o.manifest == nil {
		g.hurry(l, ifIdle) // subscribe early: an origin that has just started soon publishes again
	}
}
