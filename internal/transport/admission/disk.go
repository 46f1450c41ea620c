package admission

import "time"

// A job that waits for the disk uses no core, so the queue lets more jobs run than it has Workers. It does so only while
// the disk's backlog is short. Beyond that jobs wait here, where members take turns and the wait has its price, and not at
// the disk, where nothing can be taken back. The backlog is how long the oldest unfinished read has waited.

const (
	// diskWorkers is how many jobs may run beyond Workers. At 2 ms a read, they keep a disk of 10,000 a second busy.
	diskWorkers = 32
	// freeRounds is how many waits for the disk a job may have beside its slice. An ordinary ask has two or three.
	freeRounds = 4
	// calmBacklog is one that a single batch of reads can cause on an ordinary disk.
	calmBacklog = Target / 2
)

// FollowDisk tells the queue how to learn the disk's backlog. It must come before any other call.
func (q *Queue[T]) FollowDisk(backlog func() time.Duration) { q.backlog = backlog }

func noBacklog() time.Duration { return 0 }

// NeedsWorker reports whether one more goroutine should take a job, because all the Workers have one and the disk is what they wait for.
func (q *Queue[T]) NeedsWorker() bool {
	if backlog := q.backlog(); backlog == 0 || backlog > Target {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	beyond := len(q.running) - Workers(q.cores)
	return q.jobs > 0 && beyond >= 0 && beyond < diskWorkers
}

// allowance returns how long a job may run before it counts as long. So a cheap job stays short behind another's reads.
// The caller holds the lock.
func (q *Queue[T]) allowance(now time.Duration) time.Duration {
	if backlog := q.backlog(); backlog >= q.round || now-q.roundAt > waitMemory {
		q.round, q.roundAt = backlog, now
	}
	return slice + freeRounds*min(q.round, 2*Target)
}

// width returns how many short jobs run at once. The caller holds the lock.
func (q *Queue[T]) width() int { return max(q.cores, len(q.running)-longPlaces(q.cores)) }

// diskLag returns the part of a backlog that counts as lag.
func diskLag(backlog time.Duration) time.Duration { return max(backlog-calmBacklog, 0) }
