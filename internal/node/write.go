package node

import (
	"context"
	"errors"
	"time"

	"tidewater/internal/base/bug"
	"tidewater/internal/node/core"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
)

type sinceKey struct{}

// WaitingSince tells Write when a write began to wait for its turn behind others.
func WaitingSince(ctx context.Context, since time.Time) context.Context {
	return context.WithValue(ctx, sinceKey{}, since)
}

type queueKey struct{}

// MayQueue lets Write end with core.ErrQueued.
func MayQueue(ctx context.Context) context.Context { return context.WithValue(ctx, queueKey{}, true) }

// Write steps a batch on the caller's goroutine until its outcome is known, or ctx ends. The caller holds back its reply
// as the Ack says, which may come with an error too.
func (n *host) Write(ctx context.Context, ops []store.Op) (core.Ack, error) {
	defer bug.Fatal()
	began, woken := time.Now(), make(chan struct{}, 1)
	var lined time.Duration
	if since, ok := ctx.Value(sinceKey{}).(time.Time); ok {
		lined = began.Sub(since)
	}
	w := n.archive.NewWrite(ops, lined, func() { notify(woken) })
	if ctx.Value(queueKey{}) != nil {
		w.MayQueue()
	}
	var stored time.Time // if it then waits for other machines
	for w.State() < core.Holding {
		var next time.Duration
		if !w.State().Works() {
			next = w.Step()
		} else if next = n.work(w, len(ops)); core.Stored < w.State() && w.State() < core.Holding {
			stored = time.Now()
		}
		if next > 0 && ctx.Err() != nil {
			w.Abandon()
		} else if next > 0 {
			wait(ctx, woken, next)
		}
	}
	if !stored.IsZero() {
		n.meters.witnessSeconds.UpdateDuration(stored)
	}
	ack, err := w.Outcome()
	n.countWrite(ack, err, len(core.Changes(ops)), began)
	return ack, err
}

// work takes a write's steps until it has to wait. Only a few long writes may do so at once: each that is runnable would
// put a turn between every search and its reply.
func (n *host) work(w *core.Write, ops int) (next time.Duration) {
	if ops >= core.LongWrite {
		n.longWrites <- struct{}{}
		defer func() { <-n.longWrites }()
		defer n.threads.lendIfLong()()
	}
	for w.State().Works() {
		next = w.Step()
	}
	return next
}

func (n *host) countWrite(ack core.Ack, err error, ops int, began time.Time) {
	if ack.Wait > 0 {
		n.meters.deletesHeld.Inc()
	}
	if errors.Is(err, mirror.ErrAway) || errors.Is(err, core.ErrAlone) || errors.Is(err, mirror.ErrFull) || errors.Is(err, store.ErrNoHold) || errors.Is(err, witness.ErrDropping) {
		n.meters.mirrorRefusals.Inc()
	}
	if errors.Is(err, core.ErrQueued) {
		n.meters.writesQueued.Inc()
		return
	} else if err != nil {
		n.meters.writesRefused.Inc()
		return
	}
	n.meters.written.Add(ops)
	n.meters.writeSeconds.Update((time.Since(began) + ack.Wait).Seconds())
}
