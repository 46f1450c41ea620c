package ask

import "tidewater/internal/base/wire"

// An owner holds the records of an ask with Linger until it learns that they are released: the planner's client has
// them, or will not get them. Most are never deleted, so that is seldom worth a message. An owner learns it
//
//   - from the Released of the planner's next ask, which costs no message;
//   - from an OpCancel that the planner sends unasked, if the owner's replies lack Recalls or the planner has time; or
//   - from the OpCancel that follows its own OpRecall, which it sends while a delete waits.
//
// What is released stays so. Any of these messages may therefore be lost, late or repeated, which can only delay a delete.

// MaxRecalled is the most asks that one message may name in Request.Asks.
const MaxRecalled = 1024

// Released says which asks of a planner are released.
type Released struct {
	// Planner names one process, since another with its key knows nothing of its clients. Zero is a planner of an
	// earlier release, which cancels every ask and cannot be sent an OpRecall.
	Planner uint64
	// Below is an ID. All of that process's asks with lower ones are released.
	Below uint64
}

// OpOf returns the operation of an encoded request, or zero.
func OpOf(body []byte) Op {
	for f := wire.NewFields(body); f.Next(); {
		if f.Tag == tagOp && f.Uint() <= uint64(lastOp) {
			return Op(f.Uint())
		}
	}
	return 0
}

// HasHits reports whether encoded Hits may have a hit.
func HasHits(payload []byte) bool {
	f := wire.NewFields(payload)
	for f.Next() {
		if f.Tag == tagRank {
			return true
		}
	}
	return f.Err() != nil
}
