package planner

import (
	"time"

	"tidewater/internal/search/planner/pacing"
	"tidewater/internal/transport/ask"
)

// One step stops once it has sent and checked stepBytes, or sent stepAsks requests, so that the deadline is tested
// often even in a huge search or on a busy CPU.
const stepBytes, stepAsks = 1 << 20, 32

// fanout is the part of a stage that sends its requests to members. The stage posts a request, and the fanout sends it in
// this step or a later one, counts it as open until the stage settles it, and gives up on all when the time has ended.
type fanout struct {
	*job
	times  pacing.Schedule
	outbox []letter
	open   int // members with a pending request
	work   int // bytes sent and checked in this step
}

// asking is the state of a stage's requests to one member.
type asking struct {
	asks    int  // sent so far
	pending bool // the last that was posted has had neither a reply nor a failure
}

// letter is a request that is yet to be sent.
type letter struct {
	to     *target
	state  *asking
	member int // the stage's number for the target
}

// composer is a stage that has a fanout.
type composer interface {
	// compose returns the request that is due to a member, and its subject for network.send. The member's asks include it.
	compose(member int) (subject int, req ask.Request)
}

func newFanout(now time.Duration, j *job) fanout { return fanout{job: j, times: j.schedule(now)} }

// reach notes a member that may be asked, and returns the route to it.
func (f *fanout) reach(t *target) route {
	r := f.net.route(t.id)
	f.times.Slowest = max(f.times.Slowest, r.RTT)
	return r
}

func (f *fanout) post(to *target, state *asking, member int) {
	f.outbox, f.open, state.pending = append(f.outbox, letter{to, state, member}), f.open+one(!state.pending), true
}

// settle ends the wait for a member's request.
func (f *fanout) settle(state *asking) { f.open, state.pending = f.open-one(state.pending), false }

// ends returns when the schedule does, which may be earlier than before.
func (f *fanout) ends(now time.Duration) time.Duration { return f.hasten(now, &f.times) }

// beginStep reports whether a stage that ends at some time has any left. If not, it fails every open request.
func (f *fanout) beginStep(now, ends time.Duration) bool {
	if f.work = 0; now >= ends {
		f.net.giveUp(now)
	}
	return now < ends
}

// flush sends as much of the outbox as this step may, and reports whether that was all.
func (f *fanout) flush(now time.Duration, stage composer) bool {
	for ; len(f.outbox) > 0 && f.work < stepBytes; f.outbox = f.outbox[1:] {
		l := f.outbox[0]
		first := !l.to.asked
		l.to.asked, l.state.asks = true, l.state.asks+1
		subject, req := stage.compose(l.member)
		if first && f.Asked != nil && req.Op != ask.OpStats {
			f.Asked.Add(1)
		}
		req.After, f.work = l.to.after, f.work+max(len(req.Payload)+len(f.encoded), stepBytes/stepAsks)
		f.net.send(now, l.to.id, subject, l.to.silent && l.to.manifest != nil && l.state.asks == 1, req)
	}
	return len(f.outbox) == 0
}
