package sim

import "time"

const (
	// Events beyond usualEvents a second for each machine are an excess, which quieter seconds make up for, but never in advance.
	usualEvents = 30
	// maxSmallExcess is the excess that makes a storm in a small alliance, once it has had twice as many events in all.
	// Faults may breed during the first half of those, on purpose; see meddle.
	maxSmallExcess = 75_000
	// smallNodes is the most nodes for which that limit holds. Faults can admit many more, and it then grows in proportion,
	// so that the run is judged to its end.
	smallNodes = 32
	// maxIdleEvents is the most a second for each machine of an alliance that has healed, and has no clients. The busiest need 20.
	maxIdleEvents = 50
)

// storms ends a run whose messages or steps breed.
type storms struct {
	excess    uint64
	maxExcess uint64        // or zero for no limit
	before    uint64        // the events of a prelude
	allowedTo time.Duration // the last whole second that excess allows for
}

func (w *World) countEvent() {
	if w.scheduled++; w.maxExcess == 0 {
		return
	}
	for ; w.now >= w.allowedTo+time.Second; w.allowedTo += time.Second {
		w.excess -= min(w.excess, usualEvents*w.eventsAMessage()*w.machineCount())
	}
	limit := w.maxExcess * uint64(max(len(w.Nodes), smallNodes)) / smallNodes
	if w.excess++; w.excess >= limit && w.scheduled >= 2*limit {
		w.violate("a storm has made %d more events than usual, with %d machines and %d rosters", w.excess, w.machineCount(), w.alliance.Roster.Number)
	}
}

func (w *World) machineCount() uint64 { return uint64(len(w.Machines()) + w.shelfCount()) }

// checkBudget bounds the events of a whole run, and so catches waste that is too thin to be a storm. A mirror counts as a shelf does.
func (w *World) checkBudget() {
	machines := w.machineCount() + uint64(max(smallNodes-len(w.Nodes), 0))
	if budget := 2 * w.maxExcess * machines / smallNodes; budget > 0 && w.scheduled-w.before >= budget {
		w.violate("the run took %d events, over its budget of %d", w.scheduled-w.before, budget)
	}
}

// prelude plays minutes that come before a usual run, for whose length the budget is made. They have a budget of their own, by the second.
func (w *World) prelude(play func()) {
	events, began := w.scheduled, w.now
	play()
	w.before = w.scheduled - events
	seconds := uint64((w.now-began)/time.Second) + 1
	if budget := usualEvents * seconds * w.machineCount(); w.before >= budget {
		w.violate("the prelude took %d events, over its budget of %d", w.before, budget)
	}
}

// checkQuiet requires that no storm of messages or steps outlasts the faults.
func (w *World) checkQuiet() {
	const seconds = 5
	before := w.scheduled
	w.Advance(seconds * time.Second)
	rate := (w.scheduled - before) / seconds / w.machineCount()
	if rate > maxIdleEvents*w.eventsAMessage() {
		w.violate("each idle machine causes %d events a second", rate)
	}
}
