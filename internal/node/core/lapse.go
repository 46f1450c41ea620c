package core

import (
	"errors"
	"time"

	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
)

// An embargo ends by an entry of the log, which moves the archive's clock past it. Whichever machine leads writes that.
// Such an entry also takes back a clock that is ahead.

const (
	// lapseGap is the least time between two such entries, so that many embargoes share one.
	lapseGap = 3 * time.Second
	// lapsePoll is how soon a step of the time of day is noticed.
	lapsePoll = 10 * time.Second
)

var errOverdue = errors.New("an embargo has ended, or a clock is wrong. The archive answers for its records again once other members confirm the time, and it can take a write")

// lapser is the state of the Lapsing task.
type lapser struct {
	write  *Write // nil unless one is under way
	nextAt time.Duration
}

// lapse is one step of the Lapsing task.
func (r *replica) lapse(archive Archive) time.Duration {
	l, now := &r.lapser, r.cfg.Clock()
	if l.write == nil {
		until, set := r.Publisher.Until(), r.Store.Clock()
		switch next := r.nextClock(set); {
		case next < set:
		case until == 0:
			return lapsePoll
		case until <= set:
			r.cfg.Wake(Summarising)
			return lapseGap
		case next < until && int64(until) <= now.Wall: // for the neighbours to confirm
			return lapseGap / 10
		case next < until:
			return time.Duration(min(int64(until-next), lapsePoll.Microseconds())) * time.Microsecond
		}
		switch {
		case now.Mono < l.nextAt:
			return l.nextAt - now.Mono
		case archive.Route() == There:
			return lapseGap
		}
		l.write = archive.NewWrite([]store.Op{store.LapseOp()}, 0, func() { r.cfg.Wake(Lapsing) })
	}
	for l.write.State() < Holding {
		if wait := l.write.Step(); wait > 0 {
			return wait
		}
	}
	pause := lapseGap
	if _, err := l.write.Outcome(); err != nil { // clients' writes meet the error too, and Ready tells of one that lasts
		pause = lapseGap / 10
	}
	l.write, l.nextAt = nil, r.cfg.Clock().Mono+pause
	return 0
}

// judgeOwn is a mirror's planner.Config.JudgeSelf. It proves nothing unless the mirror holds every acknowledged write.
func (m *Mirror) judgeOwn(p *manifest.Pruner) (j manifest.Judgement, current bool) {
	s := m.serving.Load()
	if current = s.Publisher != nil && m.Follower.Current(); s.governed() {
		_, err := s.Register.Read(m.cfg.Clock())
		current = err == nil
	}
	if current {
		j = s.Publisher.JudgeOwn(p)
	}
	return j, current
}
