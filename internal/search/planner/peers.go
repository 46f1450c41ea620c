package planner

import (
	"cmp"
	"math"
	"sync"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/transport/ask"
)

const (
	// loadMemory is how long a reported load is believed.
	loadMemory = 5 * time.Second
	// heardMemory is how long a reply shows that a silent node is running.
	heardMemory = 30 * time.Second
	// restTime is how long a swamped machine is left to reply to its last request.
	restTime = 3 * time.Second
	// The quickest way from a machine may lengthen by one part in drift of the time, since clocks drift and routes change.
	drift = 500
)

// peer is what past requests have shown of one machine. Each reply from it resets every field but the last three.
type peer struct {
	heardAt time.Duration // of the last reply; zero for none
	load    time.Duration // the wait in its queue, as it last reported
	rate    uint64        // its asks a second, as it last reported
	// owedSince is when the first request since its last reply was sent; zero for none.
	owedSince time.Duration
	// stalled says that a search has given it up after a long wait, and nothing has come since.
	stalled bool
	askedAt time.Duration // of the last request
	refused bool          // the status of the last reply was not OK
	recalls bool          // as the last reply said
	// quickest is the least that this clock has been ahead of a reply's date as it was read. Zero stands for none.
	quickest time.Duration
	// slow is how long beyond its round trip it has lately taken over asks, for any reason, as it stood at timedAt.
	slow, timedAt time.Duration
}

func (p peer) loadAt(now time.Duration) time.Duration {
	if now-p.heardAt > loadMemory {
		return 0
	}
	return p.load
}

// slowAt fades, so that a machine which is passed over gets another try.
func (p peer) slowAt(now time.Duration) time.Duration {
	return time.Duration(float64(p.slow) * math.Exp(-float64(max(now-p.timedAt, 0))/float64(heardMemory)))
}

func (p peer) rateAt(now time.Duration) float64 {
	if !p.heardLately(now) {
		return 0
	}
	return float64(p.rate)
}

func (p peer) heardLately(now time.Duration) bool {
	return p.heardAt > 0 && now-p.heardAt < heardMemory
}

// swamped reports whether the machine has stalled on more than a single request, which may have been lost.
func (p peer) swamped(now time.Duration) bool {
	return p.stalled && p.owedSince > 0 && (p.refused || p.askedAt-p.owedSince >= stallAfter) && now-p.askedAt < restTime
}

// peers holds the peer of each machine, for all searches. It is safe for concurrent use.
type peers struct {
	mu   sync.Mutex
	byID []peer // by MachineID.Index
}

// at returns a peer's slot. The caller holds mu.
func (ps *peers) at(id wire.MachineID) *peer {
	if short := id.Index() + 1 - len(ps.byID); short > 0 {
		ps.byID = append(ps.byID, make([]peer, short)...)
	}
	return &ps.byID[id.Index()]
}

func (ps *peers) get(id wire.MachineID) peer {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return *ps.at(id)
}

// heard returns how much longer the reply took to come than the quickest, if that is known. One that seems to have taken over
// the longest that it can have shows that its sender's clock was set back.
func (ps *peers) heard(id wire.MachineID, now time.Duration, reply *ask.Reply, longest time.Duration) (transit time.Duration, known bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.at(id)
	var quickest time.Duration
	if reply.Date != 0 {
		ahead := now - time.Duration(reply.Date)*time.Microsecond
		if quickest, known = ahead, p.quickest != 0 && ahead-p.quickest <= longest; known {
			quickest = min(ahead, p.quickest+(now-p.heardAt)/drift)
		}
		transit = ahead - quickest
	}
	*p = peer{quickest: quickest, slow: p.slow, timedAt: p.timedAt, heardAt: now, rate: reply.Rate, load: time.Duration(reply.Load) * time.Millisecond, refused: reply.Status != ask.OK, recalls: reply.Recalls}
	return transit, known
}

// timed notes how long beyond its round trip a machine has taken over an ask, or has at least taken if it has yet to answer.
// One slow reply says more than one quick one, since a starved machine has many of both.
func (ps *peers) timed(id wire.MachineID, now, took time.Duration, answered bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.at(id)
	if p.slow, p.timedAt = p.slowAt(now), now; took > p.slow {
		p.slow += (took - p.slow) / 2
	} else if answered {
		p.slow += (max(took, 0) - p.slow) / 8
	}
}

// asking notes a request to a peer.
func (ps *peers) asking(id wire.MachineID, now time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p := ps.at(id)
	p.owedSince, p.askedAt = cmp.Or(p.owedSince, now), now
}

// linkBroke stops counting a peer's requests as unanswered, since they may never have reached it.
func (ps *peers) linkBroke(id wire.MachineID) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.at(id).owedSince = 0
}

// stall marks a peer as stalled, unless it has replied to anything since the time sent.
func (ps *peers) stall(id wire.MachineID, sent time.Duration) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if p := ps.at(id); p.heardAt <= sent {
		p.stalled = true
	}
}
