package answer

import (
	"slices"
	"time"

	"tidewater/internal/model/idset"
)

const (
	// maxLingering bounds the memory of lingering at 8 MiB, in ids. An ask counts as askIDs more than it has.
	maxLingering, askIDs = 1 << 20, 64
	// lingerSweep is the time between searches for the asks that no planner has ended.
	lingerSweep = time.Second
)

// lingering is the records that planners have yet to get to their clients, by the ask that fetched them. A planner's
// kernel sends what it was given however long its network takes, and even while the planner is paused. So these are held
// until the planner says that they have arrived, or for ask.Linger. The zero value is empty.
type lingering struct {
	asks    map[askName]lingerer
	size    int
	sweepAt time.Duration
}

type lingerer struct {
	ids   idset.Set
	until time.Duration
}

// add reports false if there is no room.
func (l *lingering) add(name askName, ids []uint64, now, until time.Duration) bool {
	if now >= l.sweepAt {
		l.sweep(now)
	}
	if l.size+len(ids)+askIDs > maxLingering {
		return false
	}
	before := l.remove(name) // an ask is sent again if its link breaks
	all := idset.Of(slices.Concat([]uint64(before.ids), ids))
	l.asks[name], l.size = lingerer{all, max(before.until, until)}, l.size+len(all)+askIDs
	return true
}

func (l *lingering) remove(name askName) lingerer {
	held, found := l.asks[name]
	if found {
		l.size -= len(held.ids) + askIDs
		delete(l.asks, name)
	}
	return held
}

func (l *lingering) sweep(now time.Duration) {
	if l.sweepAt = now + lingerSweep; l.asks == nil {
		l.asks = map[askName]lingerer{}
	}
	for name, held := range l.asks {
		if held.until <= now {
			l.remove(name)
		}
	}
}

// end returns a time from which none of ids lingers.
func (l *lingering) end(ids idset.Set) (until time.Duration) {
	all := ids.HasAny([]uint64{anyHash})
	for _, held := range l.asks {
		if held.until > until && (all || held.ids.Overlaps(ids)) {
			until = held.until
		}
	}
	return until
}
