// Package index is the search engine under the store. The newest records are in a Buffer, and the rest in immutable,
// memory-mapped Segments, which Write and Merge make. Result.Search answers a query over any number of both. It must
// find exactly the records that query.Query.Match accepts: every structure here only saves time.
//
// The terms used throughout:
//   - A source is a Segment, or a View of a Buffer. It never changes. A Part is a source with a Bitmap of its deleted
//     docs; the others are live.
//   - A doc is a record's number within its source, from 0. A leaf is 64 docs in a row, and a mask is a uint64 with a
//     bit for each of them. Conditions are evaluated on a whole leaf at once.
//   - A term is a word of the text, or a tag such as an instrument. Its postings list the docs that have it
//     (postings.go).
//   - A doc's footprint is its geometry, its span is its range of time, and its sort time is the instant by which it is
//     ordered. A segment stores a short entry and a longer row for each doc (rows.go).
//   - An envelope bounds the footprints and times of a run of docs. Envelopes form a tree over the leaves (tree.go).
//   - To warm memory is to prefetch it.
//
// A search of a segment descends the tree in step with the postings (walk.go), tests the docs that are left, cheapest
// test first (leaves.go), and keeps the best matches (collect.go). footer.go has the layout of the file.
//
// Each page of a segment has a checksum. Inner loops report damage by a panic, which the exported functions turn into
// an error (guard.go). pagefile.go says how bytes are read and checked.
package index

import (
	"errors"
	"fmt"
	"math"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

const (
	// MaxDocs is the most records that one segment holds. It bounds the memory
	// of a merge, at about 60 bytes a doc, whatever the size of the archive.
	MaxDocs = 1 << docBits
	// Dropped stands in Merge's mapping for a doc that was left out.
	Dropped = math.MaxUint32

	docBits  = 22
	leafBits = 6
	leafDocs = 1 << leafBits
	// exhausted is greater than every doc and every leaf.
	exhausted = math.MaxUint32
	// allDocs is the mask of a whole leaf.
	allDocs = math.MaxUint64
)

var (
	// ErrCorrupt means that a segment's bytes are not those that were written.
	ErrCorrupt = fmt.Errorf("segment: %w", vfs.ErrCorrupt)
	// ErrInternal means that this package went wrong on bytes that passed their checksums.
	ErrInternal = errors.New("a bug in the index, and no damage to the disk")
	// ErrTooLarge means that a segment would pass a limit of its format. Nothing usable was written.
	ErrTooLarge = errors.New("too much for one segment")
	// ErrStopped means that the caller's stop function ended the work early.
	ErrStopped = errors.New("stopped before the end")
	// ErrTooBroad means that a search would need too much memory.
	ErrTooBroad = errors.New("the search has too many short prefixes for an archive of this size")
)

// Source is a Segment or a Buffer's View. It is safe for concurrent use.
// What is passed to a yield function is valid only during that call, and counts only if the method returns no error.
type Source interface {
	// Len is the number of docs, deleted ones included.
	Len() int
	// Words is the total length of all docs in words, deleted ones included.
	Words() int64
	// DocFreq is the number of docs that hold word, deleted ones included.
	DocFreq(word string) (int64, error)
	// AppendBody appends a doc's stored JSON to dst.
	AppendBody(dst []byte, doc uint32) ([]byte, error)
	// Bodies is AppendBody for many docs.
	Bodies(docs []uint32, yield func(i int, body []byte)) error
	// IDs yields the id of each live doc.
	IDs(deleted Bitmap, yield func(id []byte)) error
	// Restricts reports whether any doc, deleted or not, may have an embargo or a visibility other than public.
	Restricts() bool

	// wordsOf is the total length of some docs, and holdersAmong how many of them hold a word.
	wordsOf(docs Bitmap, stop func() bool) (int64, error)
	holdersAmong(docs Bitmap, word string, stop func() bool) (int64, error)
	// wordsLike adds to w the words that match, of a part with this source.
	wordsLike(w *likeWords, part Part) error
	// sequences returns a function, for one goroutine under guard, that gives the sequence of each doc.
	sequences(otherwise uint64) func(doc uint32) uint64
	// writtenIn returns the docs whose sequences are in a window, or nil. It must run under guard.
	writtenIn(w *query.Window, otherwise uint64, stop func() bool) docSet
	eachRestricted(yield func(property.Access, ...uint32)) error
	summary(Part) summary.Source
	divide(clock record.Time) (*division, error)
	usualSort() record.Time
	open(*reading) contents
}

// contents is a source opened for one search: a *View, or a segment's *reader.
type contents interface {
	// The result of id is valid until the next read of any source.
	id(doc uint32) string
	warmRow(doc uint32)
	appendBody(dst []byte, doc uint32) []byte
	search(s *searcher)
}

// Part is a source as one snapshot sees it.
type Part struct {
	Source  Source
	Deleted Bitmap
	// Written is the sequence of the docs for which the source has none (written.go). No doc has a later one.
	Written uint64
}

// Key is an id or a term with its hash, so that many sources can be asked for
// it at the cost of hashing once.
type Key struct {
	text string
	hash uint32
	high uint32 // more bits of the hash
}

// NewKey hashes an id.
func NewKey(text string) Key {
	hash := xxh3.HashString(text)
	return Key{text, uint32(hash), uint32(hash >> 32)}
}

// keyOf is NewKey without a copy. The key is valid while text does not change.
func keyOf(text []byte) Key { return NewKey(wire.Lent(text)) }

// leaves is the number of leaves that docs fill.
func leaves(docs uint32) uint32 { return (docs + leafDocs - 1) >> leafBits }

// docsOfLeaf is the mask of the docs that a source of that many docs has in leaf.
func docsOfLeaf(docs, leaf uint32) uint64 {
	return allDocs >> (leafDocs - min(docs-leaf<<leafBits, leafDocs))
}

// bitOf is the mask of one doc within its leaf.
func bitOf(doc uint32) uint64 { return 1 << (doc % leafDocs) }
