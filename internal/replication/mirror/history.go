package mirror

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
)

// maxRuns bounds the file. A copy that is older by more runs with writes counts as diverged.
const maxRuns = 1000

// History says how a data folder came to be. It is stored by vfs.SaveCBOR as a map of these fields.
type History struct {
	Runs []Run // oldest first; each is saved before its first write
	// Saves counts changes of the witness file, as the store's sequence counts writes. A node saves it before its mirror does.
	Saves uint64
	// State names the state files that must exist.
	State []string
	// Mirror is the key of the mirror that every acknowledgement waits for, once that has been filled.
	Mirror []byte `cbor:",omitempty"`
}

// Run is the life of one node process.
type Run struct {
	ID    string
	Start uint64 // the store's sequence that the process found
	// Sessions is above zero once the process knew its disk to be current, and its mirror to be level.
	// Whatever an earlier run wrote after Start was then never acknowledged.
	Sessions uint64
}

func newRun(entropy io.Reader, start uint64) (Run, error) {
	var id [16]byte
	_, err := io.ReadFull(entropy, id[:])
	return Run{ID: fmt.Sprintf("%x", id), Start: start}, err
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

// upTo returns the runs that had begun by the time that the store was at seq.
func (h History) upTo(seq uint64) []Run {
	n := len(h.Runs)
	for n > 0 && h.Runs[n-1].Start > seq {
		n--
	}
	return h.Runs[:n]
}

// with returns the history with run as its last. If that makes it too long, the oldest run that wrote nothing goes first.
func (h History) with(run Run) History {
	h.Runs = slices.Clone(h.Runs)
	if h.last().ID == run.ID {
		h.Runs = h.Runs[:len(h.Runs)-1]
	}
	if h.Runs = append(h.Runs, run); len(h.Runs) > maxRuns {
		at := 0
		for i := len(h.Runs) - 3; i >= 0; i-- {
			if h.Runs[i].Start == h.Runs[i+1].Start {
				at = i
			}
		}
		h.Runs = slices.Delete(h.Runs, at, at+1)
	}
	return h
}

func (h History) withRuns(runs []Run) History {
	h.Runs = runs
	return h
}

// withState returns the history once the witness file has been saved as s says.
func (h History) withState(s *state) History {
	h.Saves, h.Mirror, h.State = s.Saves, s.Mirror, nil
	if len(s.File) > 0 {
		h.State = []string{datadir.WitnessFile}
	}
	return h
}

// begin notes the start of a node, before it writes to a store that is at seq. Mirror is the key in its settings, or nil.
func begin(data vfs.FS, entropy io.Reader, seq uint64, mirror []byte) (History, error) {
	h, err := loadHistory(data)
	// Starting afresh is safe: any mirror with records will find that they have diverged.
	if err != nil && !errors.Is(err, vfs.ErrCorrupt) {
		return h, err
	}
	run, err := newRun(entropy, seq)
	if err != nil {
		return h, err
	}
	// Up to release 0.2.0 a history named no key, and each session left the mirror level.
	if paired := slices.Equal(h.Mirror, mirror) || h.Mirror == nil && h.last().Sessions > 0; paired || seq == 0 {
		h.Mirror = mirror
	} else {
		h.Mirror = nil
	}
	if mirror == nil {
		h.State = nil // only a Leader keeps it true
	}
	h = h.with(run)
	return h, h.save(data)
}

// RunAlone notes the start of a node that has no mirror. A mirror that it meets later can then tell who is behind.
func RunAlone(data vfs.FS, entropy io.Reader, seq uint64) error {
	_, err := begin(data, entropy, seq, nil)
	return err
}

// LastRun names the latest start of a node that a data folder knows of, or is empty.
func LastRun(data vfs.FS) (string, error) {
	h, err := loadHistory(data)
	return h.last().ID, err
}

// AcceptLoss starts a new history for a folder that may have given up records.
// It then fills an empty mirror, but never overwrites one that has any.
func AcceptLoss(data vfs.FS, entropy io.Reader) error {
	run, err := newRun(entropy, 0)
	if err != nil {
		return err
	}
	return History{}.with(run).save(data)
}
