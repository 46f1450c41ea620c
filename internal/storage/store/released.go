package store

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/entry"
)

// The catalogue and the frames of releases up to 0.3.0. A store reads them for good. It writes them only for another
// machine of that release, and the next release can delete the second half of this file. Numbers are uvarints.
//
//	catalogue: | flushed | seq | removed | count | log file ... | count | segment ... |
//	segment:   | file | size | newest | spilled | docs |
//	frame:     | entry ... |
//	entry:     | seq | segment | size | count | change ... |
//	change:    | 0 to write, 1 to delete | length | JSON or id |

// The formats of a store's files, as the machines of an archive announce them to each other.
const (
	ReleasedFormat = 1
	Format         = catalogueFormat
)

func decodeReleasedCatalogue(body []byte) (*catalogue, error) {
	r := wire.NewReader(body)
	c := &catalogue{flushed: r.Uvarint(), seq: r.Uvarint(), removed: r.Uvarint(), released: true}
	c.mark.Floor, c.past.horizon = c.flushed, c.seq
	for range r.Count(1) {
		c.logs = append(c.logs, r.Uvarint())
	}
	for range r.Count(1) {
		c.segments = append(c.segments, listedSegment{file: r.Uvarint(), size: r.Uvarint(), newest: r.Uvarint(), spilled: r.Uvarint(), recent: readDocs(&r)})
	}
	return c, malformed(catalogueName, &r)
}

func readReleasedFrame(frame []byte, yield func(logged) error) error {
	for r := wire.NewReader(frame); r.Len() > 0; {
		e := logged{Entry: entry.Entry{Seq: r.Uvarint(), Kind: kindWrite}}
		if e.file = r.Uvarint(); e.file != 0 {
			e.Kind = kindStaged
		}
		e.Body = (&write{unsought: true, staged: Staged{Size: int64(r.Uvarint())}}).appendBody(nil)
		for range r.Count(2) {
			tag := tagJSON
			if r.Bool() {
				tag = tagID
			}
			e.Body = appendChange(e.Body, tag, r.Bytes(), nothing)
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

// migrate comes before any frame is written. A released program would take such a frame for damage, but refuses a newer catalogue.
func (s *Store) migrate() error {
	if !s.released.Load() {
		return nil
	}
	return s.save()
}

// PeerReads notes the format that the other machine has announced. A released one announces none.
func (s *Store) PeerReads(format int) {
	format = max(format, ReleasedFormat)
	if before := s.peerFormat.Swap(int64(format)); before == ReleasedFormat && format > ReleasedFormat {
		s.wake() // segments may now be rebuilt
	}
}

// PeerFormat returns the latest format that the other machine is known to read, or Format if there is no such machine.
func (s *Store) PeerFormat() int { return int(s.peerFormat.Load()) }

// PeerKeepsMarks notes whether the other machine has announced that its imports keep a record's own hiding under its source's.
func (s *Store) PeerKeepsMarks(keeps bool) { s.dropsMarks.Store(!keeps) }

// PeerDropsMarks reports whether it has connected, and has not announced that.
func (s *Store) PeerDropsMarks() bool { return s.dropsMarks.Load() }

var errTooNew = errors.New("the other machine runs a release that cannot read these records: upgrade it")

func appendReleasedEntry(frame []byte, e logged) ([]byte, error) {
	if e.Epoch != 0 || !e.writes() {
		return frame, errTooNew
	}
	var changes []byte
	var count uint64
	w, err := scanWrite(e.Body, func(data []byte, deletes bool, _ holder) error {
		changes, count = wire.AppendBytes(wire.AppendBool(changes, deletes), data), count+1
		return nil
	})
	if w.clock != 0 {
		return frame, errTooNew
	}
	return append(appendNumbers(frame, e.Seq, e.file, uint64(w.staged.Size), count), changes...), err
}

// makeReleased rewrites the catalogue and the logs of an image.
func (image *Image) makeReleased(c *catalogue) error {
	if c.mark.Note != nil || c.shelved.file != 0 || c.clock != 0 || len(c.senders) > 0 {
		return errTooNew
	}
	for _, number := range c.logs {
		name := fileName(number, logSuffix)
		var frames [][]byte
		_, err := commitlog.Read(image.Files[name], func(frame []byte) error {
			var released []byte
			err := readEntries(frame, func(e logged) (err error) {
				released, err = appendReleasedEntry(released, e)
				return err
			})
			if len(released) > 0 {
				frames = append(frames, released)
			}
			return err
		})
		if err != nil {
			return err
		}
		image.Files[name] = commitlog.Encode(frames)
	}
	image.Files[catalogueName] = c.encodeReleased()
	return nil
}

func (c *catalogue) encodeReleased() []byte {
	b := appendNumbers(nil, c.flushed, c.seq, c.removed, uint64(len(c.logs)))
	b = appendNumbers(appendNumbers(b, c.logs...), uint64(len(c.segments)))
	for _, seg := range c.segments {
		b = appendDocs(appendNumbers(b, seg.file, seg.size, seg.newest, seg.spilled), slices.Sorted(slices.Values(seg.recent)))
	}
	return vfs.Wrap(ReleasedFormat, b)
}
