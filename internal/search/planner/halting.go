package planner

import (
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

// Admission reacts to each long wait as to the start of an overload: it refuses searches, and ends the others early by up to two
// thirds of their deadline. Among near members a search fits in the rest. Among distant ones none does, so a machine that halts
// by habit would complete few. While it has little to do and the others are calm, it therefore goes by its usual wait alone.
const (
	// usualWaits is how many of those its searches end early.
	usualWaits = 3
	// searchWork is what one of them counts for against having little to do.
	searchWork = 2 * time.Millisecond
	// A step that comes halted after its time waits readTime, so that the replies which arrived meanwhile are read first.
	halted, readTime = 10 * time.Millisecond, time.Millisecond
)

// habit is what a search knows of its own machine's halts. It is zero unless they are to be borne.
type habit struct {
	halts  bool
	margin time.Duration
	read   bool // the last step only waited for readTime
}

func (p *Planner) habitAt(now time.Duration, r *roster.Roster, line wire.Path) habit {
	p.cfg.Admission.Worked(now-searchWork, now)
	if !p.cfg.Admission.MerelySlow(now) || !p.mostAreDistant(r) {
		return habit{}
	}
	return habit{halts: true, margin: usualWaits * time.Duration(line.UsualWaitMS) * time.Millisecond}
}

// mostAreDistant judges by the first members of a roster.
func (p *Planner) mostAreDistant(r *roster.Roster) bool {
	sample, far := r.Members[:min(len(r.Members), looked)], 0
	for i := range sample {
		far += one(p.cfg.Net.Path(leaderOf(sample[i].ID)).RTT > tuned.Distant/2)
	}
	return 2*far >= len(sample)
}

// readsFirst reports whether a step that is so late should wait for readTime.
func (h *habit) readsFirst(late time.Duration) bool {
	h.read = h.halts && !h.read && late > halted
	return h.read
}
