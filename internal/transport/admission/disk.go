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

// Disk is the reads of a process.
type Disk interface {
	Backlog() time.Duration
	// Waiting returns how many goroutines wait for one.
	Waiting() int
}

type idleDisk struct{}

func (idleDisk) Backlog() time.Duration { return 0 }
func (idleDisk) Waiting() int           { return 0 }

// FollowDisk tells the queue what its jobs may wait for. It must come before any other call.
func (q *Queue[T]) FollowDisk(d Disk) { q.disk = d }

// onDisk returns how many of the running jobs need not be counted, since they wait for a disk that keeps up.
func (q *Queue[T]) onDisk() int {
	waiting := q.disk.Waiting()
	if waiting == 0 || q.disk.Backlog() > Target {
		return 0
	}
	return min(waiting, diskWorkers)
}

// places returns how many long jobs may run. Some of the added workers always stay for short ones.
func (q *Queue[T]) places() int { return longPlaces(q.cores) + min(q.onDisk(), diskWorkers*3/4) }

// NeedsWorker reports whether one more goroutine should take a job, because all the Workers have one and some wait for the disk.
func (q *Queue[T]) NeedsWorker() bool {
	onDisk := q.onDisk()
	if onDisk == 0 {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	beyond := len(q.running) - Workers(q.cores)
	return beyond >= 0 && beyond < onDisk && (q.jobs > 0 || q.longMayStart())
}

// allowance returns how long a job may run before it counts as long. So a cheap job stays short behind another's reads.
// The caller holds the lock.
func (q *Queue[T]) allowance(now time.Duration) time.Duration {
	if backlog := q.disk.Backlog(); backlog >= q.round || now-q.roundAt > waitMemory {
		q.round, q.roundAt = backlog, now
	}
	return slice + freeRounds*min(q.round, 2*Target)
}

// width returns how many short jobs run at once. The caller holds the lock.
func (q *Queue[T]) width() int { return max(q.cores, len(q.running)-longPlaces(q.cores)) }

// diskLag returns the part of a backlog that counts as lag.
func diskLag(backlog time.Duration) time.Duration { return max(backlog-calmBacklog, 0) }
