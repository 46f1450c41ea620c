package mirror

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/datadir"
	"tidewater/internal/store"
	"tidewater/internal/vfs"
)

// maxRuns bounds the file. A copy that is older by more starts counts as diverged.
const maxRuns = 1000

// History says how a data folder came to be. The mirror saves each change of it
// before the node does, and both before anything that rests on it.
// It is stored by vfs.SaveCBOR as a map of these fields.
type History struct {
	Runs []Run // oldest first
	// Saves counts changes of the state files, as the store's sequence counts writes.
	Saves uint64
	// State names the state files that must exist.
	State []string
}

// Run is the life of one node process.
type Run struct {
	ID       string
	Start    uint64 // the store's sequence that the process found
	Sessions uint64 // begun so far; zero if it ran without a mirror
}

func loadHistory(data vfs.FS) (h History, err error) {
	err = vfs.LoadCBOR(data, datadir.HistoryFile, datadir.HistoryFormat, &h)
	return h, unlessAbsent(err)
}

func (h History) save(data vfs.FS) error {
	return vfs.SaveCBOR(data, datadir.HistoryFile, datadir.HistoryFormat, h)
}

func (h History) last() Run {
	if len(h.Runs) == 0 {
		return Run{}
	}
	return h.Runs[len(h.Runs)-1]
}

func (h History) index(run string) int {
	return slices.IndexFunc(h.Runs, func(r Run) bool { return r.ID == run })
}

// with returns the history with run as its last.
func (h History) with(run Run) History {
	runs := h.Runs[max(0, len(h.Runs)-maxRuns):]
	if h.last().ID == run.ID {
		runs = runs[:len(runs)-1]
	}
	return History{append(slices.Clone(runs), run), h.Saves, h.State}
}

// RunAlone notes the start of a node that has no mirror, before it writes to a
// store that is at seq. A mirror that it meets later can then tell who is behind.
func RunAlone(data vfs.FS, seq uint64) error {
	h, err := loadHistory(data)
	// Starting afresh is safe: any mirror with records will find that they have diverged.
	if err != nil && !errors.Is(err, vfs.ErrCorrupt) {
		return err
	}
	h.State = nil // only a session keeps it true
	return h.with(Run{ID: rand.Text(), Start: seq}).save(data)
}

// AcceptLoss starts a new history for a folder that may have given up records.
// It then fills an empty mirror, but never overwrites one that may hold more.
func AcceptLoss(data vfs.FS) error { return History{}.with(Run{ID: rand.Text()}).save(data) }

// Survey is what one side finds on its disk.
type Survey struct {
	History
	// Seq is the last write or, if there is damage, the last that the other side is known to have had.
	Seq    uint64
	Damage string      // empty if every byte is sound
	Reach  store.Reach // only if there is damage
	Files  map[string]Digest
}

func (s *Survey) blank() bool { return len(s.Runs) == 0 && s.Damage == "" }

// expect notes that the node has acknowledged write seq, which settles whether the last commit of a damaged side ended.
func (s *Survey) expect(seq uint64) {
	if s.Damage != "" {
		s.Seq = max(s.Seq, min(seq, s.Reach.Last))
	}
}

// continues reports whether s went on from other's last session, or a later one of that run.
func (s *Survey) continues(other *Survey) bool {
	at := s.index(other.last().ID)
	if at < 0 || s.Runs[at].Sessions < other.last().Sessions {
		return false
	}
	// A run without a mirror never compared its disk with the other's.
	return at == len(s.Runs)-1 || s.Runs[at+1].Sessions > 0 || s.Runs[at+1].Start >= other.Seq
}

// mirrorLeads reports whether the node must copy from the mirror, and not the reverse.
//
// After a crash each side has all that was acknowledged, and either will do. After
// a rollback one side is earlier in the history or, within one session, in its
// writes or saves. A session ends at any error, so in it no number is used twice.
func mirrorLeads(node, mirror *Survey) (bool, error) {
	switch {
	case node.Damage != "" && !mirror.canRepair(node):
		return false, fmt.Errorf("the node's data is damaged (%s), and its mirror has no sound copy as new, so neither was changed. "+
			"Restore a backup, or run `tidewater accept-loss`", node.Damage)
	case mirror.Damage != "" && !node.canRepair(mirror):
		return false, fmt.Errorf("the mirror's data is damaged (%s), and the node has no copy as new, so neither was changed. "+
			"Restore a backup, or move the mirror's data folder away", mirror.Damage)
	case mirror.Damage != "" || mirror.blank():
		return false, nil
	case node.Damage != "" || node.blank():
		return true, nil
	}
	switch nodeWentOn, mirrorWentOn := node.continues(mirror), mirror.continues(node); {
	case nodeWentOn && mirrorWentOn:
		return cmp.Or(cmp.Compare(mirror.Seq, node.Seq), cmp.Compare(mirror.Saves, node.Saves)) > 0, nil
	case nodeWentOn || mirrorWentOn:
		return mirrorWentOn, nil
	}
	return false, fmt.Errorf("the node is at write %d and the mirror at write %d: %w", node.Seq, mirror.Seq, ErrDiverged)
}

// canRepair reports whether s may replace a damaged folder: it has every write and save that
// can still be seen there, except one that may have been under way when their session ended.
func (s *Survey) canRepair(damaged *Survey) bool {
	return s.Damage == "" && !s.blank() && s.Seq >= damaged.Seq &&
		(len(damaged.Runs) == 0 || s.continues(damaged) && s.Saves+1 >= damaged.Saves)
}
