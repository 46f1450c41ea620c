package store

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/model/idset"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/summary"
)

// OpKind says what an Op does, and what it needs to find.
type OpKind uint8

// The kinds of Op.
const (
	Upsert  OpKind = iota // writes the record, in place of any with its id
	Insert                // fails with ErrExists if the id is taken
	Replace               // fails with ErrNotFound if it is not
	Delete                // fails with ErrNotFound likewise
	Entry                 // see EntryOp
)

// Op is one change. A Delete takes an ID, and the others a Record, which the
// store keeps and nobody may change afterwards.
type Op struct {
	Kind   OpKind
	ID     string
	Record *record.Record
	// If is an optional condition on the record that the op finds.
	If Condition
	// Uncovers, if it is set, is asked before Record replaces one that is hidden at the archive's clock. True refuses the batch.
	// Unlike If, it costs nothing where the record is public, or on a shelf.
	Uncovers func(body, stored []byte, clock record.Time) bool
	// MayBeAbsent makes a Delete that finds no record do nothing, whatever its condition.
	MayBeAbsent bool
	// Queued, if the first op of a batch has it, may be called during Apply. No batch that is applied
	// after that call takes effect before this one. It must not block.
	Queued func()
	// Age, if the first op has it, says how long ago at most its request reached this machine. See ErrOvertaken.
	Age func() time.Duration
	// Widen, if the first op has it, is called once by Apply before the batch can be logged, unless that fails first, and done
	// when Apply ends. It is given an outline of the batch's public records if it has made a segment of them, and otherwise nil.
	Widen func(outline *summary.Summary) (done func())

	own   *ownEntry
	offer *Offer
}

func (op Op) id() string {
	if op.Kind == Delete {
		return op.ID
	}
	return op.Record.ID
}

// maxBatchBytes keeps a group of batches well within the 4 GiB of a log frame.
const maxBatchBytes = 1 << 30

// Batch is some ops that are to happen in order, all or none, with the work done that needs no lock.
// One goroutine at a time may use it.
type Batch struct {
	store   *Store
	ops     []Op
	ids     *sighting // of the ops
	bytes   int
	shelved shelvedSighting
	age     func() time.Duration
	own     *ownEntry
	offered *offered
	file    *stagedFile // the segment of a large batch, until an entry has it
}

// Prepare returns a batch for Propose, which the caller releases. Records with stageFrom bytes of JSON or more go straight
// into a segment, and their entry only names that. Batches that are prepared side by side use a core each.
func (s *Store) Prepare(ops []Op, stageFrom int) (*Batch, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.working.RUnlock()
	if !s.folder.full.Load() || !deletesOnly(ops) {
		if err := unlessFullFor(ops, s.makeRoom()); err != nil {
			return nil, err
		}
	}
	return s.prepare(ops, stageFrom)
}

func (s *Store) prepare(ops []Op, stageFrom int) (*Batch, error) {
	if len(ops) == 1 && ops[0].offer != nil {
		return s.prepareOffer(ops[0].offer)
	}
	if len(ops) == 1 && ops[0].Kind == Entry {
		return &Batch{store: s, own: ops[0].own}, nil
	}
	bytes, err := measure(ops)
	if err == nil && (!s.folder.full.Load() || !deletesOnly(ops)) {
		err = unlessFullFor(ops, s.thinOut())
	}
	b := &Batch{store: s, ops: ops, bytes: bytes}
	if len(ops) > 0 {
		b.age = ops[0].Age
	}
	if err == nil && len(ops) > 0 && bytes >= stageFrom && len(ops) <= s.limits.segment && makeASegment(ops) {
		if b.ops, err = lastOfEachID(ops), s.makeRoom(); err == nil {
			b.file, err = s.stage.addRecords(b.ops)
		}
	}
	if err == nil {
		b.ids = sightingOf(b.ops)
		err = s.current.look(b.ids, b.ops)
	}
	if err == nil {
		err = b.shelved.moveTo(b.ids, b.ops, seekWithin)
	}
	if err != nil {
		b.Release()
		return nil, err
	}
	return b, nil
}

// outline covers the public records of the batch's segment. It is nil if there is none.
func (b *Batch) outline() *summary.Summary {
	if b.file == nil {
		return nil
	}
	return summary.OrAnything(index.Part{Source: b.file.seg.Segment}.OutlineOf(property.Public, b.store.Clock()))
}

// Release removes the batch's segment, unless Propose has made an entry of it.
func (b *Batch) Release() {
	if file := b.file; file != nil {
		b.store.stage.remove(func(f *stagedFile) bool { return f == file })
		b.file = nil
	}
}

// SizeOf returns the bytes of JSON that some ops write, and of the ids that they delete.
func SizeOf(ops []Op) (bytes int) {
	for _, op := range ops {
		if op.Kind == Delete {
			bytes += len(op.ID)
		} else if op.Record != nil {
			bytes += len(op.Record.JSON)
		}
	}
	return bytes
}

func measure(ops []Op) (bytes int, err error) {
	for _, op := range ops {
		if op.Kind != Delete && (op.Record == nil || op.ID != "" && op.ID != op.Record.ID) {
			return 0, fmt.Errorf("the write of %q lacks a record with that id", op.ID)
		}
	}
	if bytes = SizeOf(ops); bytes > maxBatchBytes {
		return 0, errors.New("the batch is over 1 GiB: send it in parts")
	}
	return bytes, nil
}

// lastOfEachID returns ops itself if no id repeats, which sorted hashes show in far less memory than a map.
func lastOfEachID(ops []Op) []Op {
	hashes := make([]uint64, len(ops))
	for i, op := range ops {
		hashes[i] = idset.Hash(op.Record.ID)
	}
	if len(slices.Compact(idset.Of(hashes))) == len(ops) {
		return ops
	}
	last := make([]Op, 0, len(ops))
	at := make(map[string]int, len(ops))
	for _, op := range ops {
		if i, seen := at[op.Record.ID]; seen {
			last[i] = op
			continue
		}
		at[op.Record.ID] = len(last)
		last = append(last, op)
	}
	return last
}
