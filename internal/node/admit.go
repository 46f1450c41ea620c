package node

import (
	"errors"
	"math/rand/v2"
	"time"

	"tidewater/internal/search/admission"
)

var errOverloaded = errors.New("this node is overloaded")

// AdmitWrite returns when a write may go on, or says why it may not. Call it before reading the write, whose bytes are -1 if unknown.
func (n *front) AdmitWrite(bytes int64, arrived time.Time) error {
	now, waited := n.clock().Mono, time.Since(arrived)
	n.plans.Admission.WriteWaited(now, waited)
	write := admission.NewWrite(now-waited, bytes, rand.Float64()) //nolint:gosec // not a secret
	try := func() admission.Verdict {
		n.giveWay()
		defer n.lendIfStarved()
		return n.plans.Admission.Try(n.clock().Mono, write)
	}
	verdict := try()
	if verdict == admission.Held {
		n.meters.writesHeld.Inc()
	}
	for ; verdict == admission.Held; verdict = try() {
		time.Sleep(admission.RetryAfter)
	}
	if verdict == admission.Refused {
		n.meters.writesRefused.Inc()
		return errOverloaded
	}
	return nil
}
