package planner

import (
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/transport/admission"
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
	borne  bool // they are no sign of an overload, so the other members have no lag
	halts  bool // they are long and many, and the machine has little to do
	margin time.Duration
	read   bool // the last step only waited for readTime
}

func (p *Planner) habitAt(now time.Duration, line wire.Path) habit {
	control := p.cfg.Admission
	if line.Halting {
		if control.Worked(now-searchWork, now); control.MerelySlow(now) && control.Distant(now) {
			return habit{borne: true, halts: true, margin: usualWaits * time.Duration(line.UsualWaitMS) * time.Millisecond}
		}
	}
	return habit{borne: control.MerelyStalls(now)}
}

// readsFirst reports whether a step that is so late should wait for readTime. In an overload that has begun since the
// search did, it would then be as late again.
func (j *job) readsFirst(now, late time.Duration) bool {
	h := &j.habit
	h.read = !h.read && late > halted && (h.halts || h.borne && late < admission.Target && j.ticket.control.MerelyStalls(now))
	return h.read
}
