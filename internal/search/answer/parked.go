package answer

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"tidewater/internal/transport/ask"
)

// Parked replies take at most maxParkedBytes. One counts as parkedOverhead more than its payload.
const maxParkedBytes, parkedOverhead = 64 << 20, 256

// parked is the replies that were read at a write sequence which may not be shown yet (Config.Showable). They hold no
// worker and no snapshot.
type parked struct {
	mu      sync.Mutex
	replies []parkedReply
	bytes   int
}

type parkedReply struct {
	ask.Reply
	job *job
	seq uint64
}

func (r *parkedReply) size() int { return len(r.Payload) + parkedOverhead }

// park keeps a reply that was read at seq, and reports false if it is to be sent now. If there is no room, it makes the reply a refusal.
func (a *Answerer) park(j *job, reply *ask.Reply, seq uint64) bool {
	if a.cfg.Showable == nil || seq <= a.cfg.Showable() {
		return false
	}
	p, r := &a.parked, parkedReply{*reply, j, seq}
	r.Payload = bytes.Clone(r.Payload)
	p.mu.Lock()
	defer p.mu.Unlock()
	switch {
	case seq <= a.cfg.Showable(): // Release has run meanwhile, and may not run again
		return false
	case p.bytes+r.size() > maxParkedBytes:
		a.refuseParked(reply)
		return false
	}
	a.Stats.Parked.Add(1)
	p.replies, p.bytes = append(p.replies, r), p.bytes+r.size()
	a.cfg.WakeRelease()
	return true
}

func (a *Answerer) refuseParked(reply *ask.Reply) {
	a.Stats.Shed.Add(1)
	reply.Status, reply.Payload = ask.Busy, nil
}

// Release sends the parked replies that may now be shown, and refuses those whose deadline has come. It returns how long
// until the next deadline, if any reply is still parked. It must be called after each rise of Config.Showable.
func (a *Answerer) Release(now time.Duration) (wait time.Duration, pending bool) {
	var due []parkedReply
	p := &a.parked
	p.mu.Lock()
	showable := a.cfg.Showable()
	p.replies = slices.DeleteFunc(p.replies, func(r parkedReply) bool {
		if left := r.job.Deadline - now; r.seq > showable && left > 0 {
			if !pending || left < wait {
				wait, pending = left, true
			}
			return false
		}
		due, p.bytes = append(due, r), p.bytes-r.size()
		return true
	})
	p.mu.Unlock()
	for _, r := range due {
		if now >= r.job.Deadline {
			a.refuseParked(&r.Reply)
		}
		a.reply(r.job, r.AppendFor(nil, &r.job.Work))
	}
	return wait, pending
}
