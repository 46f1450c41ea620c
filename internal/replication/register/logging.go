package register

import (
	"fmt"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/storage/entry"
)

// The jobs that wait for the disk.

const (
	// tidyAfter is how long the mark on the disk may lag in what is shown, and in the floor.
	tidyAfter = time.Second
	// failedWait spaces the attempts of a machine whose disk has failed.
	failedWait = time.Second
)

// keepLog is the job Logging. What has arrived together shares a sync, and is answered after it.
func (m *Machine) keepLog() time.Duration {
	m.mu.Lock()
	inbox, failing := m.inbox, m.fitness.failing
	m.inbox = nil
	m.mu.Unlock()

	var err error
	if failing { // so that entries do not pile up in memory
		err = m.sync()
	}
	for i := 0; i < len(inbox) && err == nil; i++ {
		inbox[i].lacks, err = m.take(&inbox[i])
	}
	for _, work := range [...]func() error{m.win, m.changeTerms, m.forget, m.sync} {
		if err == nil {
			err = work()
		}
	}
	if err != nil {
		m.cfg.Failed(fmt.Errorf("keeping the archive's log: %w", err))
		return failedWait
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	now := m.cfg.Clock()
	for i := range inbox {
		if inbox[i].Kind != Report {
			m.answer(&inbox[i])
		}
	}
	return max(m.untidyAt+tidyAfter-now.Mono, 0)
}

// outlived reports whether the log is from while a register was open, and the operator has had the node go on from it since that was closed.
func (m *Machine) outlived() bool {
	return m.first && m.state.unpaired() && len(m.terms.Setups) > 0 && !m.closed && !m.open()
}

// forget takes the setups out of such a log, once all of it is shown.
func (m *Machine) forget() error {
	m.mu.Lock()
	due, next := m.outlived() && m.shown >= m.last, note{claim: m.claim}
	m.mu.Unlock()
	if !due {
		return nil
	}
	err := m.cfg.Log.Add(KeepAll, nil, entry.Mark{Note: next.encode()})
	if err == nil {
		m.update(func(now clock.Instant) {
			m.terms, m.floor = Terms{}, m.shown
			m.needSync(now)
		})
	}
	return err
}

func (m *Machine) sync() error {
	m.mu.Lock()
	began := m.cfg.Clock().Mono
	due := m.unsyncedAt != never || began >= m.untidyAt+tidyAfter
	at, mark := Position{m.epoch, m.last, min(m.floor, m.shown), m.shown}, entry.Mark{}
	promise, closes, paired := m.claim.Epoch, m.terms.closedAt(m.shown), m.terms.Paired
	if closes { // the witnesses keep the last setups
		at.Floor = at.Shown
	}
	if mark.Floor = at.Floor; promise != m.syncedPromise || paired != m.syncedPaired {
		mark.Note = m.encode()
	}
	m.mu.Unlock()
	if !due {
		return nil
	}
	if err := m.cfg.Log.Add(KeepAll, nil, mark); err != nil {
		return err
	}
	err := m.cfg.Log.Sync()
	m.update(func(now clock.Instant) {
		if m.noteSync(now, err); err != nil {
			return
		}
		m.synced, m.syncedPromise, m.unsyncedAt, m.untidyAt, m.closed = at, promise, never, never, closes
		m.floor = max(m.floor, at.Floor)
		if m.syncedPaired = paired; paired != m.terms.Paired || at.Seq != m.last || promise != m.claim.Epoch || closes != m.terms.closedAt(m.shown) {
			m.needSync(now)
		} else if at.Shown != m.shown || at.Floor != min(m.floor, m.shown) {
			m.untidyAt = now.Mono
		}
		m.reveal(0)
	})
	return err
}

// show is the job Showing.
func (m *Machine) show() time.Duration {
	m.mu.Lock()
	from, to := m.shown, m.toShow()
	m.mu.Unlock()
	if to > from {
		if err := m.cfg.Log.Show(to); err != nil {
			m.cfg.Failed(fmt.Errorf("applying the archive's log: %w", err))
			return failedWait
		}
		m.update(func(now clock.Instant) {
			if t := &m.terms; from < t.Changed && t.Changed <= to && t.Changed > t.origin().Seq+1 {
				m.drains.changedAt = now.Mono
			}
			if m.shown = max(m.shown, to); m.terms.closedAt(to) {
				m.raiseFloor(now, to) // nobody fetches a write any more
				m.needSync(now)
			}
			m.untidy(now)
		})
		m.cfg.Shown()
	}
	m.answerDrains()
	return never
}
