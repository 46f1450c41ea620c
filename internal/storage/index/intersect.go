package index

import (
	"cmp"
	"slices"
)

// Where a count has nothing left in doubt but some terms that must all be there, it goes a block of postings at a time,
// and not a leaf at a time. Most leaves have one candidate or none, so no branch on them can be predicted.

// listTerms sets s.terms to those of the bound plan, rarest first, if it is one term or an AND of terms.
func (s *searcher) listTerms() {
	if s.terms = s.terms[:0]; !s.appendTerms(s.plan.root) {
		s.terms = s.terms[:0]
	}
	slices.SortFunc(s.terms, func(a, b *condition) int { return cmp.Compare(a.most, b.most) })
}

func (s *searcher) appendTerms(c *condition) (all bool) {
	if c.op == opTerm {
		s.terms = append(s.terms, c)
		return true
	}
	all = !c.none && (c.op == opAnd || c.op == opOr && len(c.kids) == 1)
	for _, kid := range c.kids {
		all = all && s.appendTerms(kid)
	}
	return all
}

// countTerms counts the live docs of the leaves in [leaf, end) that have all of s.terms, and are in the search's region if its docs are known.
func (s *searcher) countTerms(leaf, end uint32) {
	rarest, last := &s.terms[0].cursor, end<<leafBits-1
	if len(s.terms) == 1 && s.inside == nil {
		s.count += rarest.count(leaf<<leafBits, last+1, s.deleted)
		s.poll.spend(int(end - leaf))
		return
	}
	var buffer [maxBlockDocs]uint32
	for leaf = s.inside.nextLeaf(leaf, end); leaf < end && rarest.seek(leaf<<leafBits) <= last; leaf = s.inside.nextLeaf(leaf, end) {
		docs := rarest.docs[rarest.i:rarest.before(last+1)]
		if leaf = docs[len(docs)-1]>>leafBits + 1; s.poll.spend(1 + len(docs)*(len(s.terms)-1)/4) {
			return
		}
		docs = s.inside.keep(buffer[:copy(buffer[:], docs)])
		for _, term := range s.terms[1:] {
			docs = term.cursor.keep(docs)
		}
		s.count += int64(len(docs) - s.deleted.countOf(docs))
	}
}

// keep returns those of some ascending docs that the list has, in their memory.
func (c *cursor) keep(docs []uint32) []uint32 {
	kept := 0
	for i := 0; i < len(docs) && c.seek(docs[i]) != exhausted; {
		for last := c.docs[c.n-1]; i < len(docs) && docs[i] <= last; i++ {
			doc := docs[i]
			docs[kept] = doc
			kept += int(bit(c.docs[c.before(doc)%maxBlockDocs] == doc))
		}
	}
	return docs[:kept]
}
