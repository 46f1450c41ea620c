package manifest

import (
	"errors"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
)

// An addendum is a manifest that its owner signs between two versions and sends only to its
// witnesses, which gossip it if the owner falls silent. It has the number of the version before it, so
// addenda use up no versions. It has no beats, and that version gets no more.

const maxAddendum = 1<<31 - 1 - MaxBeat

// MaxIndex bounds the Index of a Beat. The nth addendum has the index MaxBeat+n, after every beat of its version.
const MaxIndex = MaxBeat + maxAddendum

// ErrHalted reports a publisher that may sign nothing.
var ErrHalted = errors.New("this node signs no manifest while it is recovering")

// Edition returns the head's place among all that its owner signs.
func (h *Head) Edition() pledge.Edition {
	return pledge.Edition{Version: uint64(h.Version), Addendum: h.Addendum}
}

// Addendum returns a signed manifest that covers every write so far, and follows all that it has returned
// before. That is the current version if no write has come since and keepers have had time for it, and otherwise an addendum.
func (p *Publisher) Addendum(now clock.Instant) (*Manifest, error) {
	store := p.measureToSign()

	p.mu.Lock()
	defer p.mu.Unlock()
	p.words.settle(now.Mono)
	switch m := p.release.Manifest; {
	case !p.running:
		return nil, ErrHalted
	case m == nil || m.Version.Incarnation() != p.incarnation || p.addenda == maxAddendum:
		if err := p.signLocked(now, store); err != nil {
			return nil, err
		}
		p.due = current
		p.cfg.Wake()
		return p.release.Manifest, nil
	case p.due == current && m.Seq >= store.seq:
		if len(p.words.earlier) == 0 || m.listsAll || p.formerAddenda == maxAddendum {
			return m, nil
		}
		// Its layers may not have left. An addendum to the version before names older ones, and stops no beats.
		p.formerAddenda++
		h := p.newHeadLocked(m.Version - 1)
		h.Addendum = p.formerAddenda
		return p.signLive(h, now, store)
	}
	p.addenda++
	if p.noteLocked(tidied) {
		p.cfg.Wake()
	}
	h := p.newHeadLocked(p.Version())
	h.Addendum = p.addenda
	return p.signLive(h, now, store)
}
