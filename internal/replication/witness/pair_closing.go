package witness

import (
	"crypto/sha256"
	"encoding/binary"

	"tidewater/internal/base/clock"
	"tidewater/internal/storage/store"
)

// The era that follows a register is reported before it has a write, so that a folder which lacks some of the register's entries
// is found out. A folder from before that era may have them all, or fetch them. So until its first write the era is reported by
// a closing position, which names the register's final entry.

// closingBits is how much of its nonce a closing position takes from that entry.
const closingBits = 32

// closing returns p with the lower half of its nonce taken from the register's entry at its sequence, if the log has one there.
func (p position) closing(log *store.Store) (_ position, ok bool) {
	run := log.RunOf(p.seq)
	if run.Epoch == 0 || p.seq > log.Last() {
		return p, false
	}
	name := make([]byte, 0, 32)
	for _, field := range [...]uint64{run.Epoch, run.Process, p.seq, p.incarnation} {
		name = binary.BigEndian.AppendUint64(name, field)
	}
	sum := sha256.Sum256(name)
	p.nonce = p.nonce>>closingBits<<closingBits | uint64(binary.BigEndian.Uint32(sum[:]))
	return p, true
}

// namesEntryOf reports whether p is a closing position whose entry a log has, if only as a pending one.
func (p position) namesEntryOf(log *store.Store) bool {
	closing, ok := p.closing(log)
	return ok && closing == p
}

// explainsWith is explains, and also knows the closing positions of the lineage's eras.
func (l lineage) explainsWith(log *store.Store, p position, seq uint64) bool {
	return l.explains(p, seq) || l.mayClose(p, seq) && p.namesEntryOf(log)
}

// mayClose reports whether p has all that the lineage alone can tell of a closing position, on a disk that has reached seq.
func (l lineage) mayClose(p position, seq uint64) bool {
	e, end, ok := l.find(p.incarnation, seq)
	return ok && e.Loss && e.Nonce>>closingBits == p.nonce>>closingBits && p.seq == e.Start && p.seq <= end
}

func (w *Witness) explains(p position) bool {
	return w.state.Lineage.explainsWith(w.cfg.Store, p, w.cfg.Store.Seq())
}

// reportable returns the position by which the mark and the witnesses know that the disk has reached seq.
func (w *Witness) reportable(seq uint64) position {
	p := w.state.Lineage.position(seq)
	if w.state.Lineage.mayClose(p, seq) {
		p, _ = p.closing(w.cfg.Store)
	}
	return p
}

// closedAt reports whether p is a closing position from before an incarnation, and the disk has closed the register at its entry
// and has no write since.
func (pr *pairer) closedAt(p position, incarnation uint64) bool {
	return pr.logged.Closed && !pr.paired() && p.seq == pr.cfg.Store.Seq() && p.incarnation < incarnation && p.namesEntryOf(pr.cfg.Store)
}

// retractLoss starts the check again if all that the disk was found to lack is what its mirror had shown, or the end of a
// register, and it has since fetched that.
func (w *Witness) retractLoss(now clock.Instant) {
	passed := w.missing.nonce != inRegister && w.pairer.registerHas(w.missing) && w.missing.namesEntryOf(w.cfg.Store) // a later register has begun from that end
	if w.phase != lost || w.mirrored == 0 && !w.pairer.closedAt(w.missing, w.incarnation) && !passed || w.inherited() || w.mirrored > w.cfg.Store.Seq() {
		return
	}
	w.phase, w.mirrored = checking, 0
	w.expect(w.missing)
	if w.expect(w.mark.lastWritten()); w.phase == checking {
		w.claimIncarnation(now, w.incarnation+1) // every witness is asked afresh, since their echoes went unheard
	}
}
