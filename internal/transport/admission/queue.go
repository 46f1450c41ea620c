package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/wire"
)

const (
	// slice is how long a job may run before it counts as long. It is one of Go's turns, and several times what an ordinary ask takes.
	slice = 10 * time.Millisecond
	// A queue holds at most maxBytes, and an eighth of that for one member. A job counts as jobBytes more than it carries.
	maxBytes, maxMemberBytes, jobBytes = 128 << 20, maxBytes / 8, 8 << 10
)

// Job is some work that a member wants done by a deadline.
type Job[T any] struct {
	Work              T
	From              wire.MachineID
	Exchange          uint64 // of its wire.ReturnAddress
	ID                uint64 // that machine's name for it
	Bytes             int
	Arrived, Deadline time.Duration

	started time.Duration
	long    atomic.Bool
	placed  bool // it has one of the places for long jobs
	yields  bool // it was stopped to be run again later
	// cancelled says that the member no longer wants it.
	cancelled atomic.Bool
}

// member returns whose share the job counts against. A member's machines have one share between them.
func (j *Job[T]) member() wire.NodeID { return j.From.Member() }

// Long reports whether the job has outrun its slice, in this run or an earlier one.
func (j *Job[T]) Long() bool { return j.long.Load() }

// Cancelled reports whether the member no longer wants the job.
func (j *Job[T]) Cancelled() bool { return j.cancelled.Load() }

// Cancel is Queue.Cancel for a job that the queue is done with.
func (j *Job[T]) Cancel() { j.cancelled.Store(true) }

// flow is one member's waiting jobs, the earliest deadline first.
type flow[T any] struct {
	jobs   []*Job[T]
	bytes  int
	long   int // its long jobs, running or waiting
	placed int // those of them that have places
	// used is the service that the member has had, on the queue's virtual clock.
	used time.Duration
}

// Queue shares a node's workers fairly between members: the one that has used least goes next, so a
// greedy one delays mainly itself. Only some of the workers may be on long jobs, so short ones never
// wait for those, and members share those places too (long.go). It is safe for concurrent use.
type Queue[T any] struct {
	self  wire.NodeID
	cores int
	disk  Disk

	mu      sync.Mutex
	flows   []*flow[T] // by member
	waiting []*flow[T] // those with jobs
	jobs    int        // in the flows
	bytes   int
	long    []*Job[T] // those that wait for a place, the earliest deadline first
	placed  int
	rivals  int // members that have long jobs
	running []*Job[T]

	newest    newest
	lastStart time.Duration // of any short job
	spell     spell         // of the newest job's wait

	virtual time.Duration // used, of the flow that was served last
	most    time.Duration // used, of any flow
	cost    time.Duration // the smoothed time of a short job
	// round is the longest backlog of late, which was seen at roundAt.
	round, roundAt time.Duration
}

// NewQueue returns a queue for a machine of the member self, with so many cores.
func NewQueue[T any](self wire.NodeID, cores int) *Queue[T] {
	return &Queue[T]{self: self, cores: cores, disk: idleDisk{}}
}

// longPlaces lets long jobs use every core, and one wait for the disk.
func longPlaces(cores int) int { return cores + 1 }

// Workers returns how many goroutines should serve the queue of a node with so many cores.
func Workers(cores int) int { return cores + longPlaces(cores) }

// Push queues a job, or reports false if it would wait for over half of its time.
// The rest is for its reply's way back, and for a second round.
func (q *Queue[T]) Push(j *Job[T]) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	f := q.flowOf(j.member())
	// Each turn of this flow comes after one turn of every other.
	place, size := placeOf(f.jobs, j), j.Bytes+jobBytes
	ahead := min(q.jobs, (place+1)*len(q.waiting))
	if q.wait(ahead) > (j.Deadline-j.Arrived)/2 || f.bytes > 0 && f.bytes+size > maxMemberBytes || q.bytes+size > maxBytes {
		return false
	}
	if q.jobs == 0 {
		q.newest, q.lastStart = newest{}, j.Arrived
	}
	if len(f.jobs) == 0 {
		f.used, q.waiting = max(f.used, q.virtual), append(q.waiting, f)
	}
	f.jobs, f.bytes = slices.Insert(f.jobs, place, j), f.bytes+size
	q.jobs, q.bytes = q.jobs+1, q.bytes+size
	return true
}

func (q *Queue[T]) flowOf(member wire.NodeID) *flow[T] {
	if short := int(member) + 1 - len(q.flows); short > 0 {
		q.flows = append(q.flows, make([]*flow[T], short)...)
	}
	if q.flows[member] == nil {
		q.flows[member] = new(flow[T])
	}
	return q.flows[member]
}

// placeOf returns where a job belongs among others that are in order of deadline.
func placeOf[T any](jobs []*Job[T], j *Job[T]) int {
	at := len(jobs)
	for at > 0 && jobs[at-1].Deadline > j.Deadline {
		at--
	}
	return at
}

// Pop starts the next job, or returns nil if none may start. The caller ends it with Done.
func (q *Queue[T]) Pop(now time.Duration) (j *Job[T]) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.longMayStart():
		at := q.nextLong(now)
		j = q.long[at]
		q.long = slices.Delete(q.long, at, at+1)
		j.yields = false
		q.countPlace(j, 1)
	case q.jobs > 0:
		j = q.popShort(now)
	default:
		return nil
	}
	j.started, q.running = now, append(q.running, j)
	return j
}

func (q *Queue[T]) longMayStart() bool { return len(q.long) > 0 && q.placed < q.places() }

func (q *Queue[T]) popShort(now time.Duration) (j *Job[T]) {
	next := 0
	for i, f := range q.waiting {
		if f.used < q.waiting[next].used {
			next = i
		}
	}
	f := q.waiting[next]
	j = f.jobs[0]
	if f.jobs = slices.Delete(f.jobs, 0, 1); len(f.jobs) == 0 {
		q.waiting = slices.Delete(q.waiting, next, next+1)
	}
	q.jobs, q.virtual, q.lastStart = q.jobs-1, f.used, now
	q.newest.add(start{j.member(), j.Arrived, now})
	return j
}

// Stops reports whether a running job must stop. Those who work on it ask often. A job stops at its deadline and when it is
// cancelled. A long one also yields if there is no place for it, or if one that waits has a better claim to its place.
func (q *Queue[T]) Stops(now time.Duration, j *Job[T]) bool {
	if now >= j.Deadline || j.cancelled.Load() {
		return true
	}
	if now-j.started < slice {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if !j.Long() && now-j.started < q.allowance(now) {
		return false
	}
	if !j.long.Swap(true) {
		q.countLong(j.member(), 1)
	}
	if !j.placed && q.placed < q.places() {
		q.countPlace(j, 1)
	}
	j.yields = j.yields || !j.placed || j == q.displaced(now)
	return j.yields
}

// Yields reports whether a job was stopped only to be run again. Its worker then sends no reply.
func (j *Job[T]) Yields() bool { return j.yields }

// Done ends a run of a job, and queues it for another if again is set. It reports whether Pop has more.
func (q *Queue[T]) Done(now time.Duration, j *Job[T], again bool) (more bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	at := slices.Index(q.running, j)
	q.running = slices.Delete(q.running, at, at+1)
	if j.placed {
		q.countPlace(j, -1)
	}
	f, took := q.flows[j.member()], min(now-j.started, slice)
	if again {
		q.long = slices.Insert(q.long, placeOf(q.long, j), j)
	} else {
		f.bytes, q.bytes = f.bytes-j.Bytes-jobBytes, q.bytes-j.Bytes-jobBytes
		if j.Long() {
			q.countLong(j.member(), -1)
		}
	}
	// One slow job, or a pause of the process, must not make the node look busy for long.
	q.cost += (min(now-j.started, 4*q.cost+time.Millisecond) - q.cost) / 16
	f.used += max(took, time.Microsecond)
	if q.most = max(q.most, f.used); q.jobs == 0 {
		q.virtual = q.most // an idle node forgives all debts
	}
	return q.jobs > 0 || q.longMayStart()
}

// Cancel makes a job stop, now or as soon as it starts.
func (q *Queue[T]) Cancel(from wire.MachineID, id uint64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, jobs := range [...][]*Job[T]{q.running, q.long, q.flowOf(from.Member()).jobs} {
		for _, j := range jobs {
			if j.From == from && j.ID == id {
				j.cancelled.Store(true)
			}
		}
	}
}

// Wait estimates how long a new job would wait.
func (q *Queue[T]) Wait() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.wait(q.jobs)
}

func (q *Queue[T]) wait(jobs int) time.Duration {
	return q.cost * time.Duration(jobs) / time.Duration(q.width())
}
