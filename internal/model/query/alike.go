package query

// Weigh is WeightsOf for the ScoredWords of q, but equivalent terms share one weight: that of the commonest. Otherwise
// the few records with a rare spelling would come first. The words of a phrase each have an equal part of it.
func (q *Query) Weigh(records, words int64, holders []int64) Weights {
	w := WeightsOf(records, words, holders)
	if !q.Anywhere(func(q *Query) bool { return q.Alike }) {
		return w
	}
	s := sharing{own: map[string]float32{}, shared: map[string]float32{}}
	scored := q.ScoredWords()
	for i, word := range scored {
		s.own[word] = w.IDF[i]
	}
	s.visit(q, false)
	for i, word := range scored {
		if weight, ok := s.shared[word]; ok {
			w.IDF[i] = weight
		}
	}
	return w
}

type sharing struct{ own, shared map[string]float32 }

func (s sharing) visit(q *Query, negated bool) {
	if q.Alike && !negated {
		s.give(q, s.weight(q))
		return
	}
	for _, kid := range q.Kids {
		s.visit(kid, negated != (q.Op == Not))
	}
}

// weight is that of a phrase's rarest word, and of the commonest among alternatives.
func (s sharing) weight(q *Query) (weight float32) {
	for _, word := range q.Words {
		weight = max(weight, s.own[word])
	}
	for i, kid := range q.Kids {
		if q.Alike && i > 0 {
			weight = min(weight, s.weight(kid))
		} else {
			weight = max(weight, s.weight(kid))
		}
	}
	return weight
}

func (s sharing) give(q *Query, weight float32) {
	if !q.Alike {
		weight /= float32(max(len(q.Words)+len(q.Kids), 1))
	}
	for _, word := range q.Words {
		s.shared[word] = max(s.shared[word], weight)
	}
	for _, kid := range q.Kids {
		s.give(kid, weight)
	}
}
