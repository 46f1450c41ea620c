package store

import (
	"fmt"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/transport/wire"
)

// entry is one batch as the log holds it. It has passed its checks, so inserts
// and replacements are plain writes.
type entry struct {
	seq     uint64
	segment uint64 // the file that holds a bulk batch, or zero
	size    uint64 // of that file
	changes []change
}

type change struct {
	deletes bool
	data    []byte // the id to delete, or the JSON to write
}

// ops returns the changes of a batch that is not a bulk one.
func (e entry) ops() ([]Op, error) {
	ops := make([]Op, len(e.changes))
	for i, c := range e.changes {
		if c.deletes {
			ops[i] = Op{Kind: Delete, ID: string(c.data)}
			continue
		}
		r, err := record.ParseStored(c.data)
		if err != nil {
			return nil, fmt.Errorf("batch %d: %w", e.seq, err)
		}
		ops[i] = Op{Record: r}
	}
	return ops, nil
}

// appendEntry encodes an entry. A frame of the log holds one or more, and its
// format covers them. Numbers are uvarints.
//
//	| seq | segment | size | count | change ... |
//	change: | 0 to write, 1 to delete | length | JSON or id |
func appendEntry(b []byte, seq uint64, seg *segment, ops []Op) []byte {
	if seg != nil {
		return appendNumbers(b, seq, seg.file, uint64(seg.Size()), 0)
	}
	b = appendNumbers(b, seq, 0, 0, uint64(len(ops)))
	for _, op := range ops {
		if op.Kind == Delete {
			b = wire.AppendBytes(wire.AppendBool(b, true), op.ID)
		} else {
			b = wire.AppendBytes(wire.AppendBool(b, false), op.Record.JSON)
		}
	}
	return b
}

// readEntries yields the entries of one frame. They point into it.
func readEntries(frame []byte, yield func(entry) error) error {
	for r := wire.NewReader(frame); r.Len() > 0; {
		e := entry{seq: r.Uvarint(), segment: r.Uvarint(), size: r.Uvarint()}
		for range r.Count(2) {
			e.changes = append(e.changes, change{r.Bool(), r.Bytes()})
		}
		if err := r.Err(); err != nil {
			return fmt.Errorf("log entry: %w: %w", vfs.ErrCorrupt, err)
		}
		if err := yield(e); err != nil {
			return err
		}
	}
	return nil
}
