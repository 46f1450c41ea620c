package admission

import "time"

const (
	// behind is a wait at which a search no longer fits the default deadline, if each of its waits is as long.
	behind = 3 * Target
	// standing is how long a backlog must last to be no mere pause.
	standing = interval / 2
)

// backlog is a spell of long waits for the CPU. A price takes a few intervals to answer a surge, and what is
// let in meanwhile makes replies late. So the rules that keep deadlines go by single waits, and by this.
type backlog struct {
	// began is when the spell's first wait was noted, and clears is when its queue should be gone.
	began, clears time.Duration
}

func (b *backlog) add(now, wait time.Duration) {
	if wait <= Target {
		return
	}
	// A starved node gets to its work in turns, and one spell must span them.
	if now > b.clears+2*interval {
		b.began = now
	}
	b.clears = max(b.clears, now+min(wait, maxWait))
}

// delay returns how long new work is likely to wait.
func (b *backlog) delay(now time.Duration) time.Duration { return max(b.clears-now, 0) }

// stands reports whether waits have been long for a while. What lay through a pause is all read at once, and does not count.
func (b *backlog) stands(now time.Duration) bool { return now-b.began >= standing && now <= b.clears }
