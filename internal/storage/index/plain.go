package index

import (
	"sync"

	"tidewater/internal/model/record"
)

// plainDocs is the docs of a segment with stale terms for which the old tokenizer gives the same terms as this one
// (record.SameTerms), so that their postings are still right. Finding them takes much less time than a rebuild.
// Searches do it leaf by leaf when they need it, and one that runs out of time leaves its progress to the next.
type plainDocs struct {
	mu     sync.Mutex
	leaves uint32 // that have been looked through
	docs   set    // only grows, so searches may share it
}

// plainDocs returns the segment's plain docs, or some of them if poll stops the search.
func (seg *reader) plainDocs(poll *poller) set {
	scan := seg.scanner()
	for {
		if docs, more := scan.findPlain(); !more || poll.spend(leafDocs) {
			return docs
		}
	}
}

// findPlain looks through the next leaf, if there is one, and returns the plain docs so far.
func (seg *reader) findPlain() (_ set, more bool) {
	p, tokenizer := &seg.plain, seg.layout.terms().version
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.leaves == leaves(seg.layout.Docs) {
		return p.docs, false
	}
	mask := keep(p.leaves, docsOfLeaf(seg.layout.Docs, p.leaves), func(doc uint32) bool {
		seg.text = seg.appendBody(seg.text[:0], doc)
		return record.SameTerms(tokenizer, seg.text)
	})
	if mask != 0 {
		p.docs = append(p.docs, leafMask{p.leaves, mask})
	}
	p.leaves++
	return p.docs, true
}
