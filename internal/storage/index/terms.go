package index

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"tidewater/internal/base/wire"
)

// Terms are in ascending order, in blocks of 32, each after the lists of its terms.
//
//	block:   | offset of the first list uvarint | entry ... |
//	entry:   | bytes shared with the term before | length, rest of term | docs | length of list |   uvarints
//	keys:    for each block, the first 8 bytes of its first term, as a u64 that sorts alike
//	index:   for each block, | offset u64 | length u32 |
//	table:   leads from a whole term to its block; the keys serve prefixes
const (
	blockTerms      = 32
	blockIndexBytes = 12
	maxTermBlocks   = valueMask + 1
)

func sortKey[T string | []byte](term T) uint64 {
	var key [8]byte
	copy(key[:], term)
	return binary.BigEndian.Uint64(key[:])
}

// dictionary writes the terms section. The terms must come in ascending order.
type dictionary struct {
	lists listWriter
	termWriter
	outline  *outlineWriter // if not nil, it is given each tag of a doc that is not restricted
	sketcher *sketcher      // if not nil, it is given each term
}

func newDictionary(out *pageWriter) dictionary {
	return dictionary{lists: listWriter{out: out}, termWriter: termWriter{out: out}}
}

// addTerm files postings, if there are any, under the next term.
func (d *dictionary) addTerm(term []byte, p *termPostings) {
	if len(p.docs) > 0 {
		if d.add(term, d.lists.write(p)); d.sketcher != nil {
			d.sketcher.addDocs(p.docs)
			d.sketcher.endTerm(term)
		}
	}
	if d.outline != nil && isTag(term) && slices.ContainsFunc(p.docs, func(doc uint32) bool { return !d.outline.restricted.has(doc) }) {
		d.outline.open.AddTerm(string(term))
	}
}

// termWriter writes the terms themselves. They must come in ascending order, each
// right after its list.
type termWriter struct {
	out         *pageWriter
	block, last []byte
	keys, index []byte
	hashes      []uint32 // of each term
}

func (w *termWriter) add(term []byte, l list) {
	if len(w.block) == 0 {
		w.keys = le.AppendUint64(w.keys, sortKey(term))
		w.block, w.last = binary.AppendUvarint(w.block, l.At), w.last[:0]
	}
	shared := commonLen(term, w.last)
	b := wire.AppendBytes(binary.AppendUvarint(w.block, uint64(shared)), term[shared:])
	w.block = binary.AppendUvarint(binary.AppendUvarint(b, uint64(l.docs)), l.Len)
	w.last = append(w.last[:shared], term[shared:]...)

	if w.hashes = append(w.hashes, keyOf(term).hash); len(w.hashes)%blockTerms == 0 {
		w.closeBlock()
	}
}

func (w *termWriter) closeBlock() {
	e := w.out.write(w.block)
	w.index = le.AppendUint32(le.AppendUint64(w.index, e.At), w.out.narrow(e.Len, "a block of terms"))
	w.block = w.block[:0]
}

func (w *termWriter) finish(l *termsHead) {
	if len(w.block) > 0 {
		w.closeBlock()
	}
	if len(w.hashes) > maxTermBlocks*blockTerms {
		w.out.fail(fmt.Errorf("%w: %d distinct terms", ErrTooLarge, len(w.hashes)))
		return
	}
	t := newTable(len(w.hashes))
	for i, hash := range w.hashes {
		t.add(hash, uint32(i/blockTerms), nil)
	}
	l.TermIndex = w.out.write(w.index)
	w.out.align()
	l.TermKeys = w.out.write(w.keys)
	l.TermTable = w.out.write(t)
}

func (s *reader) termBlocks() int { return int(s.layout.TermKeys.Len / 8) }

func (s *reader) indexAt(block int) uint64 {
	return s.layout.TermIndex.At + uint64(block)*blockIndexBytes
}

// termBlock reads a block's entries into w, and returns them with an empty list just before the first.
func (s *reader) termBlock(w *window, i int) (entries []byte, before list) {
	b := s.pages.read(&s.pages.brief, s.indexAt(i), blockIndexBytes)
	before.At, entries = uvarint(s.pages.read(w, le.Uint64(b), uint64(le.Uint32(b[8:]))))
	return entries, before
}

// readEntry reads the first of entries, and moves l on to its list.
func readEntry(entries []byte, l *list) (shared uint64, suffix, rest []byte) {
	shared, rest = uvarint(entries)
	suffix, rest = field(rest)
	docs, rest := uvarint(rest)
	l.At, l.docs = l.At+l.Len, uint32(docs)
	l.Len, rest = uvarint(rest)
	return shared, suffix, rest
}

// blockOf returns the last block that starts at or before term, or else the first.
func (s *reader) blockOf(term string) int {
	want := sortKey(term)
	after := sort.Search(s.termBlocks(), func(i int) bool {
		if key := s.pages.uint64(s.layout.TermKeys.At + 8*uint64(i)); key != want {
			return key > want
		}
		entries, l := s.termBlock(&s.pages.brief, i)
		_, first, _ := readEntry(entries, &l)
		return string(first) > term
	})
	return max(after-1, 0)
}

// findTerm returns a term's list, which is empty if no doc holds it.
func (s *reader) findTerm(term Key) list {
	for block := range s.pages.leads(s.layout.TermTable, term.hash) {
		if l := s.findInBlock(int(block), term.text); l.docs > 0 {
			return l
		}
	}
	return list{}
}

// termSteps is the length of the chain of dependent reads that leads to a term's postings: the table, the index, the
// block and the list.
const termSteps = 4

// warmTerm prefetches what is read in one of those steps.
func (s *reader) warmTerm(term Key, step int) {
	switch {
	case step == 0:
		s.pages.warmSlot(s.layout.TermTable, term.hash)
	case step < termSteps-1:
		for block := range s.pages.leads(s.layout.TermTable, term.hash) {
			if step == 1 {
				s.pages.warm(s.indexAt(int(block)), blockIndexBytes)
			} else {
				s.warmBlock(int(block))
			}
			return
		}
	case s.pages.cold():
		if l := s.findTerm(term); l.docs > 0 && !s.pages.holds(extent{l.At + l.Len - 1, 1}) {
			s.pages.want(around(l.At+l.Len-1, l.extent))
		}
	}
}

// mayHaveTerm is false only if no doc holds a term. It reads the table alone.
func (s *reader) mayHaveTerm(term Key) bool {
	for range s.pages.leads(s.layout.TermTable, term.hash) {
		return true
	}
	return false
}

// warmBlock prefetches a block of terms. If that takes a read, it is for the block's lists too,
// which lie between it and the block before.
func (s *reader) warmBlock(i int) {
	p, index := &s.pages, s.indexAt(i)
	block := extent{p.uint64(index), uint64(p.uint32(index + 8))}
	if p.prefetch(extent{block.At, min(block.Len, warmBytes)}) {
		return
	}
	if end := block.At + block.Len; i > 0 && p.cold() {
		if lists := p.uint64(index-blockIndexBytes) + uint64(p.uint32(index-4)); end-lists <= wholeBytes {
			block = extent{lists, end - lists}
		}
	}
	p.want(block)
}

func (s *reader) findInBlock(block int, term string) list {
	entries, l := s.termBlock(&s.pages.brief, block)
	matched := uint64(0) // how much of the wanted term the last entry starts with
	for len(entries) > 0 {
		shared, suffix, rest := readEntry(entries, &l)
		entries = rest
		if shared < matched {
			break
		}
		if shared > matched {
			continue
		}
		left := term[matched:]
		if string(suffix) == left {
			return l
		}
		for i := 0; i < min(len(suffix), len(left)) && suffix[i] == left[i]; i++ {
			matched++
		}
	}
	return list{}
}

// termReader walks the dictionary in order. A goroutine may have one at a time for each reading.
type termReader struct {
	segment *reader
	block   int // the next one
	entries []byte
	term    []byte
	list    list
}

// termsFrom returns a reader just before a block's first term. It reuses buf.
func (s *reader) termsFrom(block int, buf []byte) termReader {
	return termReader{segment: s, block: block, term: buf[:0]}
}

func (r *termReader) next() bool {
	if len(r.entries) == 0 {
		if r.block >= r.segment.termBlocks() {
			return false
		}
		if r.segment.pages.cold() {
			r.segment.warmBlock(r.block)
		}
		r.entries, r.list = r.segment.termBlock(&r.segment.pages.terms, r.block)
		r.block++
	}
	shared, suffix, rest := readEntry(r.entries, &r.list)
	r.term, r.entries = append(r.term[:shared], suffix...), rest
	return true
}
