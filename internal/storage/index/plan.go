package index

import (
	"cmp"
	"slices"

	"tidewater/internal/model/query"
)

// op is the kind of a condition.
type op uint8

const (
	opTerm op = iota
	opPrefix
	opIDs
	opTags
	opPhrase
	opTest
	opAnd
	opOr
	opNot
)

// mostTagCursors is the most tags of one condition that get a cursor each. The docs of more are gathered into one set.
const mostTagCursors = 8

// condition is a node in the compiled form of query.Parts.Rest, which is all of a query but the span and regions that
// the walk of the tree tests. It is compiled once for a search, and bound to each source in turn. Once bound, it is
// read through seek and mask, in ascending order of leaf. Going back needs a new bind.
type condition struct {
	op        op
	none      bool   // no doc of the bound source meets it, and its kids may be unbound
	hasPhrase bool   // it is or contains a phrase or a docTest, so its exact mask is costly
	listed    bool   // its docs are in cursor, not in set
	most      uint32 // an upper bound on the docs of the bound source that meet it
	kids      []*condition
	byRarity  []*condition // the kids of a bound AND or phrase
	key       Key          // of a term or prefix
	anyOf     []string     // the ids or tags
	text      *query.Query // of a phrase
	test      *docTest
	set       set
	cursor    cursor
}

// binder is a source's way to find the docs of the simple conditions and of phrases.
type binder interface {
	testable
	// bind points c, a term, a prefix, or a list of ids or tags, at its docs.
	bind(c *condition, s *searcher)
	// withPhrase returns those of some docs, which have all words of c, that have them in a row.
	withPhrase(c *condition, leaf uint32, mask uint64, s *searcher) uint64
}

// plan owns conditions, which it reuses from one search to the next.
type plan struct {
	root *condition
	pool []*condition
	used int
}

func (p *plan) new(op op) *condition {
	if p.used == len(p.pool) {
		p.pool = append(p.pool, new(condition))
	}
	c := p.pool[p.used]
	p.used++
	c.op, c.hasPhrase, c.kids = op, op == opPhrase || op == opTest, c.kids[:0]
	c.test = nil
	return c
}

func (c *condition) add(kid *condition) {
	c.kids, c.hasPhrase = append(c.kids, kid), c.hasPhrase || kid.hasPhrase
}

// compile prepares for the docs that meet all of some conditions.
func (p *plan) compile(all []*query.Query) {
	p.used = 0
	p.root = p.new(opAnd)
	for _, q := range all {
		p.root.add(p.compileNode(q))
	}
	if len(p.root.kids) == 1 {
		p.root = p.root.kids[0]
	}
}

func (p *plan) keyed(op op, text string) *condition {
	c := p.new(op)
	c.key = NewKey(text)
	return c
}

func (p *plan) anyOf(op op, list []string) *condition {
	c := p.new(op)
	c.anyOf = list
	return c
}

func (p *plan) overTerms(op op, terms []string) *condition {
	c := p.new(op)
	for _, term := range terms {
		c.add(p.keyed(opTerm, term))
	}
	return c
}

func (p *plan) compileNode(t *query.Query) (c *condition) {
	switch t.Op {
	case query.Word:
		return p.keyed(opTerm, t.Words[0])
	case query.Prefix:
		return p.keyed(opPrefix, t.Words[0])
	case query.Phrase:
		c = p.overTerms(opPhrase, t.Words)
		c.text = t
	case query.Sequence:
		c = p.new(opPhrase)
		c.text = t
	case query.Pattern: // a prefix has no positions, so the docs that have all parts are read
		c = p.new(opAnd)
		c.add(p.compileTest(t))
	case query.IDs:
		return p.anyOf(opIDs, t.Words)
	case query.Tags:
		if len(t.Words) > mostTagCursors {
			return p.anyOf(opTags, t.Words)
		}
		return p.overTerms(opOr, t.Words)
	case query.And:
		c = p.new(opAnd)
	case query.Or:
		c = p.new(opOr)
	case query.Not:
		c = p.new(opNot)
	default:
		return p.compileTest(t)
	}
	for _, kid := range t.Kids {
		c.add(p.compileNode(kid))
	}
	return c
}

// bind points c at the docs of a source, and reports whether any may meet it.
// It looks up no term that cannot matter.
func (c *condition) bind(b binder, s *searcher) bool {
	if c.none, c.most = s.poll.err != nil, 0; c.none {
		return false
	}
	switch c.op {
	case opTerm, opPrefix, opIDs, opTags:
		b.bind(c, s)
	case opTest:
		c.test.bind(b, s)
	case opAnd, opPhrase:
		for i := 0; i < len(c.kids) && !c.none; i++ {
			c.none = !c.kids[i].bind(b, s)
		}
		if c.byRarity = append(c.byRarity[:0], c.kids...); !c.none {
			slices.SortFunc(c.byRarity, func(a, b *condition) int { return cmp.Compare(a.most, b.most) })
		}
	case opOr:
		c.none = true
		for _, kid := range c.kids {
			c.none = !kid.bind(b, s) && c.none
		}
	case opNot:
		c.kids[0].bind(b, s)
	}
	c.most = c.mostDocs(s.docs)
	return !c.none
}

func (c *condition) bindSet(docs set) { c.set, c.listed, c.none = docs, false, len(docs) == 0 }

// mostDocs works out c.most from that of its kids.
func (c *condition) mostDocs(all uint32) uint32 {
	if c.none {
		return 0
	}
	switch c.op {
	case opAnd, opPhrase:
		for _, kid := range c.kids {
			all = min(all, kid.most)
		}
	case opOr:
		sum := uint32(0)
		for _, kid := range c.kids {
			sum = min(sum+kid.most, all)
		}
		return sum
	case opTerm, opPrefix, opIDs, opTags:
		if c.listed {
			return min(c.cursor.list.docs, all)
		}
		return min(uint32(len(c.set))*leafDocs, all)
	case opNot, opTest:
	}
	return all
}

// seek returns a leaf, at or after the given one, before which no doc meets c.
// Calls of seek and mask must never go back to an earlier leaf.
func (c *condition) seek(leaf uint32) uint32 {
	if c.none {
		return exhausted
	}
	switch c.op {
	case opAnd, opPhrase:
		// The commoner kids are read only where the two rarest meet.
		for i := 0; i < min(len(c.byRarity), 2) && leaf != exhausted; i++ {
			leaf = c.byRarity[i].seek(leaf)
		}
		return leaf
	case opOr:
		first := uint32(exhausted)
		for _, kid := range c.kids {
			if first = min(first, kid.seek(leaf)); first == leaf {
				break
			}
		}
		return first
	case opNot:
		return leaf
	case opTest:
		return c.test.seek(leaf, c.most)
	default:
		if !c.listed {
			return c.set.seek(leaf)
		}
		if doc := c.cursor.seek(leaf << leafBits); doc != exhausted {
			return doc >> leafBits
		}
		return exhausted
	}
}

// mask returns those docs of want that meet c. If exact is nil it checks no phrase and reads no record, and so may
// return docs that do not. A call with exact set must be the last one for its leaf.
func (c *condition) mask(leaf uint32, want uint64, exact *searcher) uint64 {
	if c.none || want == 0 {
		return 0
	}
	switch c.op {
	case opAnd, opPhrase:
		if c.op == opPhrase && c.goesByRarest() {
			return c.maskByRarest(leaf, want, exact)
		}
		for _, kid := range c.byRarity {
			want = kid.mask(leaf, want, exact)
		}
		if c.op == opPhrase && exact != nil {
			return exact.binder.withPhrase(c, leaf, want, exact)
		}
		return want
	case opOr:
		left := want
		for _, kid := range c.kids {
			left &^= kid.mask(leaf, left, exact)
		}
		return want &^ left
	case opTest:
		return c.test.mask(leaf, want, exact)
	case opNot:
		if t := c.kids[0].test; t != nil && exact == nil && !c.kids[0].none {
			sure, _ := t.sort(leaf, want)
			return want &^ sure
		}
		if c.hasPhrase && exact == nil {
			return want
		}
		return want &^ c.kids[0].mask(leaf, want, exact)
	default:
		if c.listed {
			return want & c.cursor.mask(leaf)
		}
		return want & c.set.mask(leaf)
	}
}

// keep returns the docs of a mask that pass a test, which sees them in order.
func keep(leaf uint32, mask uint64, test func(doc uint32) bool) uint64 {
	for m := mask; m != 0; m &= m - 1 {
		if !test(firstDoc(leaf, m)) {
			mask &^= m & -m
		}
	}
	return mask
}
