package store

import (
	"fmt"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/entry"
)

// The catalogue and the frames of releases up to 0.3.0. A store reads them for good. Numbers are uvarints.
//
//	catalogue: | flushed | seq | removed | count | log file ... | count | segment ... |
//	segment:   | file | size | newest | spilled | docs |
//	frame:     | entry ... |
//	entry:     | seq | segment | size | count | change ... |
//	change:    | 0 to write, 1 to delete | length | JSON or id |

// releasedFormat is the format of that catalogue.
const releasedFormat = 1

// Format is that of a store's files, as the machines of an archive announce it to each other.
const Format = catalogueFormat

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
func (sv *saver) migrate() error {
	if !sv.released.Load() {
		return nil
	}
	return sv.save()
}

// encodeReleased is for the copy of a store that has not been migrated.
func (c *catalogue) encodeReleased() []byte {
	b := appendNumbers(nil, c.flushed, c.seq, c.removed, uint64(len(c.logs)))
	b = appendNumbers(appendNumbers(b, c.logs...), uint64(len(c.segments)))
	for _, seg := range c.segments {
		b = appendDocs(appendNumbers(b, seg.file, seg.size, seg.newest, seg.spilled), slices.Sorted(slices.Values(seg.recent)))
	}
	return vfs.Wrap(releasedFormat, b)
}
