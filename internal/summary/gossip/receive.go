package gossip

import (
	"cmp"
	"errors"
	"fmt"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/keeper"
	"tidewater/internal/summary/manifest"
)

// ErrConflict reports a second head that an owner signed under one version.
var ErrConflict = errors.New("its owner signed another manifest of that version")

// originBudget limits the versions that one owner can make the network carry.
// Each costs its bytes, but at least versionCost: four a second.
var originBudget = ratelimit.Limit{PerSecond: 64 << 10, Burst: 1 << 20}

const versionCost = 16 << 10

func (it *item) cost() int64 { return max(int64(len(it.delta)), versionCost) }

// checker holds the costly functions that verify a head and assemble a manifest. They are fields so that a test of
// 1,000 nodes in one process can share their results, which are immutable.
type checker struct {
	verify   func(*manifest.Head, []byte, *roster.Member, roster.Digest) (*manifest.Head, error)
	assemble func(*manifest.Head, *manifest.Manifest, []byte) (*manifest.Manifest, error)
}

// SetVerifier replaces the check of signatures. It must be called before any other method. A simulation uses it to
// check each head once for all its nodes.
func (g *Gossip) SetVerifier(verify func(*manifest.Head, []byte, *roster.Member, roster.Digest) (*manifest.Head, error)) {
	g.checker.verify = verify
}

// SetAssembler is SetVerifier for the making of manifests, so that a simulation's nodes hold one copy of each.
func (g *Gossip) SetAssembler(assemble func(*manifest.Head, *manifest.Manifest, []byte) (*manifest.Manifest, error)) {
	g.checker.assemble = assemble
}

// SetStock is as for a keeper.
func (g *Gossip) SetStock(stock keeper.Stock) { g.keeper.SetStock(stock) }

// receiveFrame takes a frame's items one by one. A bad item does not spoil the
// rest, since an owner that signs two chains can make an honest relay carry one.
func (g *Gossip) receiveFrame(from wire.MachineID, r *wire.Reader) (bad error) {
	h, ok := readHeader(r)
	if !ok {
		return nil
	}
	if h.session == 0 || h.roster == 0 {
		r.Fail()
		return nil
	}
	l := g.greet(from, &h)
	if l == nil {
		return nil
	}
	if h.pull != 0 && l.answers < l.pulls {
		l.answers, g.wanted = l.answers+1, r.Len()
	}
	defer g.takeListed()
	for it := (item{}); r.Len() > 0; {
		if it.read(r, h.flags); r.Err() != nil {
			return nil
		}
		if !g.member(it.origin) {
			continue // the two rosters differ
		}
		if it.hops = g.hopsThrough(l, &it); l.role >= lastResort && it.origin != from.Member() {
			it.hops = maxHops
		}
		if err := g.receiveItem(l, &h, &it); err != nil {
			if errors.Is(err, errSpent) {
				return bad
			}
			if errors.Is(err, ErrConflict) {
				g.stats.Conflicts++
			} else {
				g.stats.Forged++
			}
			l.lacking.remove(it.origin) // what it listed is not to be had, so Heard must not wait for that
			if !errors.Is(err, manifest.ErrOtherMirror) {
				bad = cmp.Or(bad, fmt.Errorf("about member %d: %w", it.origin, err))
			}
			if !g.charge(from, wasteCost) {
				return bad
			}
		}
	}
	if h.pull != 0 {
		l.failed = false
		g.endRequests(l, func(q request) bool { return q.pull == h.pull })
	}
	l.listed = l.listed || h.flags&flagListing != 0
	if !g.heard.Load() {
		for _, l := range g.links {
			if l.listed && l.lacking.empty() {
				g.heard.Store(true)
				g.wakeBy(g.now.Mono) // for the stage
			}
		}
	}
	return bad
}

// greet updates or opens the sender's link from a frame's header. It returns the link only if the frame's items can be
// used: the frame echoes our session, so their ages can be placed on our clock.
func (g *Gossip) greet(from wire.MachineID, h *header) *link {
	now := g.now.Mono
	invited := h.flags&flagChosen != 0
	l := g.link(from)
	if l == nil && invited {
		l = g.open(from, maxGuests)
	}
	if l == nil {
		return nil
	}
	if h.pull == 0 { // an answer to a pull may take the bulk lane, and arrive after later frames
		l.invited, l.roster = invited, h.roster
		l.thin, l.quiet = h.flags&flagThin != 0, h.flags&flagQuiet != 0
	}
	if !l.invited && !l.chosen {
		g.drop(l)
		return nil
	}
	if h.session != l.theirSession {
		g.restart(l)
		l.theirSession, l.echo = h.session, echo{h.timestamp, now}
	}
	l.echo.observe(h.timestamp, now)
	if h.flags&flagWantListing != 0 && now >= l.listAfter {
		l.listingOwed, l.due = true, 0
	}
	if h.echoedSession != l.session {
		return nil
	}
	if h.echo > now {
		// Our clock has stood still, as in a suspended machine: no old timestamp can be trusted.
		g.drop(l)
		return nil
	}
	if l.silent(now) {
		l.listed = false // much may have been lost
	}
	l.heardAt, l.lag = now, now-h.echo
	if from.IsFirst() { // each member has one say
		g.noteDate(l, h)
	}
	if h.flags&flagUnheard == 0 {
		g.markAlive(from, l.lag)
	}
	if g.owesRosters(l) {
		g.hurry(l, noHaste)
	}
	return l
}

func (g *Gossip) receiveItem(l *link, h *header, it *item) error {
	o := &g.origins[it.origin]
	switch it.kind {
	case itemSubscribe:
		l.subscribed.add(it.origin)
	case itemUnsubscribe:
		l.subscribed.remove(it.origin)
	case itemNotice, itemPressingNotice:
		if h.flags&flagListing != 0 && it.version > o.chain.Version {
			l.lacking.add(it.origin)
		}
		g.noticed(l, it, position{it.version, it.beat.Index})
	case itemBeatNotice:
		g.receiveBeatNotice(l, it)
	case itemShortBeat:
		return g.receiveShortBeat(l, h, it)
	case itemBeat:
		if o.manifest != nil && it.tag == o.tag {
			return g.receiveBeat(l, h, it)
		}
		l.owedNotice.add(it.origin)
	case itemVersion:
		return g.receiveVersion(l, h, it)
	}
	return nil
}

func (g *Gossip) receiveVersion(l *link, h *header, it *item) error {
	id := it.origin
	o := &g.origins[id]
	owner, version, err := manifest.Peek(it.head)
	switch {
	case err != nil:
		return err
	case owner != id:
		return fmt.Errorf("head of member %d: %w", owner, manifest.ErrForged)
	case version < o.chain.Version, version == o.chain.Version && o.position().addendum() && it.beat.Index < o.beat.Index:
		g.replayed(l, id)
		return nil
	case version == o.chain.Version && o.manifest != nil && o.manifest.Is(it.head):
		return g.receiveBeat(l, h, it)
	}
	need := it.cost()
	if h.pull != 0 && l.asked(id) {
		need = 0 // we pulled it, so it is accepted even over budget; the debt delays the next pull
	}
	if !originBudget.Has(o.budget, g.now.Mono, need) {
		g.stats.Limited++
		g.claim(l, id, position{version, it.beat.Index}, g.onRound(g.now.Mono, slowRound))
		return nil
	}
	var m *manifest.Manifest
	head, err := g.verify(it)
	if errors.Is(err, manifest.ErrOtherMirror) {
		l.lacking.remove(id)
		return cmp.Or(g.receiveFormer(it), g.chargeMiss(l, versionCost))
	}
	if err == nil {
		m, err = g.checker.assemble(head, o.manifest, it.delta)
	}
	if errors.Is(err, manifest.ErrMissing) {
		due, err := g.now.Mono, g.chargeMiss(l, versionCost)
		if h.pull != 0 || err != nil { // asking again at once could go on for ever
			due = g.onRound(due, fastRound)
		}
		if g.claim(l, id, position{version, it.beat.Index}, due); head != nil {
			g.await(head)
		}
		return err
	}
	if err == nil {
		err = it.checkBeat(head)
	}
	if err != nil {
		return err
	}
	g.take(l, h, it, m)
	return nil
}

// checkBeat checks the beat that came with a head.
func (it *item) checkBeat(head *manifest.Head) error {
	if !linked(it.beat) {
		it.beat.Link = head.FirstBeat().Link
	}
	return head.Chain().Check(head.FirstBeat(), it.beat)
}

// verify checks the signature of a head that is neither the one held nor older.
func (g *Gossip) verify(it *item) (*manifest.Head, error) {
	o := &g.origins[it.origin]
	if o.awaited != nil && o.awaited.Is(it.head) {
		return o.awaited, nil
	}
	member, _ := g.roster.ByID(it.origin)
	g.stats.Signatures++
	head, err := g.checker.verify(headOf(o.manifest), it.head, member, g.roster.Alliance())
	if err == nil && o.manifest != nil && !o.manifest.Edition().Before(head.Edition()) {
		return nil, fmt.Errorf("version %d: %w", head.Version, ErrConflict)
	}
	return head, err
}

func headOf(m *manifest.Manifest) *manifest.Head {
	if m == nil {
		return nil
	}
	return m.Head
}
