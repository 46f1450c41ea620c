package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"tidewater/internal/storage/vfs"
	"tidewater/internal/transport/wire"
)

const catalogueFormat = 1

// catalogue names the files of a store.
//
// Its segments hold the writes up to flushed. Their deletions may run ahead, to
// seq: replaying a later write then finds nothing to delete, and ends the same.
type catalogue struct {
	flushed  uint64
	seq      uint64 // the logs reach at least this far
	removed  uint64
	logs     []uint64 // oldest first
	segments []listedSegment
}

type listedSegment struct {
	file, size, newest uint64
	spilled            uint64   // the file with its older deletions, or zero
	recent             []uint32 // its other deletions
}

// save publishes the catalogue in the envelope of vfs.Save. Numbers are uvarints.
//
//	| flushed | seq | removed | count | log file ... | count | segment ... |
//	segment: | file | size | newest | spilled | docs |
func (c *catalogue) save(dir vfs.FS) error { return c.saveAs(dir, catalogueName) }

func (c *catalogue) saveAs(dir vfs.FS, name string) error {
	b := appendNumbers(nil, c.flushed, c.seq, c.removed, uint64(len(c.logs)))
	b = appendNumbers(b, c.logs...)
	b = appendNumbers(b, uint64(len(c.segments)))
	for _, seg := range c.segments {
		b = appendNumbers(b, seg.file, seg.size, seg.newest, seg.spilled)
		b = appendDocs(b, slices.Sorted(slices.Values(seg.recent)))
	}
	return vfs.Save(dir, name, catalogueFormat, b)
}

// findCatalogue returns the catalogue, or nil if the store is new, and the names
// of the numbered files. A store's first file is its catalogue, so the loss of
// that is never taken for a new store.
func findCatalogue(dir vfs.FS) (c *catalogue, numbered []string, err error) {
	if numbered, err = dir.List("."); err != nil {
		return nil, nil, err
	}
	numbered = slices.DeleteFunc(numbered, func(name string) bool { return fileNumber(name) == 0 })
	body, err := vfs.Load(dir, catalogueName, catalogueFormat)
	if errors.Is(err, fs.ErrNotExist) && len(numbered) == 0 {
		return nil, nil, nil
	}
	if err == nil {
		c, err = decodeCatalogue(body)
	}
	if err != nil {
		return nil, nil, mustExist(err)
	}
	return c, numbered, nil
}

func decodeCatalogue(body []byte) (*catalogue, error) {
	r := wire.NewReader(body)
	c := &catalogue{flushed: r.Uvarint(), seq: r.Uvarint(), removed: r.Uvarint()}
	for range r.Count(1) {
		c.logs = append(c.logs, r.Uvarint())
	}
	for range r.Count(1) {
		c.segments = append(c.segments, listedSegment{r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uvarint(), readDocs(&r)})
	}
	return c, malformed(catalogueName, &r)
}

// files lists what the catalogue names, logs first.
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
	return names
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
