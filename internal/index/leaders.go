package index

import (
	"bytes"

	"tidewater/internal/query"
)

// Records that have the same sort time are ordered by id. Where they have dates and no times, or
// thousands arrive in a second, the end of a page ties with a great many. So an envelope names its
// leaders, and one id then shows that none of its docs can make the page.

// leaders has one more than the doc that comes first of a run of docs, newest first and oldest first. 0 is unknown.
type leaders [2]uint32

var leaderOrders = [len(leaders{})]query.Order{query.Newest, query.Oldest}

// leaderFinder finds the leaders of every node of a tree, as docs are added in order.
type leaderFinder struct {
	levels [][]leaders
	open   [maxLevels][len(leaders{})]struct { // the leaders of the last node of each level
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
	for i, order := range leaderOrders {
		rank := order.Rank(r.sort)
		for level, nodes := range f.levels {
			leader, open := &nodes[doc>>(leafBits+level*fanBits)][i], &f.open[level][i]
			if *leader != 0 && (rank < open.rank || rank == open.rank && bytes.Compare(r.id, open.id) > 0) {
				break // nor does it lead any node above
			}
			*leader, open.rank, open.id = doc+1, rank, append(open.id[:0], r.id...)
		}
	}
}

// outdone reports whether the best rank in an envelope is that of the end of a full page, and loses the tie.
func (s *searcher) outdone(sum *envelope) bool {
	for i, order := range leaderOrders {
		if leader := sum.leaders[i]; order == s.order && leader != 0 {
			_, best := s.ranks(sum.sorts)
			return s.top.losesTie(candidate{best, s.part, leader - 1})
		}
	}
	return false
}
