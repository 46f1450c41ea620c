package core

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
	"tidewater/internal/summary/manifest"
)

// The steps of a Write that wait for other machines: from AwaitingMirror to AwaitingLeases.

const (
	// WriteWait is how long a write waits in all for its mirror and witnesses before it is turned away. That normally takes a
	// round trip and a sync for each.
	WriteWait = 3 * time.Second
	// LongWriteWait is how long a long write waits on while the witnesses are heard from, since a load can stall disks.
	// It waits as long for a mirror behind a slow link.
	LongWriteWait = time.Minute
	// LongWrite is how many records take about one of Go's turns to write, and longBytes how many bytes are long to send.
	LongWrite, longBytes = 250, 256 << 10
	// pledgePoll is how often a write looks whether the pledge that it waits for has been stored.
	pledgePoll = 50 * time.Millisecond
)

// patience is how long a Write has waited for other machines. Its times are on the monotonic clock.
type patience struct {
	long    bool
	arrived time.Duration // when it began to stand in line
	// began is from when its wait counts. The store's own work is no wait for others, so Stored moves it on.
	began  time.Duration
	waited time.Duration // before it was last admitted
	// mirrorUntil is when a long write stops waiting for its mirror free of charge.
	mirrorUntil time.Duration
}

func (w *Write) beginWaiting(lined time.Duration, long bool) {
	w.long, w.arrived = long, w.now()-lined
	w.began = w.countsFrom()
}

func (w *Write) resumeWaiting() {
	w.began = min(w.now()-w.waited, w.countsFrom())
	w.mirrorUntil = w.began + LongWriteWait
}

// countsFrom returns now, unless another write has waited in vain since this one arrived. The time since was then such a wait too.
func (w *Write) countsFrom() time.Duration {
	if gaveUp := w.at.gaveUp.Load(); gaveUp != nil && w.arrived < *gaveUp {
		return w.arrived
	}
	return w.now()
}

// mayWait reports whether the write may go on waiting.
func (w *Write) mayWait() bool {
	now := w.at.cfg.Clock()
	if waited := now.Mono - w.began; waited < WriteWait || w.long && waited < LongWriteWait && (w.member == nil || w.member.Witness.InTouch(now)) {
		return true
	}
	w.at.gaveUp.Store(&now.Mono)
	return false
}

// stay keeps the write in its state for up to wait, or abandons it if its time is up.
func (w *Write) stay(wait time.Duration) time.Duration {
	if !w.mayWait() {
		w.Abandon()
		return 0
	}
	if left := w.began + WriteWait - w.now(); left > 0 {
		return min(wait, left)
	}
	return wait
}

// fail ends a wait that another machine has made vain.
func (w *Write) fail(err error) time.Duration {
	w.at.gaveUp.Store(new(w.now()))
	w.end(err)
	return 0
}

func (w *Write) ship() { w.shipped, w.state = w.member.Leader.Ship(w.deleted), AwaitingMirror }

func (w *Write) awaitMirror() time.Duration {
	receipt := w.shipped.Receipt(w.wake)
	if receipt == nil {
		if now := w.now(); w.long && now < w.mirrorUntil {
			w.began = now // the witnesses' time is yet to come
		}
		return w.stay(time.Second)
	}
	held := max(w.receipt.Held, receipt.Held)
	w.shipped, w.receipt = nil, *receipt
	switch w.receipt.Held = held; {
	case receipt.Err != nil:
		return w.fail(receipt.Err)
	case w.quorum:
		w.state = AwaitingLeases
	default:
		if err := w.commit(); err != nil {
			return w.fail(err)
		}
	}
	return 0
}

func (m *Member) mirrorLate() error {
	return fmt.Errorf("%w: it has not stored the write in time", cmp.Or(m.Leader.Status().Problem, mirror.ErrAway))
}

// commit tells the mark and the witnesses of the write. That follows the mirror, since a node that is restored from there must lack none that they know of.
func (w *Write) commit() (err error) {
	w.ticket, err = w.member.Witness.Committed(w.at.cfg.Clock(), w.token.Seq, w.wake)
	if w.state = AwaitingWitnesses; w.ticket == nil {
		w.state = AwaitingLeases
	} else {
		w.began += w.ticket.Paced()
	}
	return err
}

func (w *Write) awaitWitnesses() time.Duration {
	if w.mayQueue && w.member.cutOff() {
		w.ticket.Abandon()
		w.endUnacknowledged(witness.ErrCutOff)
		return 0
	}
	now := w.at.cfg.Clock()
	switch progress, wait, err := w.ticket.Step(); {
	case progress != register.Done:
		return w.stay(wait)
	case errors.Is(err, register.ErrDeposed), errors.Is(err, manifest.ErrHalted):
		return w.fail(witness.ErrRecovering)
	case err != nil:
		return w.fail(err)
	}
	w.quorum, w.state = true, AwaitingLeases
	// The mirror may have restarted from an old folder since, and passed its check before the witnesses had the write.
	if asked := w.receipt.Asked; asked != (clock.Instant{}) && now.Age(asked) >= witness.MirrorTime {
		w.ship()
	}
	return 0
}
