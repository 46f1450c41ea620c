package witness

import (
	"cmp"
	"slices"

	"tidewater/internal/storage/entry"
	"tidewater/internal/summary/manifest"
)

// position names a write. A sequence number alone does not, since a node restored from an old copy uses the same
// numbers again.
type position struct {
	incarnation uint64 // of the process that made the write; each start takes a higher one
	nonce       uint64 // tells apart processes that took the same incarnation while out of reach of their witnesses
	seq         uint64
}

func (p position) after(o position) bool {
	return p.incarnation > o.incarnation || p.incarnation == o.incarnation && p.seq > o.seq
}

// era is the time in which one process could write to a disk.
type era struct {
	_                  struct{} `cbor:",toarray"`
	Incarnation, Nonce uint64
	// Start is the write sequence that the process found.
	Start uint64
	// Loss says that nothing which the disk lacked at the era's start counts: the operator gave it up, or a register that
	// had just been closed showed that there was none.
	Loss bool
}

// incarnationBits is the lower part of an era's name in a token. The rest comes from its nonce, or is zero in a token of an earlier release.
const incarnationBits = 32

// fullName tells an era from others with the same incarnation.
func (e era) fullName() uint64 { return uint64(uint32(e.Nonce)|1)<<incarnationBits | e.Incarnation }

// lineage is a disk's history: the eras in which it was written, oldest first. An era is saved before its first write,
// and ends at the lowest Start of those after it. A write is on the disk if its era is listed and its sequence is not past that
// era's end.
type lineage []era

// find returns an incarnation's era and its last sequence, on a disk that has reached seq.
func (l lineage) find(incarnation, seq uint64) (e era, end uint64, ok bool) {
	i, ok := slices.BinarySearchFunc(l, incarnation, func(e era, n uint64) int { return cmp.Compare(e.Incarnation, n) })
	if !ok {
		return era{}, 0, false
	}
	for _, later := range l[i+1:] {
		seq = min(seq, later.Start)
	}
	return l[i], seq, true
}

// explains reports whether a disk that has reached seq holds the write at p, or has given it up.
func (l lineage) explains(p position, seq uint64) bool {
	if e, end, ok := l.find(p.incarnation, seq); p == (position{}) || ok && e.Nonce == p.nonce && p.seq <= end {
		return true
	}
	return slices.ContainsFunc(l, func(e era) bool { return e.Loss && e.Incarnation > p.incarnation })
}

// lostAfter reports whether a loss was accepted at a later write than seq.
func (l lineage) lostAfter(seq uint64) bool {
	return slices.ContainsFunc(l, func(e era) bool { return e.Loss && e.Start > seq })
}

// holds reports whether a disk that has reached a sequence holds the write that a token names. A token from before its
// era's Start is of another process, which used the same incarnation before a rollback.
func (l lineage) holds(name, seq, reached uint64) bool {
	e, end, ok := l.find(name%(1<<incarnationBits), reached)
	return ok && (name == e.Incarnation || name == e.fullName()) && e.Start <= seq && seq <= end
}

// position returns the position of the last write on a disk that has reached seq. Eras without writes are skipped
// unless they accepted a loss, so a copy taken before an idle restart is still current.
func (l lineage) position(seq uint64) position {
	for _, e := range slices.Backward(l) {
		if e.Start < seq || e.Loss {
			return position{e.Incarnation, e.Nonce, seq}
		}
	}
	return position{}
}

// EraName returns what stands for the incarnation in the token of an admitted write. It is the full name, since a machine
// that was rolled back may use an incarnation again. That matches no manifest's version, so a search with a token always
// asks the node.
func (w *Witness) EraName() uint64 {
	w.reporter.mu.Lock()
	defer w.reporter.mu.Unlock()
	return w.reporter.era.fullName()
}

// FirstEra returns the oldest era that this disk knows, which a mirror that has been level knows too.
func (w *Witness) FirstEra() manifest.Era { return w.lineage.Load().firstEra() }

func (l lineage) firstEra() manifest.Era {
	if len(l) > 0 && l.holds(l[0].fullName(), l[0].Start, l[0].Start) {
		return manifest.Era{Name: l[0].fullName(), Start: l[0].Start}
	}
	return manifest.Era{}
}

// Holds reports whether this disk holds the write that was acknowledged with this EraName and sequence.
func (w *Witness) Holds(name, seq uint64) bool {
	// The store is read first: any write that it shows was made in an era saved by then.
	reached := w.cfg.Store.Seq()
	return IsOfEra(w.cfg.Store.RunOf(seq), seq, func(seq uint64) bool { return w.lineage.Load().holds(name, seq, reached) })
}

// IsOfEra reports whether the entry at seq, which is of some run, is an era's, given which sequences that spans. A register's
// entry is none of its writes, and may have taken the number of one that was lost. But an era may start from one.
func IsOfEra(run entry.Run, seq uint64, spans func(seq uint64) bool) bool {
	return spans(seq) && (run.Epoch == 0 || !spans(seq-1))
}

// extent returns the node's own, or nil if its disk is known to lack something.
func (w *Witness) extent() *extent {
	if w.phase > checked || w.accepting || !w.pledges.trusted() || len(w.state.Lineage) == 0 {
		return nil
	}
	e := &extent{pledge: w.pledges.newestPledge().Number}
	if len(w.pledges.witnessing()) > 0 {
		last := w.state.Lineage.position(w.cfg.Store.Seq())
		e.incarnation, e.seq = last.incarnation, last.seq
	}
	return e
}
