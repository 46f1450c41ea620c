package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/shelf/layout"
)

// The body of an entry is the store's part of it. It has the same bytes at both machines of an archive.
const (
	tagTime        = 1*wire.Field | wire.Number
	tagChange      = 2*wire.Field | wire.Blob | wire.Required
	tagSegment     = 3*wire.Field | wire.Blob | wire.Required
	tagShelvedDocs = 13*wire.Field | wire.Blob | wire.Required
	tagReplacing   = 14*wire.Field | wire.Blob | wire.Required
	tagUnsought    = 15*wire.Field | wire.Number | wire.Required
	tagSetsClock   = 16*wire.Field | wire.Number | wire.Required
	tagSetsTokens  = 20*wire.Field | wire.Blob

	tagJSON = 1*wire.Field | wire.Blob | wire.Required
	tagID   = 2*wire.Field | wire.Blob | wire.Required
	tagHad  = 3*wire.Field | wire.Number | wire.Required

	tagDigest = 1*wire.Field | wire.Blob | wire.Required
	tagSize   = 2*wire.Field | wire.Number | wire.Required

	tagDocs = 4*wire.Field | wire.Blob | wire.Required
)

// holder says what had an id before a change: nothing, or a record whose audience is one less.
type holder uint8

const (
	nothing holder = iota
	publicRecord
)

func holderOf(a property.Audience) holder { return publicRecord + holder(a) }

// change is what an entry does to one id. Its conditions have been decided.
type change struct {
	id     string
	record *record.Record // nil for a delete
	had    holder
}

// Staged names the file of a staged write, which is the same at both machines.
type Staged struct {
	Digest [sha256.Size]byte
	Size   int64
}

// replacing is the docs of a staged segment that replace records of one audience.
type replacing struct {
	had  holder
	docs []uint32 // ascending
}

// write is the body of an entry that writes or deletes records. It has either changes or a staged file.
type write struct {
	time      int64       // the leader's, in seconds, or zero
	clock     record.Time // the archive's from now on, or zero if that stays; see hidden.go
	tokens    string      // as in TokensOp, or "" if they stay
	changes   []change
	staged    Staged
	replacing []replacing
	shelved   []layout.Doc // the records on shelves that it deletes or replaces
	// unsought says that the entry does not tell which of its ids had records.
	unsought bool
}

func (w *write) appendBody(b []byte) []byte {
	b = wire.AppendFlag(wire.AppendUint(b, tagTime, w.time), tagUnsought, w.unsought)
	b = wire.AppendUint(b, tagSetsClock, w.clock)
	if w.tokens != "" {
		b = wire.AppendBlob(b, tagSetsTokens, w.tokens)
	}
	for _, c := range w.changes {
		if c.record != nil {
			b = appendChange(b, tagJSON, c.record.JSON, c.had)
		} else {
			b = appendChange(b, tagID, c.id, c.had)
		}
	}
	if w.staged.Size > 0 {
		b = wire.AppendNested(b, tagSegment, w.staged.append)
	}
	if len(w.shelved) > 0 {
		b = wire.AppendBlob(b, tagShelvedDocs, layout.AppendDocs(nil, w.shelved))
	}
	for _, r := range w.replacing {
		b = wire.AppendBlob(b, tagReplacing, wire.AppendBlob(wire.AppendUint(nil, tagHad, r.had), tagDocs, appendDocs(nil, r.docs)))
	}
	return b
}

func appendChange[T ~string | ~[]byte](b []byte, tag wire.Tag, data T, had holder) []byte {
	return wire.AppendNested(b, tagChange, func(b []byte) []byte { return wire.AppendUint(wire.AppendBlob(b, tag, data), tagHad, had) })
}

func (s Staged) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendBlob(b, tagDigest, s.Digest[:]), tagSize, s.Size)
}

// parseWrite decodes a body, and parses its records.
func parseWrite(body []byte) (w write, err error) {
	var changes []change
	w, err = scanWrite(body, func(data []byte, deletes bool, had holder) error {
		if deletes {
			changes = append(changes, change{id: string(data), had: had})
			return nil
		}
		r, err := record.ParseStored(data)
		if err == nil {
			changes = append(changes, change{r.ID, r, had})
		}
		return err
	})
	w.changes = changes
	return w, err
}

// scanWrite decodes all of a body but its changes. It yields the id or the JSON of each of those.
func scanWrite(body []byte, yield func(data []byte, deletes bool, had holder) error) (w write, err error) {
	f := wire.NewFields(body)
	for f.Next() && err == nil {
		switch f.Tag {
		case tagTime:
			w.time = int64(f.Uint())
		case tagSetsClock:
			w.clock = record.Time(f.Bounded(math.MaxInt64))
		case tagSetsTokens:
			w.tokens = string(f.Blob())
		case tagUnsought:
			w.unsought = f.Flag()
		case tagChange:
			data, deletes, had, bad := parseChange(f.Blob())
			if f.Check(bad); bad == nil {
				err = yield(data, deletes, had)
			}
		case tagSegment:
			f.Check(w.staged.parse(f.Blob()))
		case tagShelvedDocs:
			docs, bad := layout.ParseDocs(f.Blob())
			w.shelved = docs
			f.Check(bad)
		case tagReplacing:
			w.replacing = append(w.replacing, replacing{})
			f.Check(w.replacing[len(w.replacing)-1].parse(f.Blob()))
		default:
			f.Unknown()
		}
	}
	return w, errors.Join(err, unreadable("an entry of the log", f.Err()))
}

const maxHolder = 255

func parseChange(b []byte) (data []byte, deletes bool, had holder, err error) {
	f := wire.NewFields(b)
	for f.Next() {
		switch f.Tag {
		case tagJSON, tagID:
			data, deletes = f.Blob(), f.Tag == tagID
		case tagHad:
			had = holder(f.Bounded(maxHolder))
		default:
			f.Unknown()
		}
	}
	return data, deletes, had, f.Err()
}

func (s *Staged) parse(b []byte) error {
	f := wire.NewFields(b)
	for f.Next() {
		switch f.Tag {
		case tagDigest:
			f.Fixed(s.Digest[:])
		case tagSize:
			s.Size = int64(f.Uint())
		default:
			f.Unknown()
		}
	}
	return f.Err()
}

func (r *replacing) parse(b []byte) error {
	f := wire.NewFields(b)
	for f.Next() {
		switch f.Tag {
		case tagHad:
			r.had = holder(f.Bounded(maxHolder))
		case tagDocs:
			r.docs = docsIn(&f)
		default:
			f.Unknown()
		}
	}
	return f.Err()
}

// docsIn decodes a field that holds what appendDocs wrote.
func docsIn(f *wire.Fields) []uint32 {
	r := wire.NewReader(f.Blob())
	docs := readDocs(&r)
	f.Check(r.Done())
	return docs
}

// unreadable turns the error of decoding stored fields into damage, or the sign of a later release.
func unreadable(what string, err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, wire.ErrUnsupported):
		return fmt.Errorf("%s: %w", what, vfs.ErrNewerFormat)
	}
	return fmt.Errorf("%s: %w: %w", what, vfs.ErrCorrupt, err)
}
