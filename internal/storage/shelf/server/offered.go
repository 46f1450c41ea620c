package server

import (
	"errors"
	"io"
	"path"
	"slices"
	"strings"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf/layout"
)

// Offered is what Offer has put in a folder that is no shelf's.
type Offered struct {
	Dir    vfs.FS
	Digest layout.Digest
	Load   string
}

// Offers lists the segments in such a folder, and apart from them the entries whose segments have gone.
func Offers(dir vfs.FS) (segments, entries []Offered, _ error) {
	names, err := dir.List(".")
	for _, name := range names {
		if digest, load, ok := parseFileName(name); ok {
			segments = append(segments, Offered{dir, digest, load})
		}
	}
	if slices.ContainsFunc(names, func(name string) bool { return path.Ext(name) == vfs.DraftSuffix }) { // its entries come first
		return segments, nil, err
	}
	for _, name := range names {
		digest, _, ok := parseFileName(strings.TrimSuffix(name, entriesSuffix) + segmentSuffix)
		if ok && !slices.ContainsFunc(segments, func(o Offered) bool { return o.Digest == digest }) {
			entries = append(entries, Offered{Dir: dir, Digest: digest})
		}
	}
	return segments, entries, err
}

// Name returns that of the segment's file.
func (o Offered) Name() string { return FileName(o.Digest, o.Load) }

// WriteEntries writes the run of the segment's entries.
func (o Offered) WriteEntries(w io.Writer) error {
	return readEntries(o.Dir, o.Digest, func(stored *io.SectionReader) error {
		_, err := io.CopyBuffer(w, stored, make([]byte, 1<<20))
		return err
	})
}

// Remove removes the segment's file.
func (o Offered) Remove() error { return errors.Join(o.Dir.Remove(o.Name()), o.Dir.SyncDir(".")) }

// RemoveByproducts removes its entries and its sketch.
func (o Offered) RemoveByproducts() error { return removeByproducts(o.Dir, o.Digest) }
