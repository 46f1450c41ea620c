package store

import (
	"slices"
	"time"

	"tidewater/internal/storage/entry"
)

// The kinds of entry that write and delete records.
const (
	kindWrite  entry.Kind = 1
	kindStaged entry.Kind = 2
)

// effect shows an entry that is no write. It changes next, a draft that has the entry's sequence, and is called with the
// turn: at the leader, at the other machine, and at each replay until a flush has covered the entry. The catalogue
// has the outcome of those up to Store.catalogued already. After an error the draft is dropped, and the entry stays pending.
type effect func(s *Store, next *Snapshot, e entry.Entry) error

// effects is filled by the file of each kind, in its init.
var effects = map[entry.Kind]effect{}

func knows(kind entry.Kind) bool { return kind == entry.Setup || effects[kind] != nil }

// ownEntry is what an Op of EntryOp appends.
type ownEntry struct {
	kind entry.Kind
	body func(*Snapshot) ([]byte, error)
	// beside says that the entry has nothing to do with writes, which may then be pending before and after it.
	beside bool
	// urgent says that a delete may wait for the entry, which a full disk therefore takes as it does the delete.
	urgent bool
	tokens string // of a TokensOp
}

// EntryOp returns an op that appends an entry of one of the store's other kinds. It is written alone. Body is called
// with the turn, when the snapshot shows every earlier entry, and no later one is decided until this one is shown.
func EntryOp(kind entry.Kind, body func(*Snapshot) ([]byte, error)) Op {
	return Op{Kind: Entry, own: &ownEntry{kind: kind, body: body}}
}

// mustWaitLocked reports whether a batch gets ErrWait. Steady writes would keep an EntryOp waiting for ever, so they give
// way for as long as one keeps trying.
func (s *Store) mustWaitLocked(b *Batch) bool {
	const retriesWithin = 250 * time.Millisecond
	switch own := b.own; {
	case own == nil:
		if s.ahead.yieldUntil != 0 && s.cfg.Clock().Mono >= s.ahead.yieldUntil {
			s.ahead.yieldUntil = 0
		}
		return s.ahead.yieldUntil != 0 || slices.ContainsFunc(s.ahead.others, func(e *decoded) bool { return e.seg == nil && !stepOf(e.Entry).LeavesRecords() })
	case own.beside:
		return slices.ContainsFunc(s.ahead.others, func(e *decoded) bool { return e.seg == nil })
	}
	if s.ahead.yieldUntil = 0; len(s.tail.pending) > 0 && s.cfg.Clock != nil {
		s.ahead.yieldUntil = s.cfg.Clock().Mono + retriesWithin
	}
	return len(s.tail.pending) > 0
}
