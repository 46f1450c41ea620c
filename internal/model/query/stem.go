package query

import (
	"fmt"

	"tidewater/internal/model/words"
)

// Stemmed returns free text from ParseText in which each word, alone or in a phrase, may also be any of its words.Forms.
// The forms are plain words, so indexes and summaries need no stemmer.
func Stemmed(text *Query) (*Query, error) {
	if text == nil {
		return nil, nil
	}
	var s stemmer
	q := s.rewrite(text)
	if s.words > MaxWords {
		return nil, fmt.Errorf("more than %d words, counting the other forms that stem adds", MaxWords)
	}
	return q, nil
}

// stemmer counts the words of the query that it makes.
type stemmer struct{ words int }

func (s *stemmer) rewrite(q *Query) *Query {
	if q.Op != Word && q.Op != Phrase {
		s.words += len(q.Words)
		c := &Query{Op: q.Op, Words: q.Words}
		for _, kid := range q.Kids {
			c.Kids = append(c.Kids, s.rewrite(kid))
		}
		return c
	}
	before := s.words
	var choices []*Query
	for _, word := range q.Words {
		choice := &Query{Op: Or}
		for _, form := range words.Forms(word) {
			choice.Kids = append(choice.Kids, &Query{Op: Word, Words: []string{form}})
		}
		choices, s.words = append(choices, choice), s.words+len(choice.Kids)
	}
	if s.words-before == len(q.Words) {
		return q
	}
	return join(Sequence, choices)
}
