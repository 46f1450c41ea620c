package node

import (
	"errors"
	"math/rand/v2"
	"time"

	"tidewater/internal/search/admission"
)

var errOverloaded = errors.New("this node is overloaded")

// AdmitWrite returns when a write may go on, or says why it may not. Call it before reading the write, whose bytes are -1 if unknown.
func (n *Node) AdmitWrite(bytes int64, arrived time.Time) error {
	write := admission.NewWrite(n.clock().Mono-time.Since(arrived), bytes, rand.Float64()) //nolint:gosec // not a secret
	try := func() admission.Verdict { return n.member.Admission.Try(n.clock().Mono, write) }
	verdict := try()
	n.lendIfStarved()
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
