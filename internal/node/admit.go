package node

import (
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"tidewater/internal/transport/admission"
)

var errOverloaded = errors.New("this node is overloaded")

// AdmitWrite decides whether a write may go on. Call it before reading the write, whose bytes are -1 if unknown. If it returns a
// function, the write is held: nothing of it may be stored until that has returned nil, and it must be called even if the write is given up.
func (n *front) AdmitWrite(bytes int64, arrived time.Time) (held func() error, _ error) {
	now, waited := n.clock().Mono, time.Since(arrived)
	n.plans.Admission.WriteWaited(now, waited)
	write := admission.NewWrite(now-waited, bytes, rand.Float64()) //nolint:gosec // not a secret
	verdict, tried := n.tryWrite(write)
	if verdict != admission.Held {
		return nil, n.refusalOf(verdict)
	}
	n.meters.writesHeld.Inc()
	return sync.OnceValue(func() error {
		for ; verdict == admission.Held; verdict, tried = n.tryWrite(write) {
			time.Sleep(tried + admission.RetryAfter - n.clock().Mono)
		}
		return n.refusalOf(verdict)
	}), nil
}

func (n *front) tryWrite(write *admission.Write) (_ admission.Verdict, at time.Duration) {
	n.giveWay()
	defer n.lendIfStarved()
	at = n.clock().Mono
	return n.plans.Admission.Try(at, write), at
}

func (n *front) refusalOf(verdict admission.Verdict) error {
	if verdict == admission.Refused {
		n.meters.writesRefused.Inc()
		return errOverloaded
	}
	return nil
}
