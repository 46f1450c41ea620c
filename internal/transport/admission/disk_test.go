package admission

import (
	"testing"
	"time"
)

func queueOnDisk(backlog *time.Duration, jobs int) *Queue[int] {
	q := NewQueue[int](0, 1)
	q.FollowDisk(func() time.Duration { return *backlog })
	for range jobs {
		q.Push(&Job[int]{Deadline: time.Second})
	}
	return q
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
