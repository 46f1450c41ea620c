package store

import (
	"bytes"
	"fmt"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/entry"
)

// logged is an entry as this machine's log holds it.
type logged struct {
	entry.Entry
	file uint64 // the segment of a staged write
}

// decoded is an entry that is ready to be shown. Once it is pending only ids changes, under the turn.
type decoded struct {
	logged
	write              // zero for the other kinds
	ids      *sighting // of the records that it kills, in the order of its changes
	seg      *segment  // of a staged write, which the stage holds
	replaced []change  // the ids and audiences of the records that a staged write kills
	covered  func()    // nil, or ends what Cover has begun for it
	proposed bool      // by this process
}

func (e *logged) writes() bool { return e.Kind == kindWrite || e.Kind == kindStaged }

// stagedFile yields the entry's segment, if it has one.
func (e *logged) stagedFile(yield func(file uint64, size int64) error) error {
	if e.Kind != kindStaged {
		return nil
	}
	w, err := parseWrite(e.Body)
	if err != nil {
		return err
	}
	return yield(e.file, w.staged.Size)
}

// decode parses an entry's body. A staged write still needs its segment, from attach.
func decode(l logged) (_ *decoded, err error) {
	e := &decoded{logged: l}
	switch {
	case l.writes():
		if e.write, err = parseWrite(l.Body); err != nil {
			return nil, fmt.Errorf("entry %d: %w", l.Seq, err)
		}
	case !knows(l.Kind):
		return nil, fmt.Errorf("entry %d is of kind %d: %w", l.Seq, l.Kind, vfs.ErrNewerFormat)
	}
	e.seekChanges()
	return e, nil
}

// kills reports whether a change may find a record.
func (e *decoded) kills(c change) bool { return c.had != nothing || e.unsought }

func (e *decoded) seekChanges() {
	e.ids = new(sighting)
	for _, c := range e.changes {
		if e.kills(c) {
			e.ids.seek(c.id)
		}
	}
}

// A frame of the log is a zero byte and then these fields, which take effect in order. No frame of a released
// format begins with that byte, so a frame can be read even if its log's header is lost.
const (
	tagEntry = 1*wire.Field | wire.Blob | wire.Required
	tagMark  = 2*wire.Field | wire.Blob | wire.Required
	tagFile  = 3*wire.Field | wire.Number | wire.Required // of the next entry
	tagDrop  = 4*wire.Field | wire.Number | wire.Required // the entries from this sequence on
)

func beginFrame(frame []byte) []byte {
	if len(frame) == 0 {
		return append(frame, 0)
	}
	return frame
}

func appendEntry(frame []byte, e *logged) []byte {
	return wire.AppendNested(wire.AppendUint(beginFrame(frame), tagFile, e.file), tagEntry, e.Append)
}

func appendMark(frame []byte, m entry.Mark) []byte {
	return wire.AppendNested(beginFrame(frame), tagMark, m.Append)
}

func appendDrop(frame []byte, from uint64) []byte {
	return wire.AppendUint(beginFrame(frame), tagDrop, from)
}

// readEntries yields the entries of one frame, which share no memory with it.
func readEntries(frame []byte, yield func(logged) error) error {
	return readFrame(frame, yield, func(entry.Mark) error { return nil }, func(uint64) {})
}

func readFrame(frame []byte, onEntry func(logged) error, onMark func(entry.Mark) error, onDrop func(from uint64)) (err error) {
	if len(frame) == 0 || frame[0] != 0 {
		return readReleasedFrame(frame, onEntry)
	}
	var file uint64
	f := wire.NewFields(frame[1:])
	for err == nil && f.Err() == nil && f.Next() {
		switch f.Tag {
		case tagFile:
			file = f.Uint()
		case tagDrop:
			onDrop(f.Uint())
		case tagEntry:
			e, bad := entry.Parse(bytes.Clone(f.Blob()))
			if f.Check(bad); bad == nil {
				err, file = onEntry(logged{e, file}), 0
			}
		case tagMark:
			m, bad := entry.ParseMark(bytes.Clone(f.Blob()))
			if f.Check(bad); bad == nil {
				err = onMark(m)
			}
		default:
			f.Unknown()
		}
	}
	if err != nil {
		return err
	}
	return unreadable("a frame of the log", f.Err())
}
