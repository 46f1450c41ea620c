package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/shelf/layout"
)

const catalogueFormat = 2

// catalogue names the files of a store.
//
// Its segments hold the writes up to flushed. Their deletions may run ahead, to
// seq: replaying a later write then finds nothing to delete, and ends the same.
type catalogue struct {
	flushed       uint64
	seq           uint64 // the logs reach at least this far, and so much is shown
	removed       uint64
	logs          []uint64 // oldest first
	segments      []listedSegment
	mark          entry.Mark   // unless the logs have a later one
	runs          []entry.Run  // up to seq
	shelved       savedTable   // its table is nil until loadShelved
	shelvedRecent []layout.Doc // deleted since, up to seq
	senders       senders
	past          past        // without its recent gone, which the logs have
	clock         record.Time // as of seq
	tokens        string      // the same
	hidings       uint64
	shelvesExpose uint64
	released      bool // it was read from a file of releasedFormat
}

type listedSegment struct {
	file, size, newest uint64
	spilled            uint64   // the file with its older deletions, or zero
	recent             []uint32 // its other deletions
	exposing           bool
}

// The fields of the catalogue, in the envelope of vfs.Save.
const (
	tagFlushed       = 1*wire.Field | wire.Number | wire.Required
	tagSeq           = 2*wire.Field | wire.Number | wire.Required
	tagRemoved       = 3*wire.Field | wire.Number
	tagLog           = 4*wire.Field | wire.Number | wire.Required
	tagListed        = 5*wire.Field | wire.Blob | wire.Required
	tagClock         = 9*wire.Field | wire.Number | wire.Required
	tagHidings       = 24*wire.Field | wire.Number
	tagShelvesExpose = 30*wire.Field | wire.Number
	tagTokens        = 47*wire.Field | wire.Blob
	tagSenders       = 25*wire.Field | wire.Blob | wire.Required
	tagShelved       = 11*wire.Field | wire.Number | wire.Required
	tagShelvedRecent = 12*wire.Field | wire.Blob | wire.Required
	tagLastMark      = 16*wire.Field | wire.Blob | wire.Required
	tagRuns          = 19*wire.Field | wire.Blob | wire.Required // the epoch, process and first sequence of each, as uvarints

	tagListedFile = 1*wire.Field | wire.Number | wire.Required
	tagListedSize = 2*wire.Field | wire.Number | wire.Required
	tagNewest     = 3*wire.Field | wire.Number | wire.Required
	tagSpilled    = 4*wire.Field | wire.Number | wire.Required
	tagRecent     = 5*wire.Field | wire.Blob | wire.Required
	tagExposing   = 7*wire.Field | wire.Number
)

func (c *catalogue) save(dir vfs.FS) error { return c.saveAs(dir, catalogueName) }

func (c *catalogue) saveAs(dir vfs.FS, name string) error {
	if c.released { // a copy of a store that has not been migrated
		return vfs.WriteFile(dir, name, c.encodeReleased())
	}
	b := wire.AppendUint(nil, tagFlushed, c.flushed)
	b = wire.AppendUint(b, tagSeq, c.seq)
	b = wire.AppendUint(b, tagRemoved, c.removed)
	for _, log := range c.logs {
		b = wire.AppendUint(b, tagLog, log)
	}
	for _, seg := range c.segments {
		b = wire.AppendNested(b, tagListed, seg.append)
	}
	if c.shelved.file != 0 {
		b = wire.AppendBlob(wire.AppendUint(b, tagShelved, c.shelved.file), tagShelvedRecent, layout.AppendDocs(nil, c.shelvedRecent))
	}
	b = wire.AppendUint(wire.AppendUint(c.past.append(b), tagClock, c.clock), tagHidings, c.hidings)
	b = wire.AppendUint(b, tagShelvesExpose, c.shelvesExpose)
	if c.tokens != "" {
		b = wire.AppendBlob(b, tagTokens, c.tokens)
	}
	if all := c.senders.withPurged(c.past.purged); len(all) > 0 {
		b = wire.AppendNested(b, tagSenders, all.append)
	}
	b = wire.AppendNested(b, tagLastMark, c.mark.Append)
	b = wire.AppendNested(b, tagRuns, func(b []byte) []byte {
		for _, run := range c.runs {
			b = appendNumbers(b, run.Epoch, run.Process, run.First)
		}
		return b
	})
	return vfs.Save(dir, name, catalogueFormat, b)
}

func (l listedSegment) append(b []byte) []byte {
	b = wire.AppendUint(b, tagListedFile, l.file)
	b = wire.AppendUint(b, tagListedSize, l.size)
	b = wire.AppendUint(b, tagNewest, l.newest)
	b = wire.AppendFlag(wire.AppendUint(b, tagSpilled, l.spilled), tagExposing, l.exposing)
	return wire.AppendBlob(b, tagRecent, appendDocs(nil, slices.Sorted(slices.Values(l.recent))))
}

// findCatalogue returns the catalogue, or nil if the store is new, and the names
// of the numbered files. A store's first file is its catalogue, so the loss of
// that is never taken for a new store.
func findCatalogue(dir vfs.FS) (c *catalogue, numbered []string, err error) {
	if numbered, err = dir.List("."); err != nil {
		return nil, nil, err
	}
	numbered = slices.DeleteFunc(numbered, func(name string) bool { return fileNumber(name) == 0 })
	file, err := vfs.ReadFile(dir, catalogueName)
	if errors.Is(err, fs.ErrNotExist) && len(numbered) == 0 {
		return nil, nil, nil
	}
	if err == nil {
		c, err = readCatalogue(file)
	}
	if err != nil {
		return nil, nil, mustExist(err)
	}
	return c, numbered, nil
}

// readCatalogue decodes a whole file, of either format.
func readCatalogue(file []byte) (*catalogue, error) {
	if body, err := vfs.Unwrap(catalogueName, file, releasedFormat); err == nil {
		return decodeReleasedCatalogue(body)
	}
	body, err := vfs.Unwrap(catalogueName, file, catalogueFormat)
	if err != nil {
		return nil, err
	}
	return decodeCatalogue(body)
}

func decodeCatalogue(body []byte) (_ *catalogue, err error) {
	c, f := new(catalogue), wire.NewFields(body)
	for f.Next() {
		switch f.Tag {
		case tagFlushed:
			c.flushed = f.Uint()
		case tagSeq:
			c.seq = f.Uint()
		case tagRemoved:
			c.removed = f.Uint()
		case tagClock:
			c.clock = record.Time(f.Bounded(math.MaxInt64))
		case tagTokens:
			c.tokens = string(f.Blob())
		case tagShelvesExpose:
			c.shelvesExpose = f.Uint()
		case tagHidings:
			c.hidings = f.Uint()
		case tagLog:
			c.logs = append(c.logs, f.Uint())
		case tagListed:
			listed, err := parseListed(f.Blob())
			c.segments = append(c.segments, listed)
			f.Check(err)
		case tagShelved:
			c.shelved.file = f.Uint()
		case tagShelvedRecent:
			c.shelvedRecent, err = layout.ParseDocs(f.Blob())
			f.Check(err)
		case tagHorizon, tagDays, tagGone:
			c.past.read(&f)
		case tagRehidden:
			c.past.rehidden = slices.Clone(f.Blob())
		case tagPurged:
			c.past.purged = slices.Clone(f.Blob())
		case tagLoss:
			c.past.loss = f.Uint()
		case tagSenders:
			c.senders, err = parseSenders(f.Blob())
			f.Check(err)
		case tagLastMark:
			c.mark, err = entry.ParseMark(f.Blob())
			f.Check(err)
		case tagRuns:
			r := wire.NewReader(f.Blob())
			for r.Len() > 0 && r.Err() == nil {
				c.runs = append(c.runs, entry.Run{Epoch: r.Uvarint(), Process: r.Uvarint(), First: r.Uvarint()})
			}
			f.Check(r.Err())
		default:
			f.Unknown()
		}
	}
	if carried := c.senders.takePurged(); len(c.past.purged) == 0 {
		c.past.purged = carried
	}
	return c, unreadable(catalogueName, f.Err())
}

func parseListed(b []byte) (l listedSegment, err error) {
	f := wire.NewFields(b)
	for f.Next() {
		switch f.Tag {
		case tagListedFile:
			l.file = f.Uint()
		case tagListedSize:
			l.size = f.Uint()
		case tagNewest:
			l.newest = f.Uint()
		case tagSpilled:
			l.spilled = f.Uint()
		case tagExposing:
			l.exposing = f.Flag()
		case tagRecent:
			l.recent = docsIn(&f)
		default:
			f.Unknown()
		}
	}
	return l, f.Err()
}

// files lists those that must exist, logs first.
func (c *catalogue) files() []string {
	var names []string
	for _, log := range c.logs {
		names = append(names, fileName(log, logSuffix))
	}
	for _, seg := range c.segments {
		names = append(names, fileName(seg.file, segmentSuffix))
		if seg.spilled != 0 {
			names = append(names, fileName(seg.spilled, deletedSuffix))
		}
	}
	return append(names, c.shelved.names()...)
}

// appendDocs encodes ascending doc numbers. It is also the body of a ".del" file.
//
//	docs: | count | distance from the doc before, or from zero ... |
func appendDocs(b []byte, docs []uint32) []byte {
	b = appendNumbers(b, uint64(len(docs)))
	last := uint32(0)
	for _, doc := range docs {
		b, last = appendNumbers(b, uint64(doc-last)), doc
	}
	return b
}

func readDocs(r *wire.Reader) []uint32 {
	docs := make([]uint32, r.Count(1))
	last := uint32(0)
	for i := range docs {
		last += uint32(r.Uvarint())
		docs[i] = last
	}
	return docs
}

func appendNumbers(b []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		b = binary.AppendUvarint(b, n)
	}
	return b
}

func malformed(what string, r *wire.Reader) error {
	if err := r.Done(); err != nil {
		return fmt.Errorf("%s: %w: %w", what, vfs.ErrCorrupt, err)
	}
	return nil
}
