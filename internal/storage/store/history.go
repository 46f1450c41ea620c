package store

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"tidewater/internal/storage/entry"
	"tidewater/internal/summary"
)

// maxRuns bounds the catalogue. Positions in runs that are older than so many are not known any more.
const maxRuns = 4096

// Position names an entry of an archive's history. A sequence alone does not, since a folder that has gone back uses
// the same ones again. The epoch is zero for an entry that no register took part in.
type Position = summary.Position

// pass moves a draft on to the next entry.
func (snap *Snapshot) pass(e *decoded) {
	snap.seq, snap.clock = e.Seq, cmp.Or(e.clock, snap.clock)
	snap.tokens = cmp.Or(e.tokens, snap.tokens)
	if e.Seq == 1 && e.Epoch != 0 && snap.runOf(1).Epoch == 0 { // a released store that was empty has a run with no entry
		snap.runs = nil
	}
	// Of epoch 0, only the first entry of a run names its process. At a replay the catalogue may have the run already.
	if last := snap.runOf(math.MaxUint64); e.Process != 0 && !last.Made(e.Entry) && last.First < e.Seq {
		snap.runs = append(slices.Clip(snap.runs[max(len(snap.runs)+1-maxRuns, 0):]), entry.Run{Epoch: e.Epoch, Process: e.Process, First: e.Seq})
	}
}

// RunOf returns the register's run that has a sequence, which may be that of a pending entry, or the zero value.
func (s *Store) RunOf(seq uint64) entry.Run {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	snap := s.current.Load()
	run := snap.runOf(seq)
	for _, e := range s.tail.pending {
		if snap.seq < e.Seq && e.Seq <= seq && !run.Made(e.Entry) {
			run = entry.Run{Epoch: e.Epoch, Process: e.Process, First: e.Seq}
		}
	}
	if run.Epoch == 0 { // the two machines need not agree on those
		return entry.Run{}
	}
	return run
}

// runOf returns the run that has a sequence, or the zero value.
func (snap *Snapshot) runOf(seq uint64) entry.Run {
	if n := sort.Search(len(snap.runs), func(i int) bool { return snap.runs[i].First > seq }); n > 0 {
		return snap.runs[n-1]
	}
	return entry.Run{}
}

// Runs returns the stretches of the history that one process each has written, oldest first. Nobody may change them.
func (snap *Snapshot) Runs() []entry.Run { return snap.runs }

// Position returns that of the last entry that the snapshot shows.
func (snap *Snapshot) Position() Position { return snap.PositionOf(snap.seq) }

// PositionOf returns that of an entry that the snapshot shows.
func (snap *Snapshot) PositionOf(seq uint64) Position {
	run := snap.runOf(seq)
	return Position{Epoch: run.Epoch, Process: run.Process, Seq: seq}
}

// Has reports whether the snapshot's history went through a position. Every history has the zero one.
func (snap *Snapshot) Has(p Position) bool {
	return p == Position{} || p.Process != 0 && p.Seq <= snap.seq && snap.PositionOf(p.Seq) == p
}

// newHistory returns one run for all entries so far, in which no earlier position lies.
func (s *Store) newHistory(epoch uint64) []entry.Run {
	return []entry.Run{{Epoch: epoch, Process: s.cfg.Process, First: 1}}
}
