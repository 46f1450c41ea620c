package register

import (
	"math"
	"time"

	"tidewater/internal/replication/rules"
)

// The times that decide only how soon things happen. Package rules has those on which safety rests.
const (
	renewEvery = time.Second
	// sweepEvery is how often a leader asks all of its witnesses, and so learns of one that has restarted.
	sweepEvery = 3 * time.Second
	// quietTime is how long nobody must have heard the leader before the second machine takes over.
	quietTime = rules.LeadTime
	// stuckTime is how long a round may stay uncommitted before its leader no longer counts as heard.
	stuckTime = 2 * time.Second
	// A request that is unanswered is repeated after retryLeast beyond its usual time, and then less often, down to renewEvery.
	retryLeast = 250 * time.Millisecond
	// overdueSlack and twice its usual time make a reply overdue.
	overdueSlack = 25 * time.Millisecond
	// While a round is uncommitted, the next begins after an eighth of the usual time, and no sooner than roundGap.
	roundGap = 5 * time.Millisecond
	// lingerTime is the longest that an acknowledgement waits for witnesses beyond the quorum.
	lingerTime = 250 * time.Millisecond
	// refreshEvery is how often an idle leader looks whether its manifest is outdated.
	refreshEvery = 10 * time.Second
)

// never is later than any time, and longAgo earlier. Neither overflows if a wait is added.
const never, longAgo = time.Duration(math.MaxInt64 / 2), time.Duration(math.MinInt64 / 2)

// within reports whether something of this age is surely younger than limit by another machine's clock too.
func within(age, limit time.Duration) bool { return age < limit-limit/32 }

// Epochs keep up with the clock, so that they rise even when every record of the last one is lost.
const (
	// FirstTick is when tick 1 began, and TickSeconds how long each lasts.
	FirstTick   = 1767225600 // 2026-01-01
	TickSeconds = 4
	// MaxEpoch is what a manifest's version has room for.
	MaxEpoch = 1<<29 - 1
)

// TickAt returns the lowest epoch or incarnation for a process at a time in microseconds. That is the clock's next tick,
// so it is above all that a forgotten process has shown to clients.
func TickAt(wall int64) uint64 {
	return uint64(min(max(wall/1e6-FirstTick, 0)/TickSeconds+1, MaxEpoch/2))
}
