package node

import (
	"cmp"
	"context"
	"runtime"
	"sync"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/cpu"
	"tidewater/internal/base/tuning"
	"tidewater/internal/transport/admission"
)

const (
	// A background step that runs for longStep is given a thread of its own.
	longStep = 20 * time.Millisecond
	// A queue of asks as long as longQueue is given one more, for loanTime.
	longQueue = 10 * time.Millisecond
	loanTime  = 5 * time.Second
	// A shelf is given one more for briefLoan beyond a long search or a queue. Those come every few seconds, and
	// the thread then costs about as many wake-ups as taking it back and lending it again would.
	briefLoan = 100 * time.Millisecond
)

// threads raises a tuned node's GOMAXPROCS while there is work for more. Nodes that share a
// machine start with few, since idle threads spin. But Go gives each busy
// goroutine 10 ms in turn, so one merge on the only thread would hold up every ask.
type threads struct {
	mu         sync.Mutex
	base, lent int
	forLoad    int // as many as suit its use of CPU, unless it has borrowed; zero until that is known
	// Each of these is made once at a time.
	forQueue, forStarved, forLasting, forCommand loan
}

func (t *threads) lend(n int) {
	if !tuning.On() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lent += n
	t.applyLocked()
}

func (t *threads) applyLocked() {
	if t.base == 0 {
		t.base = runtime.GOMAXPROCS(0)
	}
	n := cmp.Or(t.forLoad, t.base)
	if t.base >= sharedThreads {
		n = max(n, t.base)
	} else if t.lent > 0 {
		n = max(min(max(n, t.base)+t.lent, runtime.NumCPU()), t.base)
	}
	runtime.GOMAXPROCS(n)
}

// A tuned process has enough threads for each to be busy for under mostBusy of its time. It gives some up once the rest would
// have been half as busy at restLooks looks in a row. While a thread is idle, each message that ends a sleep wakes two, and
// one of them only to look for work (journal/wake-ups.md).
const mostBusy, restLooks = 0.7, 3

// threadsFor returns how many threads a process needs that uses so many cores.
func threadsFor(cores float64) int { return min(int(cores/mostBusy)+1, runtime.NumCPU()) }

// follow gives a tuned process the threads that suit its load. A crowded node does without, since looking would wake it.
func (t *threads) follow(ctx context.Context, share *cpu.Share) {
	began, has, idle := time.Now(), runtime.GOMAXPROCS(0), 0
	for tuning.On() && !tuning.Crowded() && clock.Sleep(ctx, time.Second) {
		cores, had := share.At(time.Since(began)), has
		if idle++; threadsFor(2*cores) >= has {
			has, idle = max(has, threadsFor(cores)), 0
		} else if idle >= restLooks {
			has, idle = threadsFor(2*cores), 0
		}
		if has != had {
			t.mu.Lock()
			t.forLoad = has
			t.applyLocked()
			t.mu.Unlock()
		}
	}
}

// sharedThreads is the GOMAXPROCS from which a node needs no loans.
const sharedThreads = 4

// lendIfLong comes before a step that may be long, and ended after it.
func (t *threads) lendIfLong() (ended func()) {
	tuning.WakeMonitor()
	loan := time.AfterFunc(longStep, func() { t.lend(1) })
	return func() {
		if !loan.Stop() {
			t.lend(-1)
		}
	}
}

// loan is some threads that are lent until they have not been wanted for a while.
type loan struct {
	mu   sync.Mutex
	ends *time.Timer
}

// lendAWhile makes a loan, or extends it. Each change of GOMAXPROCS waits for any collection to end, and stops the world,
// which takes a starved process several turns on a core. So the caller does not wait, and a loan is not ended only to be made again.
func (t *threads) lendAWhile(l *loan, n int, length time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ends != nil && l.ends.Stop() {
		l.ends.Reset(length)
		return
	}
	go t.lend(n)
	l.ends = time.AfterFunc(length, func() { t.lend(-n) })
}

// lendForAsks follows the answer to an ask, if more wait. The kernel shares cores equally between
// threads, and without a loan the node that most searches need would get no more than any other.
func (n *front) lendForAsks() {
	if n.archive.Load() >= longQueue {
		n.threads.lendAWhile(&n.threads.forQueue, 1, loanTime)
	}
	n.lendIfStarved()
}

// lendIfStarved follows the admission of a search or a write, and the answer to an ask.
func (n *front) lendIfStarved() {
	if !tuning.On() {
		return
	}
	now := n.clock().Mono
	if processWeight.follow(now); n.plans.Admission.Starved(now) {
		n.threads.lendAWhile(&n.threads.forStarved, admission.Loan, admission.LoanTime)
	}
}

// lendForLastingAsks leaves a thread idle beside the two long asks that one core may run. Go looks for
// messages at once only while it has an idle thread, and otherwise every 10 ms.
func (t *threads) lendForLastingAsks() { t.lendAWhile(&t.forLasting, 2, time.Second) }

// lendForShelf is a shelf's server.Config.Pressed.
func (t *threads) lendForShelf(command bool) {
	switch tuning.WakeMonitor(); {
	case !tuning.On():
	case command:
		t.lendAWhile(&t.forCommand, 1, loanTime)
	default:
		t.lendAWhile(&t.forQueue, 1, briefLoan)
	}
}
