package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

// checkLimit is the most bytes of segments that every start reads, in under a second. Writes are refused meanwhile.
const checkLimit = 256 << 20

// survey is what one side finds on its disk.
type survey struct {
	History History
	// Seq is the last write or, if there is damage, the last that the other side is known to have had.
	Seq    uint64
	Damage string      // empty if none was found
	Reach  store.Reach // only if there is damage
	// Current is set by a mirror that has held every acknowledged write since some moment of its present process.
	Current bool
	Log     logSurvey
	// Loss is, from a mirror, the sequence at which it last gave up records.
	Loss uint64
}

// surveyMending has mend, unless it is nil, try any damage first. That spares a copy of every file. It returns no survey with an error.
func (f folder) surveyMending(mend func() bool) (*survey, error) {
	s, err := f.survey()
	if err == nil && s.Damage != "" && mend != nil && mend() {
		s, err = f.survey()
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// survey finishes any swap, and then checks the folder.
func (f folder) survey() (*survey, error) {
	if err := datadir.CheckDataFormats(f.fs); err != nil {
		return nil, err
	}
	s := new(survey)
	err := f.finishSwap()
	if err == nil || errors.Is(err, vfs.ErrCorrupt) {
		err = cmp.Or(err, f.verify(s))
	}
	if errors.Is(err, vfs.ErrCorrupt) {
		s.Damage = err.Error()
		s.Reach, err = store.ReadReach(vfs.Sub(f.fs, datadir.StoreDir))
		s.Seq = s.Reach.Settled
	}
	return s, err
}

// verify fills in the history and sequence of s, as far as they can be read.
func (f folder) verify(s *survey) (err error) {
	if s.History, err = loadHistory(f.fs); err != nil {
		return err
	}
	if s.Seq, err = datadir.Check(f.fs, checkLimit); err != nil {
		return err
	}
	mark, err := store.LastMark(vfs.Sub(f.fs, datadir.StoreDir))
	if err != nil {
		return err
	}
	s.Log = surveyLog(mark)
	if start := s.History.last().Start; s.Seq < start {
		return fmt.Errorf("the store ends at write %d of at least %d: %w", s.Seq, start, vfs.ErrCorrupt)
	}
	needed := s.History.State
	if s.Seq > 0 {
		needed = append([]string{datadir.HistoryFile}, needed...)
	}
	names, err := f.fs.List(".")
	for _, name := range needed {
		if err == nil && !slices.Contains(names, name) {
			err = fmt.Errorf("%s is missing: %w", name, vfs.ErrCorrupt)
		}
	}
	return err
}

func (s *survey) blank() bool { return len(s.History.Runs) == 0 && s.Damage == "" }

// writer returns where in the history of s is the run that wrote other's last batch, or -1.
// A history may begin after that batch, if an earlier one was lost. Its first run then stands for all that it found.
func (s *survey) writer(other *survey) int {
	runs := other.History.upTo(other.Seq - 1)
	if len(runs) == 0 {
		runs = other.History.Runs[:min(len(other.History.Runs), 1)]
	}
	return s.History.index(History{Runs: runs}.last().ID)
}

// holds reports whether s has every batch of other's, under the same numbers.
func (s *survey) holds(other *survey) bool {
	if other.Seq == 0 {
		return true
	}
	runs, at := s.History.Runs, s.writer(other)
	return at >= 0 && other.Seq <= s.Seq && (at == len(runs)-1 || other.Seq <= runs[at+1].Start)
}

// supersedes reports whether s went on from other, and lacks only batches that were never acknowledged.
func (s *survey) supersedes(other *survey) bool {
	at := s.writer(other)
	return at >= 0 && slices.ContainsFunc(s.History.Runs[at+1:], func(r Run) bool { return r.Sessions > 0 })
}

// canRepair reports whether s may replace a damaged folder: it has every write that can still be seen there, except one that
// may have been under way at a crash. Acknowledged is a write that the node is known to have acknowledged, or zero.
func (s *survey) canRepair(damaged survey, acknowledged uint64) bool {
	if s.Current {
		damaged.Seq = min(damaged.Seq, s.Seq) // the rest was on its way
	}
	damaged.Seq = max(damaged.Seq, min(acknowledged, damaged.Reach.Last))
	if s.Damage != "" || s.blank() {
		return false
	}
	if len(damaged.History.Runs) == 0 {
		return s.Seq >= damaged.Seq
	}
	// A run that s has not heard of may have written what can no longer be read.
	unknown := func(r Run) bool { return s.History.index(r.ID) < 0 && (r.Sessions > 0 || r.Start < damaged.Reach.Last) }
	later := damaged.History.Runs[max(len(damaged.History.upTo(damaged.Seq-1))-1, 0):]
	if damaged.Seq == 0 {
		later = damaged.History.Runs
	}
	return !slices.ContainsFunc(later, unknown) && (s.holds(&damaged) || s.supersedes(&damaged))
}

// mirrorLeads reports whether the node must copy from the mirror, and not the reverse.
func mirrorLeads(node, mirror *survey, acknowledged uint64) (bool, error) {
	registered := node.Log.Open || mirror.endsInRegister()
	repairs := func(sound, damaged *survey) bool {
		if registered {
			return sound.Damage == "" && !sound.blank() && sound.Seq >= damaged.Seq && sound.related(damaged)
		}
		return sound.canRepair(*damaged, acknowledged)
	}
	switch {
	case node.Damage != "" && !repairs(mirror, node):
		return false, fmt.Errorf("the node's data is damaged (%s), and its mirror has no sound copy as new, so neither was changed. "+
			"Restore a backup, or run `tidewater accept-loss`", node.Damage)
	case mirror.Damage != "" && !repairs(node, mirror):
		return false, fmt.Errorf("the mirror's data is damaged (%s), and the node has no copy as new, so neither was changed. "+
			"Restore a backup, or move the mirror's data folder away", mirror.Damage)
	case node.Damage != "" || mirror.Damage != "":
		return node.Damage != "", nil
	case registered && node.related(mirror):
		return node.needsFilesOf(mirror), nil
	}
	switch nodeHolds, mirrorHolds := node.holds(mirror), mirror.holds(node); {
	case nodeHolds && mirrorHolds:
		return mirror.History.Saves > node.History.Saves, nil
	case mirror.supersedes(node): // what the node has beyond the mirror has failed, and later writes may contradict it
		return true, nil
	case nodeHolds || mirrorHolds && !node.supersedes(mirror):
		return !nodeHolds, nil
	case mirror.wentOnFrom(node):
		return true, nil
	}
	return false, fmt.Errorf("the node is at write %d and the mirror at write %d: %w", node.Seq, mirror.Seq, ErrDiverged)
}

// recheck spaces the surveys of a folder in which one has found damage, since its disk may only have failed to read for a while.
type recheck struct{ at, wait time.Duration }

// due reports whether a survey, which may be nil, is to be made again. Otherwise it returns how long until that may be so.
func (r *recheck) due(now time.Duration, s *survey) (due bool, after time.Duration) {
	const least, most = 10 * time.Second, time.Hour
	if s == nil || s.Damage == "" {
		r.at = 0
		return false, idle
	}
	if r.at == 0 {
		r.wait = min(max(2*r.wait, least), most)
		r.at = now + r.wait
	}
	if now < r.at {
		return false, r.at - now
	}
	r.at = 0
	return true, 0
}
