package node

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/bug"
	"tidewater/internal/membership/witness"
	"tidewater/internal/node/core"
	"tidewater/internal/storage/mirror"
	"tidewater/internal/storage/store"
)

// witnessWait is how long a write waits in all for its witnesses, to store a wider pledge and an addendum, before it is
// turned away. That normally takes one round trip and a sync. But a load can stall disks, so a
// long write waits on while the witnesses are heard from, up to longWitnessWait. It waits as long for a mirror behind a slow link.
const (
	witnessWait     = 3 * time.Second
	longWitnessWait = time.Minute
	// linkPoll is how often a write that was turned away looks whether the witnesses are back in reach.
	linkPoll = 100 * time.Millisecond
)

type sinceKey struct{}

// WaitingSince tells Write when a write began to wait for its turn behind others.
func WaitingSince(ctx context.Context, since time.Time) context.Context {
	return context.WithValue(ctx, sinceKey{}, since)
}

// waitBegan returns from when a write's wait for its witnesses counts. If another has waited
// in vain since this one stood in line, the time in line was such a wait too.
func (n *Node) waitBegan(ctx context.Context) time.Time {
	since, ok := ctx.Value(sinceKey{}).(time.Time)
	if gaveUp := n.gaveUp.Load(); ok && gaveUp != nil && since.Before(*gaveUp) {
		return since
	}
	return time.Now()
}

// Write applies a batch. The caller holds back its reply for the Ack's Wait, which may come with an error too.
func (n *Node) Write(ctx context.Context, ops []store.Op) (ack core.Ack, err error) {
	defer bug.Fatal()
	began, long := n.waitBegan(ctx), len(ops) >= longWrite || recordBytes(ops) >= longBytes
	queued := watchQueued(ops)
	var waited time.Duration // before the last try, since the store's own work is no wait for others
	for ; ; waited = time.Since(began) {
		changed := n.nextChange()
		if ack, err = n.apply(ops); !passing(err) || *queued || !n.mayWait(ctx, began, long) {
			break
		}
		wait(ctx, changed, linkPoll)
	}
	if ack.Ticket != nil {
		applied := time.Now()
		if unstored := n.await(ctx, ack.Ticket, waited, long); unstored != nil {
			ack, err = core.Ack{}, unstored
		} else {
			ack.Wait = max(ack.Wait-time.Since(applied), ack.Ticket.Held()-n.clock().Mono, 0)
		}
		n.meters.witnessSeconds.UpdateDuration(applied)
	}
	if ack.Wait > 0 {
		n.meters.deletesHeld.Inc()
	}
	if errors.Is(err, mirror.ErrAway) || errors.Is(err, mirror.ErrFull) || errors.Is(err, store.ErrNoHold) || errors.Is(err, witness.ErrDropping) {
		n.meters.mirrorRefusals.Inc()
	}
	if err != nil {
		n.meters.writesRefused.Inc()
		return ack, err
	}
	n.meters.written.Add(len(ops))
	n.meters.writeSeconds.Update((time.Since(began) + ack.Wait).Seconds())
	return ack, nil
}

// watchQueued shows whether a batch has had its place in the store's queue. It is then never tried again, since later writes of its records have been let go.
func watchQueued(ops []store.Op) *bool {
	queued := new(bool)
	if len(ops) > 0 && ops[0].Queued != nil {
		letGo := ops[0].Queued
		ops[0].Queued = func() {
			*queued = true
			letGo()
		}
	}
	return queued
}

// passing reports whether a write was turned away unchanged, for a cause that normally ends in a moment.
func passing(err error) bool {
	return errors.Is(err, witness.ErrPending) || errors.Is(err, witness.ErrCutOff) || errors.Is(err, store.ErrNoHold)
}

// await waits for a ticket, for what is left of the time of a write that has waited already.
func (n *Node) await(ctx context.Context, ticket *core.Ticket, waited time.Duration, long bool) error {
	began, woken := time.Now().Add(-max(waited, time.Since(n.waitBegan(ctx)))), make(chan struct{}, 1)
	for shipped := began; ; {
		next, done, err := ticket.Step(n.clock(), func() { notify(woken) })
		if done {
			if err != nil {
				n.gaveUp.Store(new(time.Now()))
			}
			return err
		}
		if long && ticket.AwaitsMirror() && time.Since(shipped) < longWitnessWait {
			began = time.Now() // the witnesses' time is yet to come
		}
		if !n.mayWait(ctx, began, long) {
			return ticket.Abandon()
		}
		if left := witnessWait - time.Since(began); left > 0 {
			next = min(next, left)
		}
		wait(ctx, woken, next)
	}
}

// mayWait reports whether a write that has waited for its witnesses since began may go on waiting.
func (n *Node) mayWait(ctx context.Context, began time.Time, long bool) bool {
	waited := time.Since(began)
	if waited < witnessWait || long && waited < longWitnessWait && n.member.Witness.InTouch(n.clock()) {
		return ctx.Err() == nil
	}
	n.gaveUp.Store(new(time.Now()))
	return false
}

// longWrite is how many records take about one of Go's turns to write.
const longWrite = 250

// longBytes is how many bytes of records make a write long to send, however few they are.
const longBytes = 256 << 10

func recordBytes(ops []store.Op) (bytes int) {
	for _, op := range ops {
		if op.Record != nil {
			bytes += len(op.Record.JSON)
		}
	}
	return bytes
}

// apply lets only a few long writes run at once. Each that is runnable would
// put a turn between every search and its reply.
func (n *Node) apply(ops []store.Op) (core.Ack, error) {
	if len(ops) < longWrite {
		return n.member.Write(ops)
	}
	n.longWrites <- struct{}{}
	defer func() { <-n.longWrites }()
	defer n.threads.lendIfLong()()
	return n.member.Write(ops)
}
