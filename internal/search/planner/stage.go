package planner

import (
	"math"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/roster"
	"tidewater/internal/search/ask"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/wire"
)

// never is a time that does not come. Times are on the monotonic clock.
const never = time.Duration(math.MaxInt64)

// stage is a part of a search that sends requests and waits for their replies.
// Each request gets one call of onReply or onFailure, unless the stage is done first.
type stage interface {
	// step does what is due. Unless the stage is done, it returns when to step again if nothing arrives.
	step(now time.Duration) (next time.Duration, done bool)
	// onReply takes a reply with the status OK. If it returns an error, onFailure follows.
	onReply(subject int, reply *ask.Reply) error
	onFailure(subject int, why coverage.Reason)
}

// job is what all stages know of their search. They do not change it.
type job struct {
	Request
	encoded  []byte // the query
	start    clock.Instant
	deadline time.Duration
	lag      time.Duration // how long messages wait to be read, as of the start
	self     wire.NodeID
	roster   *roster.Roster

	net    network
	ticket ticket
	ownLag func() time.Duration
	rand   *rand.Rand
	stats  *Stats
	turns  *turns
	wake   func() // has the search stepped
}

// network is how a stage reaches other members.
type network interface {
	// send sends a request. Subject is the stage's own name for it. Silent says that
	// the member's beats have stopped, so that it is not waited for as long.
	send(now time.Duration, to wire.NodeID, subject int, silent bool, req ask.Request)
	route(to wire.NodeID) route
	// blame counts and reports a reply that no sound member would have sent.
	blame(from wire.NodeID, fault error)
	// giveUp fails every request that is still open.
	giveUp(now time.Duration)
}

// route is what is known of a member and of the way to it. It only shapes
// waiting and choosing; no elimination rests on it.
type route struct {
	wire.Link
	peer
}

// down reports whether the member is believed to have stopped.
func (r route) down() bool { return r.State == wire.Down || r.stalled }

// doubtful reports whether the member is down, or has left some search's request unanswered for long.
func (r route) doubtful(now time.Duration) bool {
	return r.down() || r.owedSince > 0 && now-r.owedSince > stallAfter+2*r.RTT
}
