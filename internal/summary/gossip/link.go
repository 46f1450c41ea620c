package gossip

import (
	"slices"
	"time"

	"tidewater/internal/base/wire"
)

// link is the state of the exchange with one neighbour; in the comments on its fields, "they" are that neighbour. It is
// opened when either end chooses the other, and dropped when neither does, or after linger without a frame. If the
// neighbour's session changes, restart clears what it had told us. The size of the sets is fixed by the roster, however
// much news there is.
type link struct {
	id wire.MachineID
	// session is a random number for our end of this link, and theirSession is theirs, or zero before their first
	// frame. An echo counts only if it names our session, so a timestamp from an earlier process is never read on this
	// one's clock.
	session, theirSession uint64
	echo                  echo

	chosen  bool          // by us, as a successor on a ring
	invited bool          // they have chosen us
	heardAt time.Duration // when their last frame that echoed our session arrived
	lag     time.Duration // how old that frame's echo was: about a round trip
	roster  uint64        // the version that they last named
	role    role          // that we give them
	// thin and quiet are the flags of their last frame.
	thin, quiet bool
	// rivalAfter is when they may next be sent every roster entry, if theirs are across a fork.
	rivalAfter time.Duration

	sentAt time.Duration
	due    time.Duration // when the next frame must leave
	haste  haste         // whether it may leave sooner
	sweep  wire.NodeID   // the next origin to repeat a notice of

	// A listing is a notice of every origin that a node holds.
	listed      bool          // we have theirs
	listingOwed bool          // they want ours
	listAfter   time.Duration // until then a request for ours is ignored, since ours may be on its way

	subscribed set // origins whose news they want pushed
	// The origins for which the next frame must carry a new version, a new beat, a notice, or our choice of whether to
	// subscribe. A version or beat that is not pushed is sent as a notice.
	owedVersion, owedBeat, owedNotice, owedChoice set

	claims  set // origins of which they say that they hold something newer than we do
	lacking set // origins whose version in their listing we still lack

	requests []request // origins that they have been asked for
	pulls    uint64    // the number of the last pull
	answers  uint64    // how many of the pulls they have answered, in time or not
	failed   bool      // a request has timed out since their last answer
}

func (l *link) sets() [7]*set {
	return [...]*set{&l.subscribed, &l.owedVersion, &l.owedBeat, &l.owedNotice, &l.owedChoice, &l.claims, &l.lacking}
}

func (l *link) grow(slots int) {
	for _, s := range l.sets() {
		s.grow(slots)
	}
}

// late reports whether the neighbour's next frame is overdue: one is sent at least every slow round and a half.
func (l *link) late(now time.Duration) bool { return now-l.heardAt > slowRound+middleRound }

func (l *link) silent(now time.Duration) bool { return now-l.heardAt > silence }

func (l *link) asked(id wire.NodeID) bool {
	return slices.ContainsFunc(l.requests, func(q request) bool { return q.origin == id })
}

func (g *Gossip) link(id wire.MachineID) *link {
	for _, l := range g.links {
		if l.id == id {
			return l
		}
	}
	return nil
}

// open makes a link, whose first frame is due at once. When the links are at
// their limit it takes the place of a silent one, or else returns nil.
func (g *Gossip) open(id wire.MachineID, limit int) *link {
	if len(g.links) >= limit {
		silent := slices.IndexFunc(g.links, func(l *link) bool { return l.silent(g.now.Mono) })
		if silent < 0 {
			return nil
		}
		g.drop(g.links[silent])
	}
	// The wall clock keeps sessions apart even if a restart repeats the seed.
	session := g.cfg.Rand.Uint64() ^ uint64(g.now.Wall) | 1
	l := &link{id: id, session: session, heardAt: g.now.Mono, roster: g.roster.Version()}
	l.grow(len(g.origins))
	if g.links = append(g.links, l); len(g.links) == 1 { // so that its listing is not hearsay
		g.pingForClocks()
	}
	return l
}

func (g *Gossip) drop(l *link) {
	g.restart(l)
	g.links = slices.DeleteFunc(g.links, func(other *link) bool { return other == l })
}

// restart clears a link's subscriptions, claims, requests and owed items, and unsets it as a parent. It is called when
// the neighbour begins a new session, and so has lost its side of that state, and when the link is dropped.
func (g *Gossip) restart(l *link) {
	g.endRequests(l, func(request) bool { return true })
	for _, s := range l.sets() {
		clear(*s)
	}
	for i := range g.origins {
		if o := &g.origins[i]; o.parent == l {
			o.parent = nil
		}
	}
	l.listed, l.listingOwed, l.listAfter, l.due = false, false, 0, 0
}
