package core

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

// Task is one kind of a member's background work. Tasks may run at the same
// time, and are apart so that none waits behind another's disk or CPU.
type Task uint8

// The tasks.
const (
	Gossiping   Task = iota // heads, beats and their repair; never waits for the disk
	Witnessing              // pledges and recovery
	Summarising             // folding and rebuilding the manifest
	Compacting              // flushes and merges; several may run at once
	Mirroring               // shipping to the mirror, or on a mirror storing what was shipped
	Lapsing                 // ending embargoes
	Talking                 // the jobs of the archive's register, in the order of register.Job
	Logging
	Showing
	Answering // the next ask; admission.Workers may run at once
	Tasks     // how many there are
)

const (
	// Idle is what Run returns when a task has nothing to do until it is woken.
	Idle = time.Hour
	// retryAfter spaces attempts at work that failed, as on a full disk.
	retryAfter = 2 * time.Second
	// tidyAfter is how long the store must have needed no flush or merge before it is tidied.
	tidyAfter = 3 * time.Second
)

// Run does one step of a task, and returns how long until its next step is due.
func (m *Member) Run(task Task) time.Duration {
	switch task {
	case Gossiping:
		return m.Gossip.Tick(m.cfg.Clock())
	case Witnessing:
		defer m.wakeLeader()
		return min(m.Witness.Tick(m.cfg.Clock()), m.backlog.flush(m))
	case Summarising:
		more, err := m.Publisher.Maintain(m.cfg.Clock())
		return m.upkeep.next("summarising", more, errors.Join(err, m.Publisher.MakeKey()))
	case Compacting:
		m.Answerer.Sweep(m.cfg.Clock().Mono)
		m.Shelver.Start()
		m.Adopter.Look()
		m.reviewFitness()
		return m.upkeep.compact(m.Store)
	case Lapsing:
		return m.lapse(m)
	case Mirroring:
		return m.lead()
	case Talking, Logging, Showing:
		return m.runRegister(task)
	default:
		return m.upkeep.next("answering", m.Answerer.Serve(), nil)
	}
}

// upkeep paces the background work of a node or a mirror.
type upkeep struct {
	data   vfs.FS
	clock  clock.Clock
	failed func(error)
	tidyAt atomic.Int64 // on the monotonic clock
}

func (u *upkeep) compact(s *store.Store) time.Duration {
	if err := s.Patrol(time.Duration(u.clock().Wall) * time.Microsecond); err != nil {
		u.failed(fmt.Errorf("checking the store: %w", err))
	}
	return min(store.PatrolEvery, u.maintain(s))
}

func (u *upkeep) maintain(s *store.Store) time.Duration {
	more, err := s.Maintain()
	datadir.SuspectAfter(u.data, err)
	now := u.clock().Mono
	if more {
		u.tidyAt.Store(int64(now + tidyAfter))
	} else if err == nil {
		if wait := time.Duration(u.tidyAt.Load()) - now; wait > 0 {
			return wait
		}
		more, err = s.Tidy()
	}
	return u.next("compacting", more, err)
}

func (u *upkeep) next(doing string, more bool, err error) time.Duration {
	switch {
	case err != nil:
		u.failed(fmt.Errorf("%s: %w", doing, err))
		return retryAfter
	case more:
		return 0
	}
	return Idle
}
