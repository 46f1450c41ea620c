package query

import "slices"

// anyReading joins the trees of one text's readings (words.OtherReadings). Each word or phrase that differs among them
// becomes a choice, so that a record may spell one in this way and the next in that, and a NOT excludes all spellings.
func anyReading(trees []*Query) *Query {
	first := trees[0]
	isOperator := first.Op == And || first.Op == Or || first.Op == Not
	if isOperator && !slices.ContainsFunc(trees, func(q *Query) bool { return q.Op != first.Op || len(q.Kids) != len(first.Kids) }) {
		joined := &Query{Op: first.Op}
		for i := range first.Kids {
			var kids []*Query
			for _, q := range trees {
				kids = append(kids, q.Kids[i])
			}
			joined.Kids = append(joined.Kids, anyReading(kids))
		}
		return joined
	}
	return join(Or, slices.CompactFunc(trees, func(a, b *Query) bool { return a.String() == b.String() }))
}

func (q *Query) countWords() int {
	n := len(q.Words)
	for _, kid := range q.Kids {
		n += kid.countWords()
	}
	return n
}
