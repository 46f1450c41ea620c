package planner

import (
	"math"
	"math/rand/v2"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/query"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner/pacing"
	"tidewater/internal/transport/ask"
)

// never is a time that does not come. Times are on the monotonic clock.
const never = time.Duration(math.MaxInt64)

var tuned = &pacing.Tuned

// stage is a part of a search that waits for replies.
type stage interface {
	// step does what is due. Unless the stage is done, it returns when to step again if nothing arrives.
	step(now time.Duration) (next time.Duration, done bool)
}

// caller is the prober, or a stage that sends requests. Each request gets one call of onReply or onFailure, unless its
// stage is done first.
type caller interface {
	// onReply takes a reply with the status OK. If it returns an error, onFailure follows.
	onReply(subject int, reply *ask.Reply) error
	onFailure(subject int, why coverage.Reason)
	// wants reports whether a request's reply is needed, as far as is known.
	wants(subject int) bool
}

// collector is the last stage, which gathers the answer: the asker, the counter or the follower.
type collector interface {
	stage
	caller
	// conclude makes the answer from the replies that have arrived, and gives every target its fate. If it is too late to
	// return records, no reply counts.
	conclude(now time.Duration, o *outcome, tooLate bool)
}

// job is what all stages of one search share: the request, its times, and the means to reach other members. After
// Planner.Start only ends changes, and Page.Weights when the weigher is done.
type job struct {
	Request
	encoded  []byte // the query, with packed outlines
	start    clock.Instant
	deadline time.Duration
	ends     time.Duration // when its stage last meant to stop waiting
	lag      time.Duration // how long messages waited to be read at the start
	self     wire.NodeID
	roster   *roster.Roster
	// ofThePast says that the search has a word, an end date and no area. Entries tell only a word's last uses apart, so its bounds are loose.
	ofThePast bool

	net    network
	shape  pacing.Shape
	prices pacing.Prices
	prober *prober
	ticket ticket
	habit  habit
	ownLag func() time.Duration // how long messages wait to be read now
	clock  clock.Clock          // as in Config, and within too
	within func(time.Duration, func()) bool
	rand   *rand.Rand
	stats  *Stats
	turns  *turns
	wake   func() // asks the caller to call Step
}

func shapeOf(req *Request) pacing.Shape {
	return pacing.Shape{Limit: req.Page.Limit, Worded: req.Query.Has(query.Word, query.Phrase, query.Prefix, query.Tags, query.IDs)}
}

// schedule returns the time limits of a stage that begins now.
func (j *job) schedule(now time.Duration) pacing.Schedule {
	s := pacing.Schedule{Shape: j.shape, Began: now, Ends: never, Lag: j.lag}
	s.Tight = j.prober.keys() <= 1 && !j.Query.Has(query.Prefix, query.IDs, query.Not, query.Property, query.ID)
	s.Tight = s.Tight && !j.ofThePast
	j.hasten(now, &s)
	return s
}

// hasten moves a schedule's end earlier, to leave a little of the deadline for writing the reply, and more if this process has to
// wait for a CPU. It returns that end.
func (j *job) hasten(now time.Duration, s *pacing.Schedule) time.Duration {
	s.Ends = min(s.Ends, j.deadline-min(j.Deadline/32, 15*time.Millisecond)-min(j.margin(now), j.mostMargin()))
	j.ends = s.Ends
	return s.Ends
}

func (j *job) patience(rtt time.Duration) time.Duration { return pacing.Patience(rtt, j.lag) }

// network is how a stage reaches other members.
type network interface {
	// send sends a request. Subject is a number of the stage's choice, which comes back in onReply or onFailure. Silent
	// says that the member's beats have stopped, which shortens the wait for it. The network adds the query to the
	// payload of an OpSearch or an OpStats, in a form that the machine reads.
	send(now time.Duration, to wire.NodeID, subject int, silent bool, req ask.Request)
	// route returns what is known of the machine that a request to a member would go to.
	route(to wire.NodeID) route
	routeTo(to wire.MachineID) route
	// blame counts and reports a reply that no sound member would have sent.
	blame(from wire.NodeID, fault error)
	// giveUp fails every request that is still open.
	giveUp(now time.Duration)
}

// route is the state of the link to a machine, and how that machine has answered lately. It decides only whom to ask
// and how long to wait, and never rules a member out.
type route struct {
	wire.Path
	peer
}

// delay returns the time to allow for a reply with no work in it.
func (r route) delay(now time.Duration) time.Duration {
	return r.RTT + r.loadAt(now) + time.Duration(one(r.halts()))*wire.HaltTime
}

// halts reports whether a distant machine often stands still.
func (r route) halts() bool { return r.Halting && r.RTT > tuned.CheapTrip }

// down reports whether the member is believed to have stopped.
func (r route) down() bool { return r.State == wire.Down || r.stalled }

// doubtful reports whether the member is down, or has left some search's request unanswered for long.
func (r route) doubtful(now time.Duration) bool {
	return r.down() || r.owedSince > 0 && now-r.owedSince > stallAfter+2*r.RTT
}
