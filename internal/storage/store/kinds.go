package store

import "tidewater/internal/storage/entry"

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
}

// EntryOp returns an op that appends an entry of one of the store's other kinds. It is written alone. Body is called
// with the turn, when the snapshot shows every earlier entry, and no later one is decided until this one is shown.
func EntryOp(kind entry.Kind, body func(*Snapshot) ([]byte, error)) Op {
	return Op{Kind: Entry, own: &ownEntry{kind, body}}
}
