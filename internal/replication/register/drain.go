package register

import (
	"slices"
	"time"

	"tidewater/internal/replication/rules"
)

// A delete is acknowledged only once no search can return its records. For each process that the witnesses list, it waits until
// that very process says so, or until rules.SearchTime after its lease has run out (rule 10).

// drains is a machine's state of those waits.
type drains struct {
	// changedAt is when a change of the witnesses was last shown. The new ones do not know of earlier searches (rule 18).
	changedAt time.Duration
	// noneBefore is when this process began a register before which no lease was given, or zero.
	noneBefore time.Duration
	asking     []*Ticket  // those with a Drain on its way
	asked      []*Message // the other machine's, until their entries are shown here
}

// drain is a Ticket's.
type drain struct {
	askedAt time.Duration
	// spoke is the process that has said when its searches are over, at clearAt.
	spoke   uint64
	clearAt time.Duration
}

// Drain returns when no other process can return the records that a write which is Done has deleted, or found absent, by the
// monotonic clock. It asks the other machine, so a later call may give less.
func (t *Ticket) Drain(ids []string) time.Duration {
	m := t.machine
	m.mu.Lock()
	defer m.mu.Unlock()
	now, until := m.cfg.Clock(), longAgo
	end := func(l Lease, at time.Duration) time.Duration {
		if l.Process != 0 && l.Process == t.spoke {
			return t.clearAt
		}
		return at + rules.LeaseTime + rules.SearchTime
	}
	if m.drains.changedAt != 0 {
		until = m.drains.changedAt + rules.SearchTime
	}
	until = max(until, m.over(t.round, end), m.over(t.fence, end))
	m.drains.asking = slices.DeleteFunc(m.drains.asking, func(other *Ticket) bool { return now.Mono >= other.askedAt+rules.ReplyTime })
	if until > now.Mono && m.cfg.Link.Up() && !slices.Contains(m.drains.asking, t) && (t.spoke == 0 || t.clearAt > now.Mono) {
		t.askedAt, m.drains.asking = m.stamp(now), append(m.drains.asking, t)
		m.cfg.Link.Send((&Message{Kind: Drain, Archive: m.cfg.Archive.First, Process: m.cfg.Process, Sent: t.askedAt, From: t.seq, IDs: ids}).Encode())
	}
	return until
}

func (m *Machine) hearDrained(now time.Duration, r *Message) {
	if i := slices.IndexFunc(m.drains.asking, func(t *Ticket) bool { return t.askedAt == r.Sent }); i >= 0 {
		t := m.drains.asking[i]
		// Each estimate is safe by itself, and a later one may count searches that began after the delete.
		if t.spoke != r.Process || now+r.Wait < t.clearAt {
			t.spoke, t.clearAt = r.Process, now+r.Wait
		}
		m.drains.asking = slices.Delete(m.drains.asking, i, i+1)
	}
}

// answerDrains answers those of the other machine's whose entries are shown. Only Showing calls it.
func (m *Machine) answerDrains() {
	var due []*Message
	m.mu.Lock()
	shown := m.shown
	m.drains.asked = slices.DeleteFunc(m.drains.asked, func(d *Message) bool {
		if d.From <= shown {
			due = append(due, d)
		}
		return d.From <= shown
	})
	m.mu.Unlock()
	for _, d := range due {
		reply := Message{Kind: Report, Flags: drained, Archive: d.Archive, Process: m.cfg.Process, Nonce: d.Process, Sent: d.Sent, Wait: m.cfg.Deleted(d.From, d.IDs)}
		m.cfg.Link.Send(reply.Encode())
	}
}
