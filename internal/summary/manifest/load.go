package manifest

import (
	"time"

	"tidewater/internal/model/record"
)

const (
	// Writes of bulkRecords or more are a bulk load, which is summarised once it pauses for minCalm, or has gone
	// on for loadCalms times that. Keepers must fetch the result, so each time that the load turns out
	// to go on, the pause that counts doubles, up to congestedCalm. In a large alliance it becomes twice the one just seen,
	// up to maxCalm. In a congested network it starts from congestedCalm.
	bulkRecords   = 64
	minCalm       = 700 * time.Millisecond
	congestedCalm = 16 * minCalm
	maxCalm       = 2 * congestedCalm
	loadCalms     = 16
	// Writes get a tier with each version up to keyedRate records a second, and keyedBurst at once. Each such record is
	// merged and sent several times, so it is far cheaper to read a faster load from the store once it pauses.
	keyedRate, keyedBurst = 2000, 8192
	// Many members may be loading at once in a large alliance. There, writes of loadRecords or more get tiers only at
	// leastLoadRate, or at the rate that would double the archive in doublingTime.
	loadRecords, leastLoadRate = 256, 50
	doublingTime               = 30 * time.Minute
	// recordText is how many bytes of text count as one more record.
	recordText = 1 << 10
)

// load follows the writes that are large or come fast.
type load struct {
	writes  int           // bulk ones that are unfinished
	ended   bool          // one has, since the last look at the time
	lastAt  time.Duration // when one was last seen
	calm    time.Duration // how long a pause ends the load
	waiting bool          // a job is waiting for that
	since   time.Duration // and has been since then
	folded  bool          // a job has taken the load for ended

	fast bool // a write of this load was beyond its rate

	all, large allowance
	countedAt  time.Duration
}

// allowance limits a rate of records.
type allowance struct{ spent, burst float64 }

func (a *allowance) refill(seconds, rate, burst float64) {
	a.spent, a.burst = max(a.spent-seconds*rate, 0), burst
}

func (a *allowance) spend(records int) (within bool) {
	a.spent += float64(records)
	within, a.spent = a.spent <= a.burst, min(a.spent, a.burst)
	return within
}

// affords counts a write, and reports whether it is to have its keys in the next version.
func (l *load) affords(records []*record.Record) bool {
	text := 0
	for _, r := range records {
		text += len(r.Text)
	}
	within := len(records) < loadRecords || l.large.spend(len(records))
	if within = l.all.spend(len(records)+text/recordText) && within; !within {
		l.ended, l.fast = true, true
	}
	return within
}

// observe is called with the time before each use, the state and size of the alliance, and the records of the archive.
func (l *load) observe(now time.Duration, congested, large bool, records int64) {
	seconds, largeRate := max(now-l.countedAt, 0).Seconds(), float64(keyedRate)
	if congested || large {
		largeRate = max(float64(records)/doublingTime.Seconds(), leastLoadRate)
	}
	l.all.refill(seconds, keyedRate, keyedBurst)
	l.large.refill(seconds, largeRate, 2*loadRecords+largeRate*briskPace.Seconds())
	if l.countedAt = max(l.countedAt, now); !l.ended && l.writes == 0 {
		l.fast = l.fast && now < l.lastAt+l.calm
		return
	}
	switch {
	case l.calm == 0 || now-l.lastAt > 2*maxCalm:
		l.calm = minCalm
	case l.folded && !large:
		l.calm = min(2*l.calm, congestedCalm)
	case l.folded:
		l.calm = min(2*max(l.calm, now-l.lastAt), maxCalm)
	}
	if congested {
		l.calm = max(l.calm, congestedCalm)
	}
	l.ended, l.folded, l.lastAt = false, false, now
}

// untilCalm returns how long until the load has paused, or has gone on for too long to wait for.
func (l *load) untilCalm(now time.Duration) time.Duration {
	if !l.waiting {
		l.waiting, l.since = true, now
	}
	longest := loadCalms * l.calm
	if l.fast {
		longest = max(longest, loadCalms*congestedCalm)
	}
	return min(l.lastAt+l.calm, l.since+longest) - now
}

// untilMerged is untilCalm for a fold, which also gives the store time to merge so many of the load's records. Their words
// then take a third of the work. The store does not say when it is done, so the wait is in steps.
func (l *load) untilMerged(now time.Duration, records int64) time.Duration {
	const leastRecords, tidyTime, perRecord = 1 << 15, 5 * time.Second, 20 * time.Microsecond
	calm := l.untilCalm(now)
	if records < leastRecords {
		return calm
	}
	merged := l.lastAt + tidyTime + time.Duration(records)*perRecord
	return max(calm, min(minCalm, merged-now, l.since+loadCalms*congestedCalm-now))
}
