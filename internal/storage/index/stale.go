package index

import (
	"fmt"
	"slices"

	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// A segment's terms are stale if another version of the tokenizer derived them. Until a merge has rebuilt them, a
// search that needs terms parses the records instead, except for the docs whose terms are the same under both
// (plain.go). The statistics for relevance still come from the stale terms: they affect the order of matches, but never
// what matches. The tags of words.Alike and later are not stale, unless they are in Cherokee.

const (
	// parseSteps is the work of parsing one record, in a poller's steps.
	parseSteps = 32
)

// record parses a doc's stored body.
func (seg *reader) record(doc uint32) (*record.Record, error) {
	seg.text = seg.appendBody(seg.text[:0], doc)
	r, err := record.ParseStored(seg.text)
	if err != nil {
		return nil, fmt.Errorf("%w: the stored record %.80q cannot be read: %w", ErrInternal, seg.id(doc), err)
	}
	return r, nil
}

// recordFor is record as a part of a search's work. It returns nil if the search must end.
func (seg *reader) recordFor(s *searcher, doc uint32) *record.Record {
	if s.poll.spend(parseSteps) {
		return nil
	}
	r, err := seg.record(doc)
	if err != nil {
		s.poll.err = err
	}
	s.poll.spend(len(seg.text) / parseSteps)
	return r
}

// staleFor reports whether the segment's terms may differ from today's in a way that matters to q.
func (seg *reader) staleFor(q *query.Query) bool {
	stored := seg.layout.terms().version
	return stored != words.Version && (stored < q.Tokenizer() || stored > words.Version || q.HasText())
}

// needsTerms reports whether any condition is decided by postings.
func (p *plan) needsTerms() bool {
	return slices.ContainsFunc(p.pool[:p.used], func(c *condition) bool { return c.op == opTerm || c.op == opPrefix || c.op == opTags })
}

// searchStale searches the plain docs by their postings, and the others by their records.
func (seg *reader) searchStale(s *searcher, d doubts) {
	plain := seg.plainDocs(&s.poll)
	if len(plain) > 0 && s.enter(seg) {
		s.walkAmong(plain, d)
	}
	seg.searchRecords(s, d, plain)
}

// searchRecords is search without postings. It parses each record that the tree and its row leave in doubt.
func (seg *reader) searchRecords(s *searcher, above doubts, except set) {
	var sum envelope
	for leaf := uint32(0); leaf < leaves(seg.layout.Docs) && !s.poll.step(); leaf++ {
		done := except.mask(leaf)
		if done == docsOfLeaf(seg.layout.Docs, leaf) {
			continue
		}
		seg.envelope(0, leaf, &sum)
		if _, ok := s.screen(&sum, above); !ok {
			continue
		}
		seg.liveDocs(leaf, s.deleted, func(rows *leafRows, doc uint32) {
			sort := rows.sort(doc)
			wanted := done&bitOf(doc) == 0 && (s.counting || s.top.wants(s.ranks(record.Span{Start: sort, End: sort})))
			if wanted && rows.overlaps(doc, s.query.Span) {
				seg.searchRecord(s, doc)
			}
		})
	}
}

func (seg *reader) searchRecord(s *searcher, doc uint32) {
	r := seg.recordFor(s, doc)
	if r == nil || !s.request.query.MatchMetered(r, s.meter) {
		return
	}
	s.matched(doc>>leafBits, bitOf(doc))
	if s.order == query.Relevance {
		s.top.offer(candidate{s.scoreRecord(r), 0, s.part, doc})
	} else if s.order.ByTime() {
		s.top.offer(candidate{s.order.Rank(r.Sort), 0, s.part, doc})
	}
}
