package gossip

import (
	"slices"
	"time"

	"tidewater/internal/transport/wire"
)

// link is the conversation with one neighbour. Its size is fixed by the roster.
type link struct {
	id wire.NodeID
	// session is random, and names our end. A stamp means something only within
	// its session, so none outlives the process whose clock made it.
	session, theirSession uint64
	echo                  echo

	chosen  bool          // by us, as a successor on a ring
	invited bool          // by them
	heardAt time.Duration // their last frame that echoed our session
	lag     time.Duration // how old its echo was: about a round trip
	roster  uint64        // the version that they last named
	// rivalAfter is when they may next be sent every roster entry, if theirs are across a fork.
	rivalAfter time.Duration

	sentAt time.Duration
	due    time.Duration // when the next frame must leave
	haste  haste         // whether it may leave sooner
	sweep  wire.NodeID   // the next origin to repeat a notice of

	// A listing is a notice of everything that a node holds.
	listed      bool          // we have theirs
	listingOwed bool          // they want ours
	listAfter   time.Duration // before this, a wish for ours may have crossed it

	subscribed set // origins whose news they want pushed
	followers  int // how many it has listed, over all origins
	// What the next frame owes them.
	owedVersion, owedBeat, owedNotice, owedChoice set

	claims  set // origins of which they hold something newer than we do
	lacking set // origins whose version in their listing we still lack

	requests []request // origins that they have been asked for
	pulls    uint64    // the number of the last pull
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

// late reports whether the neighbour has missed a round.
func (l *link) late(now time.Duration) bool { return now-l.heardAt > slowRound+middleRound }

func (l *link) silent(now time.Duration) bool { return now-l.heardAt > silence }

func (l *link) asked(id wire.NodeID) bool {
	return slices.ContainsFunc(l.requests, func(q request) bool { return q.origin == id })
}

func (g *Gossip) link(id wire.NodeID) *link {
	for _, l := range g.links {
		if l.id == id {
			return l
		}
	}
	return nil
}

// open makes a link, whose first frame is due at once. When the links are at
// their limit it takes the place of a silent one, or else returns nil.
func (g *Gossip) open(id wire.NodeID, limit int) *link {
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
	g.links = append(g.links, l)
	return l
}

func (g *Gossip) drop(l *link) {
	g.restart(l)
	g.links = slices.DeleteFunc(g.links, func(other *link) bool { return other == l })
}

// restart forgets all that the neighbour told us, since it has forgotten us.
func (g *Gossip) restart(l *link) {
	g.endRequests(l, func(request) bool { return true })
	for _, s := range l.sets() {
		clear(*s)
	}
	for i := range g.origins {
		if o := &g.origins[i]; o.parent == l {
			o.parent = nil
		}
		g.follow(l, wire.NodeID(i), nil)
	}
	l.listed, l.listingOwed, l.listAfter, l.due = false, false, 0, 0
}
