package node

import (
	"context"
	"time"

	"tidewater/internal/search/planner"
)

// Search plans and runs a search on the caller's goroutine. If ctx ends first, it gives up on whoever has not answered.
func (n *Node) Search(ctx context.Context, req planner.Request) planner.Result {
	if n.member.Removed() {
		return n.member.SearchRemoved(req, func() bool { return ctx.Err() != nil })
	}
	return n.search(ctx, req)
}

func (n *front) search(ctx context.Context, req planner.Request) (result planner.Result) {
	defer n.meters.searchSeconds.UpdateDuration(time.Now())
	wake := make(chan struct{}, 1)
	start := n.clock()
	search := n.plans.Planner.Start(start, req, func() { notify(wake) })
	defer func() { // after a panic too, so that the search keeps no turn
		if result = search.Finish(n.clock()); !req.Explain && ctx.Err() == nil { // status explains, and a client that hangs up waits for nobody
			n.missed.Add(start.Mono, &result.Coverage, n.isMember)
		}
	}()
	n.meters.planSeconds.Update((n.clock().Mono - start.Mono).Seconds())
	n.lendIfStarved()
	timer := time.NewTimer(req.Deadline)
	defer timer.Stop()
	for due := start.Mono + req.Deadline; ; {
		now := n.clock()
		wait, done := search.Step(now)
		if done {
			break
		}
		if now.Mono+wait != due {
			due = now.Mono + wait
			timer.Reset(wait)
		}
		select {
		case <-wake:
		case <-timer.C:
			due = 0
		case <-ctx.Done():
			return result
		}
	}
	return result
}
