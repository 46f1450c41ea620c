package register

import (
	"slices"
	"time"

	"tidewater/internal/replication/rules"
)

// A witness that no leader catches up merges: it takes the highest promise and tail of a read quorum of the other
// witnesses, whether they abstain or not (rule 13).

// merge is a ward's progress in that.
type merge struct {
	// beganAt is when it first asked, or zero. The next time is wait after askedAt.
	beganAt, askedAt, wait time.Duration
	fellows                []Key // whom a machine has told it to ask, while it holds no tail
	// counted has the witnesses that hold nothing which the ward lacks.
	counted []Key
	// unchecked says that Ward.coming has entries from a witness.
	unchecked bool
	inherited bool // see Inherit
}

// Merges reports whether Merge may have anything to do.
func (w *Ward) Merges() bool { return !w.caughtUp }

// Inherit says that the process before had caught up, and that this one is known to have forgotten nothing since.
// It still waits as long, since it knows nothing of the leases that the other gave.
func (w *Ward) Inherit() { w.merge.inherited = true }

// Intact reports whether the ward has all that any process of this witness has stored.
func (w *Ward) Intact() bool { return w.caughtUp || w.merge.inherited }

// Merge asks the other witnesses, if that is due, and returns when to call it again.
func (w *Ward) Merge(now time.Duration, f *Footing, send func(to Key, m *Message)) (due time.Duration) {
	g, t := &w.merge, w.held.tail
	blank := t == &noTail && len(g.fellows) > 0
	switch {
	case !f.Votes || !blank && (!w.abstains() || t.newest().Number < f.LeastNumber):
		return never
	case !f.ripe(now):
		return f.Since + rules.AbstainTime
	case g.inherited && !blank && !f.Forgetful && w.held.whole():
		w.caughtUp = true
		return never
	case g.beganAt == 0:
		g.beganAt = now
	case now < g.askedAt+g.wait:
		return g.askedAt + g.wait
	}
	g.askedAt, g.wait = now, min(max(2*g.wait, retryLeast), sweepEvery)
	asked := append([]Key{w.self}, g.counted...)
	ask := func(keys []Key) {
		for _, key := range keys {
			if !slices.Contains(asked, key) {
				asked = append(asked, key)
				send(key, w.question(now))
			}
		}
	}
	for _, s := range t.Setups {
		ask(s.Witnesses)
	}
	if blank {
		ask(g.fellows)
		g.fellows = nil // until it is told again
	}
	return now + g.wait
}

func (w *Ward) question(now time.Duration) *Message {
	return &Message{Kind: Ask, Archive: w.archive.First, Process: w.nonce, Sent: now, Position: w.Position(), Promised: w.promised()}
}

// HearFellow takes the Report of another witness, whose roster is no later than this one's. It returns a further request
// for that witness, or nil.
func (w *Ward) HearFellow(now time.Duration, f *Footing, from Key, m *Message) *Message {
	g := &w.merge
	if w.caughtUp || m.Nonce != w.nonce || g.beganAt == 0 || m.Sent < g.beganAt {
		return nil
	}
	if t := m.Tail; t != nil && (w.Position().older(t.Position) || !w.held.whole()) && w.archive.madeTail(t) {
		had := w.coming.next()
		if !t.names(w.self) && w.Position().older(t.Position) {
			w.hold(now, window{tail: t}) // so that an old folder finds the present witnesses
		} else if !w.store(now, m, true) && (m.From == 0 || w.coming.next() > had) {
			return w.fetch(now, w.coming.next())
		}
	} else if m.From == 0 && !w.held.whole() && m.Position == w.Position() {
		return w.fetch(now, w.held.next())
	}
	if m.Claim.Epoch > w.promised() && w.archive.madeClaim(&m.Claim, f.Mirror, w.held.tail.origin().Second) {
		w.claim = m.Claim
	}
	// One that holds no tail has lost its disk or been away all along, and must itself catch up first.
	if m.Standing >= Abstaining && m.Epoch > 0 && !w.Position().before(m.Position) && !slices.Contains(g.counted, from) {
		g.counted = append(g.counted, from)
	}
	w.caughtUp = w.abstains() && w.held.whole() && !slices.ContainsFunc(w.held.tail.Setups, g.lacksQuorum)
	return nil
}

func (w *Ward) fetch(now time.Duration, from uint64) *Message {
	m := w.question(now)
	m.From = from
	return m
}

func (g *merge) lacksQuorum(s *Setup) bool {
	heard := 0
	for _, key := range g.counted {
		if slices.Contains(s.Witnesses, key) {
			heard++
		}
	}
	return heard < rules.ReadQuorum(len(s.Witnesses))
}
