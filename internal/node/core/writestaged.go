package core

import (
	"errors"
	"fmt"
	"math"
	"time"

	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/store"
)

// The leader sends an entry's body to six witnesses as well as to the other machine. So a large write goes to the other
// machine first, as a segment, and its entry only names that.
const (
	stageFrom = 256 << 10
	// LoneWrite is the most bytes of records, or of ids to delete, that a machine takes in one write while the other is away.
	LoneWrite = 1 << 20
	// slowBacklog is how many bytes the witnesses take for a machine that may be slow or gone, before its link tells which.
	slowBacklog = 4 << 20
)

// ErrAlone refuses a write of more than LoneWrite.
var ErrAlone = errors.New("while the archive's other machine is away, a write may have at most 1 MiB: send smaller ones")

// prepared is a batch that is on its way to being proposed.
type prepared struct {
	batch *store.Batch
	// staging is nil unless the batch has a segment, which may be proposed only in stagedIn.
	staging  *mirror.Staging
	stagedIn uint64
	inStepAt time.Duration // when the other machine was last seen to keep up, or to be taking the segment
	upload   upload
	unstaged error // why the other machine has not taken one
}

// prepare gives the write its batch, and reports whether that can be proposed at once.
func (w *Write) prepare() (ready bool, err error) {
	r, from := w.at, stageFrom
	status := r.Register.Status()
	if w.unstaged != nil || !w.staysForStaging(status) || r.errands.Link() == 0 {
		if from = math.MaxInt; store.SizeOf(w.ops) > LoneWrite && len(w.ops) > 1 {
			if w.unstaged != nil {
				return false, fmt.Errorf("%w (%w)", ErrAlone, w.unstaged)
			}
			return false, ErrAlone
		}
	}
	if w.batch, err = r.Store.Prepare(w.ops, from); err != nil {
		return false, err
	}
	_, staged := w.batch.Staged()
	if staged {
		w.staging, w.stagedIn = r.stager.Stage(w.batch, status.Epoch, w.wake), status.Epoch
	}
	return !staged, nil
}

// staysForStaging reports whether a large write waits for the other machine. It does while that keeps up with the log, however
// slow the link is. One that is connected and slow is waited for too, for a while, or a load would outrun it and fill the witnesses.
func (w *Write) staysForStaging(s *register.Status) bool {
	if s.InStep || w.upload.waiting { // the upload itself may keep the log from passing
		w.inStepAt = w.now()
	}
	if w.upload.justMoved(w.now()) {
		return true
	}
	linked := s.Linked || w.staging != nil // which has a connection of its own, and ends with that
	return s.InStep || linked && w.now() < max(w.arrived, w.inStepAt)+expectedWait && (s.Backlog >= slowBacklog || store.SizeOf(w.ops) > LoneWrite)
}

func (w *Write) awaitStaging() time.Duration {
	done, err := w.staging.Outcome()
	delivered, more := w.at.errands.Upload()
	if w.upload.crawls(w.now(), delivered, more) {
		w.at.Register.NoteThinLine(w.upload.rate)
	}
	if status := w.at.Register.Status(); !done && w.staysForStaging(status) && status.State == register.Leading {
		return linkPoll
	}
	if !done {
		err = mirror.ErrUnlinked
	}
	if w.unstaged, w.state = err, Storing; err != nil {
		w.discardBatch()
	}
	return 0
}

// discardBatch lets go of the batch. If it has become an entry, staging must be nil.
func (w *Write) discardBatch() {
	if w.staging != nil {
		w.staging.GiveUp()
	}
	w.batch.Release()
	w.batch, w.staging, w.upload = nil, nil, upload{}
}
