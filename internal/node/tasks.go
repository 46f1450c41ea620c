package node

import (
	"context"
	"sync"
	"time"

	"tidewater/internal/node/core"
)

// tasks runs the background tasks of a node or a mirror. Each task has a channel
// that wakes it, with room for as many signals as it has goroutines.
type tasks [core.Tasks]chan struct{}

// newTasks gives each task one goroutine, unless goroutines lists more.
func newTasks(goroutines map[core.Task]int) (t tasks) {
	for task := range core.Tasks {
		t[task] = make(chan struct{}, max(goroutines[task], 1))
	}
	return t
}

// wake has one of a task's goroutines take a step that begins after this call. It never blocks.
func (t *tasks) wake(task core.Task) { notify(t[task]) }

// run returns once ctx has ended and no step is running.
func (t *tasks) run(ctx context.Context, step func(core.Task) time.Duration) {
	var running sync.WaitGroup
	for task, woken := range t {
		for range cap(woken) {
			running.Go(func() { runTask(ctx, woken, func() time.Duration { return step(core.Task(task)) }) })
		}
	}
	running.Wait()
}

// runTask calls step at once, and then whenever it is due or woken, until ctx ends.
func runTask(ctx context.Context, woken chan struct{}, step func() time.Duration) {
	timer, armed := time.NewTimer(core.Idle), false
	defer timer.Stop()
	defer context.AfterFunc(ctx, func() { notify(woken) })()
	defer notify(woken) // it may have taken the signal of another of the task's goroutines
	for ctx.Err() == nil {
		switch wait := step(); {
		case wait <= 0:
			continue
		case wait < core.Idle:
			armed = true
			timer.Reset(wait)
		}
		if !armed { // with cold caches, a select costs several times as much
			<-woken
			continue
		}
		select {
		case <-woken:
		case <-timer.C:
			armed = false
		}
	}
}

func (n *Node) step(task core.Task) time.Duration {
	n.giveWay()
	if task == core.Summarising || task == core.Compacting {
		defer n.threads.lendIfLong()()
	}
	wait := n.member.Run(task)
	if task == core.Answering && wait == 0 {
		n.lendForAsks()
	}
	return wait
}

func notify(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// wait reports whether event came before the time ran out or ctx ended.
func wait(ctx context.Context, event <-chan struct{}, d time.Duration) bool {
	select {
	case <-event:
		return true
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false
}
