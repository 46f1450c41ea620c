package query

import "errors"

// Match says what terms mean that stand side by side in free text.
type Match string

// The values of the parameter match.
const (
	AsPhrase Match = ""    // plain words are a phrase, and other terms must all occur
	AllWords Match = "all" // they must all occur, in any order
	AnyWord  Match = "any" // they are alternatives
)

// Valid reports whether m is one of those.
func (m Match) Valid() bool { return m == AsPhrase || m == AllWords || m == AnyWord }

// Reading is how the free text of a search is meant.
type Reading struct {
	Match Match
	Stem  bool
}

// Parse is ParseText in this reading.
func (r Reading) Parse(text string) (*Query, error) {
	q, err := parseText(text, r.Match)
	if err == nil && r.Stem {
		q, err = Stemmed(q)
	}
	if q != nil && q.depth() >= maxDepth { // the other conditions add one more
		return nil, errors.New("nested too deep")
	}
	return q, err
}

func (q *Query) depth() (n int) {
	for _, kid := range q.Kids {
		n = max(n, kid.depth())
	}
	return n + 1
}
