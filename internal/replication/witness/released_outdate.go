package witness

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/rules"
)

// A node that is not paired stores a write before its mirror does. If the mirror then goes away, it could come back without that
// write, and answer. So before a read shows the write, the node outdates the mirror: it makes a new pledge, and waits out the
// leases under the old one. A mirror gets a pledge only after all earlier writes, and has no lease until then.

// outdating does that: it says when such a pledge is due, and up to which write reads may go once it is committed.
type outdating struct {
	alarm   *alarm
	pledges *pledgeChain
	mirrors *mirrorNames

	wanted atomic.Uint64 // the last write that a read has waited for
	// The pledge with this number was proposed after the write proposed. leasesEnd is zero until that pledge is committed.
	pledge, proposed uint64
	leasesEnd        time.Duration
	done             uint64 // the last write that no mirror lacks which can answer

	// parting says that the node has dropped a mirror which may lack its last writes, and that reads wait while that can have a lease.
	// partedAt is when the last ends, or zero until a pledge without that mirror is committed.
	parting  bool
	partedAt time.Duration
}

// OutdateMirror says that a read is waiting for the write at seq, and that the mirror is away. Status.ShowsAlone then rises to it.
func (w *Witness) OutdateMirror(seq uint64) {
	if w.outdating.want(seq) {
		w.cfg.Wake()
	}
}

// want reports whether a write is another than the last that a read waited for. It may be called without Witness.mu.
func (o *outdating) want(seq uint64) bool { return o.wanted.Swap(seq) != seq }

// begin follows the start of an era. Reported is the last write that no mirror lacks.
func (o *outdating) begin(reported uint64, parting bool) {
	o.done, o.parting, o.partedAt = reported, parting, 0
}

func (o *outdating) wantsPledge() bool { return o.wanted.Load() > max(o.proposed, o.done) }

// outdatesMirror reports whether a new pledge is due for that. A copy of the node that found a later pledge of another kind
// than manifest would wait for its operator. So under such a pledge, as among two members, the reads wait for the mirror.
func (o *outdating) outdatesMirror() bool {
	return o.wantsPledge() && o.pledges.own().Kind == pledge.Manifest
}

// propose is called before the pledge with this number is saved.
func (o *outdating) propose(number uint64) {
	if o.wantsPledge() {
		o.pledge, o.proposed, o.leasesEnd = number, o.wanted.Load(), 0
	}
}

func (o *outdating) step(now clock.Instant) {
	if o.parting {
		o.outwaitDropped(now)
	}
	if o.proposed <= o.done || o.pledges.own().Number < o.pledge {
		return
	}
	if o.leasesEnd == 0 {
		o.leasesEnd = now.Mono + rules.LeaseTime
	}
	if now.Mono < o.leasesEnd {
		o.alarm.dueBy(o.leasesEnd)
	} else {
		o.done = o.proposed
	}
}

func (o *outdating) outwaitDropped(now clock.Instant) {
	inUse := o.mirrors.inUse()
	if slices.ContainsFunc(inUse[:2], o.mirrors.isFormerMirror) {
		return
	}
	o.partedAt = cmp.Or(o.partedAt, now.Mono+rules.LeaseTime)
	o.parting = now.Mono < o.partedAt
	o.alarm.dueBy(o.partedAt)
}

// showsAlone returns Status.ShowsAlone. With no witnesses a mirror gets no lease.
func (o *outdating) showsAlone(s *Status) uint64 {
	if !s.MirrorNamed || s.Paired || len(o.pledges.own().Witnesses) == 0 {
		return math.MaxUint64
	}
	return o.done
}
