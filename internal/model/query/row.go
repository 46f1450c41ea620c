package query

import (
	"tidewater/internal/base/work"
	"tidewater/internal/model/words"
)

// A Sequence and a Pattern are phrases that are made of other queries. Each of those stands for one or more places in a row.

// isChoice reports whether q can be a kid of a Sequence.
func (q *Query) isChoice() bool {
	for _, kid := range q.Kids {
		if kid.Op != Word {
			return false
		}
	}
	return q.Op == Or
}

// isStretch reports whether q can be a kid of a Pattern.
func (q *Query) isStretch() bool {
	return q.Op == Prefix || q.Op == Word || q.Op == Phrase || q.Op == Sequence || q.isChoice()
}

func (q *Query) matchInRow(text string, m work.Meter) bool {
	places := q.appendPlaces(nil)
	return !m.Stops(len(places)) && words.HasSequence(text, len(places), func(i int) words.Choice { return places[i] }, m)
}

// appendPlaces appends what q takes at each of its places.
func (q *Query) appendPlaces(dst []words.Choice) []words.Choice {
	if q.Op == Or {
		forms := make([]string, len(q.Kids))
		for i, kid := range q.Kids {
			forms[i] = kid.Words[0]
		}
		return append(dst, words.Choice{Words: forms})
	}
	for i := range q.Words {
		dst = append(dst, words.Choice{Words: q.Words[i : i+1], Prefix: q.Op == Prefix})
	}
	for _, kid := range q.Kids {
		dst = kid.appendPlaces(dst)
	}
	return dst
}

// Wanted returns the places of each word, prefix and phrase of q that is not negated.
func (q *Query) Wanted() [][]words.Choice { return q.appendWanted(nil, false) }

func (q *Query) appendWanted(dst [][]words.Choice, negated bool) [][]words.Choice {
	switch q.Op {
	case Word, Phrase, Prefix, Sequence, Pattern:
		if !negated {
			dst = append(dst, q.appendPlaces(nil))
		}
	default:
		for _, kid := range q.Kids {
			dst = kid.appendWanted(dst, negated != (q.Op == Not))
		}
	}
	return dst
}
