package tuning

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A chore is brief work that need not be on time. A crowded node does it when a message has woken it anyway, from choreEarly
// before it is due. Only at choreLate after that time does the node wake for it.
const choreEarly, choreLate = 5 * time.Millisecond, 15 * time.Millisecond

type chore struct {
	due time.Duration
	do  func()
}

// chores is those that wait. Their times count from began.
type chores struct {
	began time.Time
	first atomic.Int64 // when the first is due

	mu       sync.Mutex
	waiting  []chore // the soonest first
	setAlarm func(time.Duration)
}

// newChores returns nil if the system has no alarm for them.
func newChores() *chores {
	c := &chores{began: time.Now()}
	c.first.Store(math.MaxInt64)
	var err error
	if c.setAlarm, err = newAlarm(c.run); err != nil {
		return nil
	}
	return c
}

// processChores is nil unless the node is crowded.
var processChores = func() *chores {
	if !Crowded() {
		return nil
	}
	return newChores()
}()

// AfterAbout calls do, which must not block, on another goroutine after about d.
func AfterAbout(d time.Duration, do func()) {
	if processChores != nil {
		processChores.add(d, do)
	} else {
		time.AfterFunc(d, do)
	}
}

// DoChores makes the calls of AfterAbout that are about due. The caller holds no lock.
func DoChores() {
	if processChores != nil {
		processChores.run()
	}
}

func (c *chores) add(d time.Duration, do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	now, at := time.Since(c.began), len(c.waiting)
	for at > 0 && c.waiting[at-1].due > now+d {
		at--
	}
	if c.waiting = slices.Insert(c.waiting, at, chore{now + d, do}); at == 0 {
		c.awaitFirstLocked(now)
	}
}

func (c *chores) awaitFirstLocked(now time.Duration) {
	if len(c.waiting) == 0 {
		c.first.Store(math.MaxInt64)
		c.setAlarm(0)
		return
	}
	due := c.waiting[0].due
	c.first.Store(int64(due))
	c.setAlarm(max(due+choreLate-now, 1))
}

func (c *chores) run() {
	if c.first.Load() == math.MaxInt64 {
		return
	}
	for now := time.Since(c.began); c.anyDue(now); {
		if do := c.take(now); do != nil {
			do()
		}
	}
}

func (c *chores) anyDue(now time.Duration) bool { return c.first.Load() <= int64(now+choreEarly) }

// take returns nil if another goroutine has just taken the last that was due.
func (c *chores) take(now time.Duration) (do func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.anyDue(now) {
		do = c.waiting[0].do
		c.waiting = slices.Delete(c.waiting, 0, 1)
		c.awaitFirstLocked(now)
	}
	return do
}
