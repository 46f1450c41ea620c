package admission

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

type job = Job[struct{}]

func push(t *testing.T, q *Queue[struct{}], from wire.MachineID, id uint64, deadline time.Duration) *job {
	t.Helper()
	j := &job{From: from, ID: id, Deadline: deadline}
	if !q.Push(j) {
		t.Fatalf("job %d is turned away", id)
	}
	return j
}

func TestLongJobsLeaveAWorkerForShortOnes(t *testing.T) {
	q := NewQueue[struct{}](Nobody, 1)
	for id := range uint64(70) {
		push(t, q, 1, id, 10*time.Second)
	}
	var now time.Duration
	var placed []*job
	for j := q.Pop(now); j != nil; j = q.Pop(now) {
		if now += slice; !q.Stops(now, j) {
			placed = append(placed, j)
		} else if !j.Yields() {
			t.Fatal("a job stops for good")
		} else {
			q.Done(now, j, true)
		}
		short := &job{From: 1, Arrived: now, Deadline: now + 100*ms}
		if !q.Push(short) || q.Pop(now) != short || q.Delay(now, 1).Common > 0 {
			t.Fatal("a short job waits for long ones")
		}
		q.Done(now, short, false)
	}
	if len(placed) >= Workers(1) || len(placed) == 0 {
		t.Fatalf("%d of %d workers are on long jobs", len(placed), Workers(1))
	}
	if !q.Done(now, placed[0], false) || !q.Pop(now).Long() || q.Pop(now) != nil {
		t.Error("a place that comes free does not go to one long job")
	}
}

func TestTheLeastUrgentLongJobGivesItsPlaceToAnUrgentOne(t *testing.T) {
	q := NewQueue[struct{}](Nobody, 1)
	var jobs []*job
	for id, deadline := range []time.Duration{9 * time.Second, 10 * time.Second, 750 * ms} {
		jobs = append(jobs, push(t, q, 1, uint64(id), deadline))
		if q.Stops(slice, q.Pop(0)) != (id == 2) {
			t.Fatalf("job %d", id)
		}
	}
	q.Done(slice, jobs[2], true)
	if q.Stops(slice, jobs[0]) || !q.Stops(slice, jobs[1]) || !jobs[1].Yields() {
		t.Fatal("the wrong job yields")
	}
	if q.Done(slice, jobs[1], true); q.Pop(slice) != jobs[2] {
		t.Error("the urgent job does not get the place")
	}
}

// makeLong runs the next job past its slice, and returns it if it keeps its place.
func makeLong(q *Queue[struct{}]) *job {
	j := q.Pop(0)
	if q.Stops(slice, j) {
		q.Done(slice, j, true)
		return nil
	}
	return j
}

func TestOneMembersLongJobsLeaveOthersTheirShareOfThePlaces(t *testing.T) {
	q := NewQueue[struct{}](Nobody, 2)
	var placed []*job
	for id := range uint64(40) {
		push(t, q, 1, id, 700*ms+time.Duration(id))
		if j := makeLong(q); j != nil {
			placed = append(placed, j)
		}
	}
	modest := push(t, q, 2, 1, 750*ms)
	makeLong(q)
	if len(placed) != 3 || q.Stops(slice, placed[0]) || !q.Stops(slice, placed[2]) || !placed[2].Yields() {
		t.Fatal("the greedy member's last job does not yield")
	}
	if q.Done(slice, placed[2], true); q.Pop(slice) != modest {
		t.Fatal("the other member does not get the place")
	}
	for _, j := range []*job{placed[0], placed[1], modest} {
		if q.Stops(3*slice, j) {
			t.Errorf("job %d of member %d yields, though each has its share", j.ID, j.From)
		}
	}
}

func TestAMembersPatientJobDoesNotKeepItsUrgentOneWaiting(t *testing.T) {
	q := NewQueue[struct{}](Nobody, 1)
	push(t, q, 1, 1, 9*time.Second)
	own := makeLong(q)
	push(t, q, 2, 1, 10*time.Second)
	other := makeLong(q)
	push(t, q, 3, 1, 10*time.Second)
	makeLong(q)
	urgent := push(t, q, 1, 2, 750*ms)
	makeLong(q)
	if q.Stops(slice, other) || !q.Stops(slice, own) {
		t.Fatal("the member's own patient job is not the one that yields")
	}
	if q.Done(slice, own, true); q.Pop(slice) != urgent {
		t.Error("the urgent job does not get the place")
	}
}

func TestOnlyItsOwnMemberCancelsAJob(t *testing.T) {
	q := NewQueue[struct{}](Nobody, 1)
	running, waiting := push(t, q, 1, 1, time.Second), push(t, q, 1, 2, time.Second)
	q.Pop(0)
	if q.Cancel(2, 1); q.Stops(0, running) {
		t.Error("another member cancelled it")
	}
	q.Cancel(1, 1)
	q.Cancel(1, 2)
	if !q.Stops(0, running) || running.Yields() || !q.Stops(0, waiting) {
		t.Error("a cancelled job goes on")
	}
}

func TestEveryJobEndsOnceAmongManyWorkers(t *testing.T) {
	q := NewQueue[struct{}](Nobody, 1)
	var now, open atomic.Int64
	var group sync.WaitGroup
	for seed := range uint64(6) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			tick := func() time.Duration { return time.Duration(now.Add(random.Int64N(int64(slice)))) }
			for i := uint64(0); i < 2000 || open.Load() > 0; i++ {
				from, at := wire.MachineID(random.IntN(3)), tick()
				if i < 2000 && q.Push(&job{From: from, ID: i, Arrived: at, Deadline: at + time.Duration(random.IntN(10_000))*ms}) {
					open.Add(1)
				}
				q.Cancel(from, i-uint64(random.IntN(20)))
				if j := q.Pop(tick()); j != nil {
					again := q.Stops(tick(), j) && j.Yields()
					if q.Done(tick(), j, again); !again {
						open.Add(-1)
					}
				}
			}
		})
	}
	if group.Wait(); q.bytes != 0 || q.placed != 0 || q.rivals != 0 || q.jobs+len(q.waiting)+len(q.running)+len(q.long) != 0 {
		t.Errorf("left over: %+v", q)
	}
}

func BenchmarkAnAskThatMeetsNoOther(b *testing.B) {
	c := New(Nobody, func() int { return 1000 })
	q := NewQueue[struct{}](Nobody, 1)
	for now := time.Hour; b.Loop(); now += 100 * time.Microsecond {
		c.AdmitAsk(now, 0, q.Delay(now, wire.MachineID(now>>10)%1000), 0)
		q.Push(&job{From: wire.MachineID(now>>10) % 1000, Arrived: now, Deadline: now + time.Second})
		j := q.Pop(now)
		c.Heard(now, j.member(), c.Report(now))
		q.Stops(now, j)
		q.Done(now, j, false)
	}
}
