package index

import (
	"encoding/binary"
	"sort"
)

// This file finds terms, and their lists, in what a dictionary wrote.

func sortKey[T string | []byte](term T) uint64 {
	var key [8]byte
	copy(key[:], term)
	return binary.BigEndian.Uint64(key[:])
}

func (s *reader) termBlocks() int { return int(s.layout.TermKeys.Len / 8) }

// indexOf returns where the index has a block.
func (s *reader) indexOf(block int) extent {
	if s.layout.nearLists {
		return extent{s.layout.TermIndex.At + uint64(block)*blockIndexBytes, blockIndexBytes}
	}
	return extent{s.layout.TermIndex.At + uint64(block)*oldIndexBytes, oldIndexBytes}
}

// blockAt returns the place of a block of terms, and where its near lists start.
func (s *reader) blockAt(i int) (block extent, near uint64) {
	index := s.indexOf(i)
	b := s.pages.read(&s.pages.brief, index.At, index.Len)
	if block = (extent{le.Uint64(b), uint64(le.Uint32(b[8:]))}); s.layout.nearLists {
		return block, block.At - uint64(le.Uint32(b[12:]))
	}
	return block, block.At
}

// termBlock is the entries of a block that are yet to be read, and where the parts of their lists start.
type termBlock struct {
	entries   []byte
	near, far uint64
	nearLists bool
}

// termBlock reads a block into w.
func (s *reader) termBlock(w *window, i int) termBlock {
	e, near := s.blockAt(i)
	far, entries := uvarint(s.pages.read(w, e.At, e.Len))
	return termBlock{entries, near, far, s.layout.nearLists}
}

// next reads an entry, and sets l to its list.
func (b *termBlock) next(l *list) (shared uint64, suffix []byte) {
	shared, rest := uvarint(b.entries)
	suffix, rest = field(rest)
	docs, rest := uvarint(rest)
	l.Len, rest = uvarint(rest)
	l.positions, l.docs = extent{b.far, l.Len}, uint32(docs)
	if b.nearLists && docs > shortList {
		l.positions.Len, rest = uvarint(rest)
		b.far += l.positions.Len
	}
	if b.entries = rest; b.nearLists && l.docs <= nearDocs {
		l.At, b.near = b.near, b.near+l.Len
	} else {
		l.At, b.far = b.far, b.far+l.Len
	}
	return shared, suffix
}

// blockOf returns the last block that starts at or before term, or else the first.
func (s *reader) blockOf(term string) int {
	want := sortKey(term)
	after := sort.Search(s.termBlocks(), func(i int) bool {
		if key := s.pages.uint64(s.layout.TermKeys.At + 8*uint64(i)); key != want {
			return key > want
		}
		block := s.termBlock(&s.pages.brief, i)
		_, first := block.next(new(list))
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
				index := s.indexOf(int(block))
				s.pages.warm(index.At, index.Len)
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

// warmPrefix is warmTerm for the first terms that have a prefix.
func (s *reader) warmPrefix(prefix string, step int) {
	switch step {
	case termSteps - 2:
		s.warmBlock(s.blockOf(prefix))
	case termSteps - 1:
		block, l := s.termBlock(&s.pages.brief, s.blockOf(prefix)), list{}
		near := block.near
		for len(block.entries) > 0 {
			block.next(&l)
		}
		s.pages.want(extent{near, min(block.near-near, wholeBytes)})
	}
}

// mayHaveTerm is false only if no doc holds a term. It reads the table alone.
func (s *reader) mayHaveTerm(term Key) bool {
	for range s.pages.leads(s.layout.TermTable, term.hash) {
		return true
	}
	return false
}

// warmBlock prefetches a block of terms.
func (s *reader) warmBlock(i int) {
	if block, _ := s.blockAt(i); !s.pages.prefetch(extent{block.At, min(block.Len, warmBytes)}) {
		s.pages.want(block)
	}
}

func (s *reader) findInBlock(i int, term string) (l list) {
	block := s.termBlock(&s.pages.brief, i)
	matched := uint64(0) // how much of the wanted term the last entry starts with
	for len(block.entries) > 0 {
		shared, suffix := block.next(&l)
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
	open    termBlock
	term    []byte
	list    list
}

// termsFrom returns a reader just before a block's first term. It reuses buf.
func (s *reader) termsFrom(block int, buf []byte) termReader {
	return termReader{segment: s, block: block, term: buf[:0]}
}

func (r *termReader) next() bool {
	if len(r.open.entries) == 0 {
		if r.block >= r.segment.termBlocks() {
			return false
		}
		if r.segment.pages.cold() {
			r.segment.warmBlock(r.block)
		}
		r.open = r.segment.termBlock(&r.segment.pages.terms, r.block)
		r.block++
	}
	shared, suffix := r.open.next(&r.list)
	r.term = append(r.term[:shared], suffix...)
	return true
}
