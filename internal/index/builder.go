package index

import (
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"tidewater/internal/record"
)

// builder writes a segment's sections in order: the book, each row, then each
// term with its postings. Write and Merge differ only in how they feed it.
type builder struct {
	out    pageWriter
	layout layout

	book  book
	coder *coder // made on first use: a merge may have nothing to code
	coded []byte

	rows    rowWriter
	leaves  []summary
	ids     table
	sortSum float64

	lists listWriter
	terms termWriter
}

// newBuilder starts a segment of exactly docs records. It borrows the phrase book
// of like if that will do, and otherwise has sample feed the training of a new one.
func newBuilder(w io.Writer, docs int, like *Segment, sample func(*trainer)) (*builder, error) {
	if docs > MaxDocs {
		return nil, fmt.Errorf("%d records are too many for one segment, which holds %d", docs, MaxDocs)
	}
	b := &builder{
		out:    pageWriter{w: w, buf: make([]byte, 0, writeBytes+pageBytes)},
		leaves: make([]summary, leaves(uint32(docs))),
		ids:    newTable(docs),
	}
	b.rows.out, b.lists.out, b.terms.out = &b.out, &b.out, &b.out
	if l := &b.layout; like != nil && docs < retrainGrowth*int(like.layout.BookDocs) && like.bookIsSound() {
		b.book, l.Phrases, l.BookDocs, l.BookHash = like.book(), like.layout.Phrases, like.layout.BookDocs, like.layout.BookHash
	} else {
		var t trainer
		sample(&t)
		var phrases int
		b.book, phrases = t.book()
		l.Phrases, l.BookDocs, l.BookHash = uint32(phrases), uint32(docs), xxh3.Hash(b.book)
	}
	b.layout.Book = b.out.write(b.book)
	return b, nil
}

// bookIsSound keeps damage to an old segment from stopping new writes.
func (s *Segment) bookIsSound() (sound bool) {
	var err error
	defer guard(&err, trapFaults())
	s.book()
	return true
}

// encode compresses a body. The result is valid until the next call.
func (b *builder) encode(body, id []byte) []byte {
	if b.coder == nil {
		b.coder = newCoder(b.book, int(b.layout.Phrases))
	}
	b.coded = b.coder.encode(b.coded[:0], body, id)
	return b.coded
}

// addRow adds the next doc and returns its number.
func (b *builder) addRow(r *row) uint32 {
	doc := b.layout.Docs
	b.layout.Docs++
	b.layout.Words += int64(r.words)
	b.sortSum += float64(r.sort)
	b.rows.add(r)
	b.ids.add(keyOf(r.id).hash, doc)
	s := summarize(r)
	b.leaves[doc>>leafBits].add(&s)
	return doc
}

// startTerms follows the last row.
func (b *builder) startTerms() {
	b.layout.MeanSort = record.Time(b.sortSum / float64(max(b.layout.Docs, 1)))
	b.layout.Groups = b.rows.finish()
	b.layout.Tree = writeTree(&b.out, b.leaves)
	b.layout.IDs = b.out.write(b.ids)
	b.coder, b.leaves, b.ids = nil, nil, nil
}

// endTerm files the postings added to b.lists, if there are any, under term.
func (b *builder) endTerm(term []byte) {
	if l := b.lists.finish(); l.docs > 0 {
		b.terms.add(term, l)
	}
}

func (b *builder) finish() error {
	b.terms.finish(&b.layout)
	b.layout.Body = b.out.offset()
	footer, err := b.layout.footer()
	if err != nil {
		return err
	}
	return b.out.finish(footer)
}
