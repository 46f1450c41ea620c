package node

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/member"
	"tidewater/internal/store"
	"tidewater/internal/witness"
)

// pledgeWait is how long a write waits for witnesses to store a wider pledge before it is turned away.
// That normally takes one round trip and three syncs. But a load can stall disks, so a
// long write waits on while the witnesses are heard from, up to longPledgeWait.
const (
	pledgeWait     = 3 * time.Second
	longPledgeWait = time.Minute
)

// Write applies a batch. The caller holds back its reply for the Ack's Wait, which may come with an error too.
func (n *Node) Write(ctx context.Context, ops []store.Op) (member.Ack, error) {
	began := time.Now()
	for {
		changed := n.nextChange()
		ack, err := n.apply(ops)
		if errors.Is(err, witness.ErrPending) && n.awaitPledge(ctx, changed, began, len(ops) >= longWrite) {
			continue
		}
		if ack.Wait > 0 {
			n.meters.deletesHeld.Inc()
		}
		if err != nil {
			n.meters.writesRefused.Inc()
			return ack, err
		}
		n.meters.written.Add(len(ops))
		n.meters.writeSeconds.Update((time.Since(began) + ack.Wait).Seconds())
		return ack, nil
	}
}

// awaitPledge reports whether the pledge changed before a write had to give up.
func (n *Node) awaitPledge(ctx context.Context, changed <-chan struct{}, began time.Time, long bool) bool {
	for left := pledgeWait - time.Since(began); !wait(ctx, changed, left); left = time.Second {
		if !long || ctx.Err() != nil || time.Since(began) > longPledgeWait || !n.member.Witness.InTouch(n.clock()) {
			return false
		}
	}
	return true
}

// longWrite is how many records take about one of Go's turns to write.
const longWrite = 250

// apply lets only a few long writes run at once. Each that is runnable would
// put a turn between every search and its reply.
func (n *Node) apply(ops []store.Op) (member.Ack, error) {
	if len(ops) < longWrite {
		return n.member.Write(ops)
	}
	n.longWrites <- struct{}{}
	defer func() { <-n.longWrites }()
	defer n.threads.lendIfLong()()
	return n.member.Write(ops)
}
