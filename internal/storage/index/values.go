package index

import (
	"sort"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
)

// valueBlock is some matches in one block of columns, with the column of one property.
type valueBlock struct {
	column        // it has no groups if no doc has the property
	first  uint32 // the block's first doc
	// open is the matches whose values are yet to be taken from the column.
	open blockMasks
}

// eachBlock goes through the values that some matches have for a property. It gives fromColumn those that columns
// serve, a block at a time, and fromBody each of the others.
func (s *searcher) eachBlock(matches set, name string, fromColumn func(*valueBlock), fromBody func(doc uint32, body []byte)) {
	source, _ := s.parts[s.part].(testable)
	for b := new(valueBlock); len(matches) > 0 && !s.poll.spend(columnLeaves/8); {
		columns, first, end, ok := source.columnsAt(matches[0].leaf, nil)
		ok = ok && !source.lacksNumbers(columns, name)
		if end == exhausted {
			first, end = matches[0].leaf, matches[0].leaf+columnLeaves
		}
		*b = valueBlock{first: first << leafBits}
		b.column, _ = columns.find(name)
		var unlisted blockMasks
		columns.marked(overflowDocs, &unlisted)
		for _, m := range matches.cutBefore(end) {
			if ok && !record.IsCore(name) {
				b.open[m.leaf-first] = m.mask &^ unlisted[m.leaf-first]
			}
			for m.mask &^= b.open[m.leaf-first]; m.mask != 0; m.mask &= m.mask - 1 {
				s.readBody(firstDoc(m.leaf, m.mask), fromBody)
			}
		}
		fromColumn(b)
	}
}

// readBody gives use a doc's stored body, unless the search is stopped.
func (s *searcher) readBody(doc uint32, use func(doc uint32, body []byte)) {
	if !s.poll.spend(parseSteps) {
		s.body = s.parts[s.part].appendBody(s.body[:0], doc)
		s.poll.spend(len(s.body) / parseSteps)
		use(doc, s.body)
	}
}

// cutBefore removes the leaves before end, and returns them.
func (s *set) cutBefore(end uint32) set {
	all := *s
	n := sort.Search(len(all), func(i int) bool { return all[i].leaf >= end })
	*s = all[n:]
	return all[:n]
}

func (b *valueBlock) close(doc uint32) { b.open[(doc-b.first)>>leafBits] &^= bitOf(doc) }

// eachOpen calls do for every open doc.
func (b *valueBlock) eachOpen(do func(doc uint32)) {
	for leaf, mask := range &b.open {
		for ; mask != 0; mask &= mask - 1 {
			do(b.first + firstDoc(uint32(leaf), mask))
		}
	}
}

// holders calls do once for each open doc of an entry.
func (b *valueBlock) holders(from, to columnSpot, do func(doc uint32)) {
	if from.bitmap == to.bitmap {
		last := ^uint32(0)                      // a doc is listed as often as it has the value
		for at := from.doc; at < to.doc; at++ { // read one by one, since do may move the window
			if doc := uint32(le.Uint16(b.docs.read(2*at, 2*at+2))); doc != last && b.open[doc>>leafBits%columnLeaves]&bitOf(doc) != 0 {
				last = doc
				do(b.first + doc)
			}
		}
		return
	}
	both := valueBlock{first: b.first}
	b.gather(from, to, &both.open)
	for leaf := range both.open {
		both.open[leaf] &= b.open[leaf]
	}
	both.eachOpen(do)
}

// groupsOf returns the groups, from first up to end, that hold all the entries of a kind.
func (c *column) groupsOf(k property.Kind) (first, end int) {
	if c.groups == 0 {
		return 0, 0
	}
	return c.groupOf(k.First()), c.groupOf(k.End()) + 1
}
