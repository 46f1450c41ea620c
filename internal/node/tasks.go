package node

import (
	"context"
	"time"

	"tidewater/internal/node/core"
)

// runTask calls step at once, and then whenever it is due or woken, until ctx ends.
func runTask(ctx context.Context, woken <-chan struct{}, step func() time.Duration) {
	timer := time.NewTimer(core.Idle)
	defer timer.Stop()
	for ctx.Err() == nil {
		switch wait := step(); {
		case wait <= 0:
			continue
		case wait < core.Idle:
			timer.Reset(wait)
		}
		select {
		case <-woken:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

func (n *Node) step(task core.Task) time.Duration {
	if task == core.Summarising || task == core.Compacting {
		defer n.threads.lendIfLong()()
	}
	wait := n.member.Run(task)
	if task == core.Answering && wait == 0 {
		n.lendForAsks()
	}
	return wait
}

func (n *Node) wakeTask(task core.Task) { notify(n.wake[task]) }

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
		return d > 0
	case <-time.After(d):
	case <-ctx.Done():
	}
	return false
}
