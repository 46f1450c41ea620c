package admission

import (
	"testing"
	"time"
)

// busyDisk is one for which every running job waits, while it has a backlog.
type busyDisk struct {
	backlog *time.Duration
	queue   *Queue[int]
}

func (d busyDisk) Backlog() time.Duration { return *d.backlog }
func (d busyDisk) Waiting() int           { return min(len(d.queue.running), int(*d.backlog)) }

func queueOnDisk(backlog *time.Duration, jobs int) *Queue[int] {
	q := NewQueue[int](0, 1)
	q.FollowDisk(busyDisk{backlog, q})
	for range jobs {
		q.Push(&Job[int]{Deadline: time.Second})
	}
	return q
}

func TestLongJobsThatWaitForADiskThatKeepsUpTakeNoPlace(t *testing.T) {
	for backlog, want := range map[time.Duration]int{0: 0, time.Millisecond: diskWorkers * 3 / 4, 2 * Target: 0} {
		q, more := queueOnDisk(&backlog, 100), -longPlaces(1)
		for !q.Stops(time.Second/2, q.Pop(0)) {
			more++
		}
		if more != want {
			t.Errorf("with a backlog of %v, %d more went on", backlog, more)
		}
	}
}

func TestMoreJobsRunOnlyWhileTheDiskIsBusyAndKeepsUp(t *testing.T) {
	for backlog, want := range map[time.Duration]int{0: 0, time.Millisecond: diskWorkers, 2 * Target: 0} {
		q, more := queueOnDisk(&backlog, 100), 0
		for range Workers(1) {
			if q.NeedsWorker() {
				t.Error("one was needed beside an idle worker")
			}
			q.Pop(0)
		}
		for ; q.NeedsWorker(); more++ {
			q.Pop(0)
		}
		if more != want {
			t.Errorf("with a backlog of %v, %d more ran", backlog, more)
		}
	}
}

func TestAFewWaitsForASlowDiskMakeNoJobLong(t *testing.T) {
	const round = 25 * time.Millisecond
	backlog := round
	q := queueOnDisk(&backlog, 1)
	j := q.Pop(0)
	for rounds := 1; rounds <= freeRounds+1; rounds++ {
		if q.Stops(time.Duration(rounds)*round, j); j.Long() != (rounds > freeRounds) {
			t.Errorf("after %d waits, long is %v", rounds, j.Long())
		}
		backlog = 0 // its batch has just ended
	}
}

func TestAStandingBacklogHasAPrice(t *testing.T) {
	for backlog, priced := range map[time.Duration]bool{calmBacklog: false, 5 * Target: true} {
		q, c, now := queueOnDisk(&backlog, 0), New(0, func() int { return 1 }), time.Duration(0)
		for ; now < time.Second; now += time.Millisecond {
			c.AdmitAsk(now, 0, q.Delay(now, 0), 0)
		}
		if c.OwnPrice(now) > 0 != priced || c.Report(now).Lag > 0 != priced {
			t.Errorf("a backlog of %v has the price %v, and is reported as %v", backlog, c.OwnPrice(now), c.Report(now).Lag)
		}
	}
}
