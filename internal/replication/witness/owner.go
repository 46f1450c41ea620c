package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
)

// owner is the state of the node's claim and of its check, which lasts for one process. Witness.mu guards it.
type owner struct {
	phase phase
	reservation
	acceptance
	loss          Loss
	ranSince      uint64 // the first roster that members confirmed to this process, or 0; see sawAllOf
	ranBefore     bool   // set only by Open
	rival         bool   // another process with this key may be running; see rivalled
	crashed       uint64 // the incarnation that last passed in this folder, unless it stopped cleanly
	renamedFrom   uint64 // the Place of that process, if the machine has only been renamed since
	lastRival     uint64 // the highest incarnation that such a process has claimed
	remembered    uint64 // the last incarnation that the mark knew at this start
	lapsed        bool   // the node had passed its check, and had no lease, at the last message that it heard
	sole          bool   // this process knows that no other has its key; see voice
	wentBack      bool   // see Status.WentBack
	trustsUnbound bool   // see vet
	claim         stamp  // this process's

	checkingSince time.Duration
	mirrored      uint64 // the mirror's last write, if the disk lacks it; see expectMirrored
	// told is the last write that the mark or a witness is known to have been told of. withheld is the disk's last, while
	// that is later and the mirror may lack it.
	told, withheld uint64
	vouched        bool          // the operator has waived this check; see Vouch
	wishedAt       time.Duration // since when a pledge has been wanted that no write is waiting for, or 0
	stragglersBy   time.Duration // zero until a quorum has answered

	nextWatch time.Duration
}

func (w *Witness) openOwner(now clock.Instant) (err error) {
	if w.acceptance, err = readAcceptance(w.cfg.Home); err != nil {
		return err
	}
	saved := slices.Clip(w.state.Lineage)
	w.lineage.Store(&saved)
	w.evidence.weighData(&w.mark.markValues, w.wards.strays)
	used := w.mark.incarnation
	if len(saved) > 0 {
		last := saved[len(saved)-1].Incarnation
		if used = max(used, last); w.waives(0) { // the data knew of that process, even if the mark is new
			w.upTo = max(w.upTo, last)
		}
	}
	if w.pairer.hadBeforeCharter(w.mark.written) {
		used = max(used, w.mark.written.incarnation)
	}
	w.trustsUnbound = w.state.Writer == nil
	w.ranBefore = used > 0 || w.accepting
	w.openHomeLease()
	w.claimIncarnation(now, max(used+1, w.upTo+1, register.TickAt(now.Wall)))
	w.missing, w.unbound, w.passed, w.place = w.mark.missing, w.mark.unbound, w.mark.passed, w.mark.place
	w.pledged = w.mark.pledged
	tickBegins := time.Duration((register.FirstTick+int64(w.incarnation)*register.TickSeconds)*1e6-now.Wall) * time.Microsecond
	w.shownFrom = now.Mono + tickBegins
	if w.place != 0 {
		w.crashed = w.passed
	}
	w.rival = !w.cfg.Place.outlives(Place(w.place))
	if w.unbound != 0 || w.cfg.Setting == pledge.Anything {
		w.pledges.setForGood()
	}
	w.expect(w.mark.missing)
	w.expect(w.mark.written)
	if !w.waives(0) && w.inherited() {
		w.phase = lost
	}
	w.expectMirrored()
	w.chooser.open(now)
	if w.restart(now); w.rival && w.evidence.renamed() {
		w.rival, w.renamedFrom = false, w.place
	}
	w.remembered = w.mark.incarnation
	w.succession.open(w.notes.Takeover, w.evidence.witnessed, w.cfg.Place.sawEnd(w.place), w.state.Wards)
	return w.mark.reserve(w.reservation)
}

// ShowsVersion reports whether a client need wait no longer for a version of this process. Its tick must have begun (see register.TickAt),
// and the check have passed, since only witnesses know of a start that was ahead of this clock. After one tick the client goes without.
func (w *Witness) ShowsVersion(now clock.Instant) bool {
	return now.Mono >= w.wards.openedAt+register.TickSeconds*time.Second || now.Mono >= w.shownFrom && w.Status().Answers
}

// RanBefore reports whether the folder shows an earlier process, even if the store is empty.
func (w *Witness) RanBefore() bool { return w.ranBefore }
