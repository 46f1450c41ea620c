package register

import (
	"slices"

	"tidewater/internal/base/wire"
)

// record is what a witness's disk has of a Ward. The disk holds updates, each of which builds on the one before.
type record struct {
	claim uint64 // its epoch
	tail  *Tail
	next  uint64 // the first entry that it lacks
	// spent says that some update has an entry that is no longer needed.
	spent bool
}

// The fields of an update.
const (
	updateArchive = 1*wire.Field | wire.Blob | wire.Required // comes first
	updateClaim   = 2*wire.Field | wire.Blob | wire.Required
	updateTail    = 3*wire.Field | wire.Blob | wire.Required
	updateFrom    = 4*wire.Field | wire.Number | wire.Required // of the entries that were held, only those before it stay
	updateEntry   = 5*wire.Field | wire.Blob | wire.Required   // one for each, from there on
)

// Unsaved reports whether the ward has changed since Saved.
func (w *Ward) Unsaved() bool { return w.saved.claim != w.claim.Epoch || w.saved.tail != w.held.tail }

// Spent reports whether the disk has entries that the ward has let go of. An update that is made afresh leaves them out.
func (w *Ward) Spent() bool { return w.saved.spent }

// firstUnsaved returns the first entry of the ward's that the disk lacks.
func (w *Ward) firstUnsaved() uint64 {
	t, was := w.held.tail, w.saved.tail
	if last, ok := t.shared(was.Floor, min(w.saved.next, w.held.next())-1, was.runOf); ok && was != &noTail && t.Floor >= was.Floor {
		return last + 1
	}
	return t.Floor + 1
}

// AppendUpdate appends what has changed since Saved or, if afresh, all that the ward holds.
func (w *Ward) AppendUpdate(b []byte, afresh bool) []byte {
	b = wire.AppendBlob(b, updateArchive, w.archive.First[:])
	if afresh || w.saved.claim != w.claim.Epoch {
		b = appendAny(b, updateClaim, w.claim.signed)
	}
	t, from := w.held.tail, w.firstUnsaved()
	if afresh {
		from = t.Floor + 1
	} else if t == w.saved.tail {
		return b
	}
	return appendAll(wire.AppendUint(appendAny(b, updateTail, t.signed), updateFrom, from), updateEntry, w.held.entries[from-t.Floor-1:])
}

// Saved says that the last update is synced.
func (w *Ward) Saved(afresh bool) {
	s := &w.saved
	kept := w.firstUnsaved() - w.held.tail.Floor
	*s = record{w.claim.Epoch, w.held.tail, w.held.next(), !afresh && (s.spent || s.next > s.tail.Floor+kept)}
}

// ArchiveOf returns the key of the archive that an update is for.
func ArchiveOf(update []byte) (key Key) {
	if f := wire.NewFields(update); f.Next() && f.Tag == updateArchive {
		f.Fixed(key[:])
	}
	return key
}

// Restore applies an update that was read from the disk.
func (w *Ward) Restore(update []byte) (err error) {
	var t *Tail
	var from uint64
	var entries [][]byte
	claim := w.claim
	f := wire.NewFields(update)
	for f.Next() {
		switch f.Tag {
		case updateArchive:
		case updateClaim:
			claim, err = parseClaim(f.Blob())
		case updateTail:
			t, err = parseTail(f.Blob())
		case updateFrom:
			from = f.Uint()
		case updateEntry:
			entries = append(entries, slices.Clone(f.Blob()))
		default:
			f.Unknown()
		}
		f.Check(err)
	}
	if f.Err() != nil {
		return f.Err()
	}
	if w.claim = claim; t != nil {
		if w.held = w.held.sharedWith(t); from <= t.Floor+1 {
			w.held = window{tail: t}
		}
		w.held.extend(from, entries)
	}
	return nil
}

// Genuine reports whether what was restored belongs to this alliance. A data folder can turn up in another.
func (w *Ward) Genuine() bool {
	if w.held.tail != &noTail {
		return w.archive.madeTerms(&w.held.tail.Terms)
	}
	return w.archive.signedBy(w.claim.Machine, signsClaim, w.claim.signed)
}
