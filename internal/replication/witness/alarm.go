package witness

import "time"

// alarm is when the next Tick is due. Each Tick sets it anew, and whatever waits for a time then brings it forward.
type alarm struct{ due time.Duration }

func (a *alarm) set(at time.Duration) { a.due = at }

// dueBy asks for the next Tick no later than at.
func (a *alarm) dueBy(at time.Duration) { a.due = min(a.due, at) }
