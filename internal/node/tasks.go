package node

import (
	"context"
	"time"

	"tidewater/internal/member"
)

// runTask calls step at once, and then whenever it is due or woken, until ctx ends.
func runTask(ctx context.Context, woken <-chan struct{}, step func() time.Duration) {
	timer := time.NewTimer(member.Idle)
	defer timer.Stop()
	for ctx.Err() == nil {
		switch wait := step(); {
		case wait <= 0:
			continue
		case wait < member.Idle:
			timer.Reset(wait)
		}
		select {
		case <-woken:
		case <-timer.C:
		case <-ctx.Done():
		}
	}
}

func (n *Node) step(task member.Task) time.Duration {
	if task == member.Summarising || task == member.Compacting {
		defer n.threads.lendIfLong()()
	}
	wait := n.member.Run(task)
	if task == member.Answering && wait == 0 {
		n.lendForAsks()
	}
	return wait
}

func (n *Node) wakeTask(task member.Task) { notify(n.wake[task]) }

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
