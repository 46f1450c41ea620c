package index

import (
	"bytes"
	"math"
	"strings"

	"tidewater/internal/model/query"
)

// Records that have the same sort time are ordered by id. Where records have dates and no times, or thousands arrive in
// a second, very many tie with the last match of a page. So each envelope names its leaders: the doc under it that
// comes first in each order by time. If the leader comes after that match, so do all the others, and one comparison of
// ids rules out the whole envelope.

// leaders names the docs that come first of a run of docs.
type leaders struct {
	docs [len(leaderOrders)]uint32 // one more than the doc for each order, or 0 if it is unknown
	hint idHint                    // of the id of docs[0]
}

var leaderOrders = [...]query.Order{query.Newest, query.Oldest}

// idHint is a few bytes of an id, with which most comparisons avoid the two cache misses of reading the id. Byte 0 is
// one more than the length of the prefix that the id shares with the id of the segment's first doc, or 0 if there is no
// hint. The others are the bytes after that prefix, padded with zeros.
type idHint [7]byte

func hintOf(id, first []byte) (h idHint) {
	shared := min(commonLen(id, first), math.MaxUint8-1)
	h[0] = byte(shared + 1)
	copy(h[1:], id[shared:])
	return h
}

// compare is negative if the hinted id is surely less than other, positive if it is surely greater, and otherwise 0.
func (h *idHint) compare(first, other string) int {
	shared := int(h[0]) - 1
	if order := strings.Compare(first[:shared], other[:min(shared, len(other))]); order != 0 {
		return order
	}
	var next [len(h) - 1]byte
	copy(next[:], other[shared:])
	return bytes.Compare(h[1:], next[:])
}

// leaderFinder finds the leaders of every node of a tree, as docs are added in order.
type leaderFinder struct {
	first  []byte // the id of doc 0
	levels [][]leaders
	open   [maxLevels][len(leaderOrders)]struct { // the leaders of the last node of each level
		rank int64
		id   []byte
	}
}

func newLeaderFinder(docs uint32) *leaderFinder {
	f := &leaderFinder{levels: make([][]leaders, levelsOver(docs).top+1)}
	for level := range f.levels {
		f.levels[level] = make([]leaders, docs>>(leafBits+level*fanBits)+1)
	}
	return f
}

func (f *leaderFinder) add(doc uint32, r *row) {
	if doc == 0 {
		f.first = bytes.Clone(r.id)
	}
	for i, order := range leaderOrders {
		rank := order.Rank(r.sort)
		for level, nodes := range f.levels {
			node, open := &nodes[doc>>(leafBits+level*fanBits)], &f.open[level][i]
			if node.docs[i] != 0 && (rank < open.rank || rank == open.rank && bytes.Compare(r.id, open.id) > 0) {
				break // nor does it lead any node above
			}
			if node.docs[i], open.rank, open.id = doc+1, rank, append(open.id[:0], r.id...); i == 0 {
				node.hint = hintOf(r.id, f.first)
			}
		}
	}
}

// outdone reports whether the page is full and the envelope's leader ties in rank with its last match, but has a
// greater id. No doc under the envelope can then make the page.
func (s *searcher) outdone(sum *envelope) bool {
	for i, order := range leaderOrders {
		leader := sum.leaders.docs[i]
		if order != s.order || leader == 0 {
			continue
		}
		_, best := s.ranks(sum.sorts)
		last, ties := s.top.tie(best)
		if !ties {
			break
		}
		part := s.parts[s.part]
		if hint := &sum.leaders.hint; i == 0 && hint[0] != 0 {
			if order := hint.compare(part.id(0), last); order != 0 {
				return order > 0
			}
		}
		return part.id(leader-1) > last
	}
	return false
}
