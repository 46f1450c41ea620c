package planner

import (
	"iter"
	"time"

	"tidewater/internal/search/planner/pacing"
)

// proofTime is the time before the end by which a keeper must be asked for a silent target's proofs.
const proofTime = 250 * time.Millisecond

// silenceGap is the least time between two rounds of probes for the silent, so that many who fall silent one by one share them.
const silenceGap = 80 * time.Millisecond

// silence finds the targets that were asked and have not answered, and gets their proofs, so that a slow or stopped
// archive with nothing for the answer does not spoil it. A stage calls asked and failed for each target, and prove at each step.
type silence struct {
	checkAt time.Duration // no target is due before this
	targets int           // that were asked
}

// asked sets when a target counts as silent: once it is overdue, or sooner if its proofs would then come too late.
func (s *silence) asked(now time.Duration, times *pacing.Schedule, t *target, r route) {
	s.targets++
	if t.silentAt = never; t.judgement.Open == 0 {
		return
	}
	switch overdue := now + r.overdueAfter(now) + hedgeAfter + 6*times.Lag; {
	case r.doubtful(now):
		t.silentAt = now
	case t.copies.naming != nil && now+r.RTT < times.Ends-tuned.Turnaround: // another machine is asked first
		t.silentAt = max(overdue, times.Ends-proofTime)
	default:
		t.silentAt = min(overdue, max(times.Ends-proofTime, min(now+pacing.Patience(r.RTT, times.Lag), times.Midway())))
	}
	s.checkAt = min(s.checkAt, t.silentAt)
}

func (s *silence) failed(t *target) { t.silentAt, s.checkAt = 0, 0 }

// prove buys the proofs of the silent among some targets. needed yields those whose answers are still needed.
func (s *silence) prove(now time.Duration, p *prober, needed iter.Seq[*target]) {
	if now < s.checkAt {
		return
	}
	if s.checkAt = now + silenceGap; s.general(now, needed) {
		return
	}
	s.checkAt = never
	for t := range needed {
		if now+together >= t.silentAt {
			p.insist(t)
		} else {
			s.checkAt = min(s.checkAt, t.silentAt)
		}
	}
	if p.buy(now, noFloor, never) {
		s.checkAt = max(s.checkAt, now+silenceGap)
	}
}

// general reports whether most targets are overdue. The fault is then in this machine or its line, and probes would add to it.
func (s *silence) general(now time.Duration, needed iter.Seq[*target]) bool {
	overdue := 0
	for t := range needed {
		overdue += one(t.reason == "" && now+together >= t.silentAt)
	}
	return overdue > max(s.targets/2, tuned.Leaders)
}

// proves reports whether a proof about any of some targets is on its way.
func (p *prober) proves(targets iter.Seq[*target]) bool {
	if p.open > 0 {
		for t := range targets {
			if t.inquiries > 0 {
				return true
			}
		}
	}
	return false
}
