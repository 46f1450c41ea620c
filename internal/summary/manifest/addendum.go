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

// Follows reports whether prev is the last version gossiped before h, from which [Manifest.AppendUpdate] starts.
func (h *Head) Follows(prev *Head) bool {
	if h.Addendum > 0 {
		return prev.Addendum == 0 && prev.Version == h.Version
	}
	return prev.Addendum == 0 && prev.Version+1 == h.Version
}

// SameFolds reports whether two manifests tell by the same filters which words their owner has.
// Keepers let go of the filters that its newest version does not name.
func (h *Head) SameFolds(other *Head) bool {
	return h.samePart(other, partFolded) && h.signedGaps == other.signedGaps
}

// Addendum returns a signed manifest that covers every write so far, and follows all that it has returned
// before. That is the current version if no write has come since, and otherwise an addendum to it.
func (p *Publisher) Addendum(now clock.Instant) (*Manifest, error) {
	snap := p.cfg.Snapshot()
	store := measure(snap)
	snap.Release()

	p.mu.Lock()
	defer p.mu.Unlock()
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
		return m, nil
	}
	p.addenda++
	if p.noteLocked(tidied) {
		p.cfg.Wake()
	}
	return p.signLive(&Head{Version: p.Version(), Addendum: p.addenda}, now, store)
}

// AppendSince appends the delta from base, which may be nil or any manifest of the same owner.
func (m *Manifest) AppendSince(dst []byte, base *Manifest) []byte {
	base = orNothing(base)
	for i, ref := range m.Head.parts {
		if part := m.parts[i].bytes; !m.samePart(base.Head, ref.tag) {
			dst = appendEnd(dst, ref.tag, part[sharedLen(part, base.part(ref.tag)):])
		}
	}
	return dst
}
