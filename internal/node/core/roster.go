package core

import (
	"fmt"

	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/view"
)

// Submit takes a step from a steward, unless it starts a fork or the one before is not settled.
// Steps that gossip brings have passed these tests at the node that first took them.
func (m *Member) Submit(entry []byte) error {
	m.submitting.Lock()
	defer m.submitting.Unlock()
	current := m.cfg.Chain.Current()
	switch next, err := current.With(entry); {
	case next == current:
		return err
	case next.Forks() > current.Forks():
		return fmt.Errorf("the step %w, since another steward signed first: run `tidewater steward submit`, and then sign it again", roster.ErrFork)
	case roster.ActionOf(entry).Waits() && !m.settled(current):
		return fmt.Errorf("roster %d %w: submit the next when more of them are running", current.Number, roster.ErrUnsettled)
	}
	return m.Gossip.Submit(entry)
}

// restarts asks for a restart if the next roster cannot be taken up in passing. Every part of a node keeps tables by member ID.
// And a process that learns at its start that it has moved may be the copy that was left behind, which only a start checks.
func (m *Member) restarts(old, next *roster.Roster) bool {
	was, _ := old.ByID(m.Self.ID)
	is, stays := next.ByID(m.Self.ID)
	switch err := m.Witness.NoteRoster(next); {
	case err != nil:
		m.cfg.Restart(err)
	case !next.Keeps(old):
		m.cfg.Restart(fmt.Errorf("roster %d merges a fork, and gives members other IDs", next.Number))
	case stays && is.Addr() != was.Addr() && !m.Witness.Claimed():
		m.cfg.Restart(fmt.Errorf("roster %d has moved this node to %s", next.Number, is.Addr()))
	default:
		return false
	}
	return true
}

// CatchUp takes a step from a node with which this one has no link, since their rosters differ too much.
// A node that took itself to be alone was ready at once, and only now has anyone to ask about its disk.
func (m *Member) CatchUp(entry []byte) error {
	before := m.cfg.Chain.Current()
	err := m.Gossip.Submit(entry)
	if len(before.Members) == 1 && m.cfg.Chain.Current() != before {
		m.Witness.Doubt()
	}
	return err
}

// settled leaves to the steward's own record a member of which the network holds
// no manifest. It may have stored r and died before everyone restarted, and
// counting it against r would then forbid its own removal.
func (m *Member) settled(r *roster.Roster) (settled bool) {
	heard := m.Gossip.Heard()
	m.View.Read(func(v *view.State) {
		_, settled = r.Tally(func(other *roster.Member) uint64 {
			switch {
			case int(other.ID) >= len(v.Entries):
				return 0
			case other.ID == m.Self.ID || v.Entries[other.ID].Manifest == nil && heard:
				return r.Version()
			}
			return v.Entries[other.ID].Stored
		})
	})
	return settled
}
