package query

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/model/thesaurus"
	"tidewater/internal/model/words"
)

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

// Reading is how the words and tags of one search are meant.
type Reading struct {
	Match     Match
	Stem      words.Languages
	Thesaurus *thesaurus.Thesaurus // nil unless synonyms are wanted
	// Expanded gathers what is searched for each word, phrase and tag that has equivalents: itself, and then those.
	Expanded map[string][]string
}

// Parse is ParseText in this reading.
func (r *Reading) Parse(text string) (*Query, error) {
	q, err := parseText(text, r.Match)
	if q == nil {
		return nil, err
	}
	if len(r.Stem) > 0 || r.Thesaurus != nil {
		w := widener{Reading: *r, known: map[string][]string{}}
		q = w.rewrite(q)
		if r.Expanded = w.Expanded; w.spent() {
			return nil, errTooWide
		}
	}
	if q.depth() >= maxDepth { // the other conditions add one more
		return nil, errors.New("nested too deep")
	}
	return q, nil
}

// Tags returns some tags and their equivalents.
func (r *Reading) Tags(tags []string) ([]string, error) {
	if r.Thesaurus == nil {
		return tags, nil
	}
	all := slices.Clone(tags)
	for _, tag := range tags {
		terms := r.Thesaurus.Equivalents(words.Split(tag))
		if len(all)+len(terms) > MaxList {
			return nil, fmt.Errorf("more than %d entries, counting their synonyms", MaxList)
		}
		for _, term := range terms {
			if words.FoldTag(term.Text) != words.FoldTag(tag) {
				all = append(all, term.Text)
				r.note(tag, term.Text)
			}
		}
	}
	return all, nil
}

func (r *Reading) note(typed, equivalent string) {
	if r.Expanded == nil {
		r.Expanded = map[string][]string{}
	}
	r.Expanded[typed] = appendNew(r.Expanded[typed], []string{typed, equivalent})
}

// sharesWeights reports whether the forms of a word are Alike. With English alone each has its own weight, as it had in 0.5.0.
func (r *Reading) sharesWeights() bool { return r.Thesaurus != nil || !r.Stem.OnlyEnglish() }

func (q *Query) depth() (n int) {
	for _, kid := range q.Kids {
		n = max(n, kid.depth())
	}
	return n + 1
}
