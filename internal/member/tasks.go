package member

import (
	"errors"
	"fmt"
	"time"

	"tidewater/internal/store"
)

// Task is one kind of a member's background work. Tasks may run at the same
// time, and are apart so that none waits behind another's disk or CPU.
type Task uint8

// The tasks.
const (
	Gossiping   Task = iota // heads, beats and their repair; never waits for the disk
	Witnessing              // pledges and recovery
	Summarising             // folding and rebuilding the manifest
	Compacting              // flushes and merges; two may run at once
	Answering               // the next ask; admission.Workers may run at once
	Tasks                   // how many there are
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
		return m.Witness.Tick(m.cfg.Clock())
	case Summarising:
		more, err := m.Publisher.Maintain(m.cfg.Clock())
		return m.next("summarising", more, errors.Join(err, m.Witness.Maintain()))
	case Compacting:
		return min(m.patrol(), m.compact())
	default:
		return m.next("answering", m.Answerer.Serve(), nil)
	}
}

func (m *Member) patrol() time.Duration {
	if err := m.Store.Patrol(time.Duration(m.cfg.Clock().Wall) * time.Microsecond); err != nil {
		m.cfg.Failed(fmt.Errorf("checking the store: %w", err))
	}
	return store.PatrolEvery
}

func (m *Member) compact() time.Duration {
	more, err := m.Store.Maintain()
	now := m.cfg.Clock().Mono
	if more {
		m.tidyAt.Store(int64(now + tidyAfter))
	} else if err == nil {
		if wait := time.Duration(m.tidyAt.Load()) - now; wait > 0 {
			return wait
		}
		more, err = m.Store.Tidy()
	}
	return m.next("compacting", more, err)
}

func (m *Member) next(doing string, more bool, err error) time.Duration {
	switch {
	case err != nil:
		m.cfg.Failed(fmt.Errorf("%s: %w", doing, err))
		return retryAfter
	case more:
		return 0
	}
	return Idle
}
