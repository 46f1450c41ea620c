package query

import (
	"fmt"
	"slices"
	"strings"

	"tidewater/internal/model/thesaurus"
)

// widener rewrites free text so that each word also matches its other forms, and each word or phrase its equivalents.
// All become plain words before any archive is ruled out, so indexes and summaries need no stemmer and no thesaurus.
type widener struct {
	Reading
	words int // in the query so far
	terms int // that the thesaurus has given so far
	known map[string][]string
}

// mostTerms bounds the work of looking terms up, repeats included.
const mostTerms = 16 * MaxWords

var errTooWide = fmt.Errorf("more than %d words, counting the other forms that stem adds, and synonyms", MaxWords)

func (w *widener) spent() bool { return w.words > MaxWords || w.terms > mostTerms }

func (w *widener) rewrite(q *Query) *Query {
	switch {
	case w.spent():
		return q
	case q.Op == Word || q.Op == Phrase:
		return w.anyRow(w.rows(q.Words, true))
	}
	w.words += len(q.Words)
	c := &Query{Op: q.Op, Words: q.Words}
	for rest := q.Kids; len(rest) > 0; {
		kid, n := rest[0], 1
		switch {
		case q.Op == Pattern && kid.Op != Prefix: // it has no place for a choice among phrases
			kid = w.anyRow(w.rows(kid.Words, false))
		case q.Op == And || q.Op == Or && w.Match == AnyWord:
			kid, n = w.sideBySide(q.Op, rest)
		default:
			kid = w.rewrite(kid)
		}
		c.Kids, rest = append(c.Kids, kid), rest[n:]
	}
	return c
}

// sideBySide rewrites the first of some kids, or as many as spell a phrase of the thesaurus. People seldom put that in quotes.
func (w *widener) sideBySide(op Op, kids []*Query) (_ *Query, taken int) {
	var typed []string
	for _, kid := range kids[:min(len(kids), thesaurus.MaxTermWords)] {
		if kid.Op != Word || w.Thesaurus == nil {
			break
		}
		typed = append(typed, kid.Words[0])
	}
	for n := w.longest(typed); n > 1; n-- {
		if others := w.equivalents(typed[:n]); len(others) > 0 {
			asTyped, rows := &Query{Op: op}, make([]row, len(others))
			for _, kid := range kids[:n] {
				asTyped.Kids = append(asTyped.Kids, w.rewrite(kid))
			}
			for i, other := range others {
				rows[i] = w.rowOf(other)
			}
			return &Query{Op: Or, Alike: true, Kids: []*Query{asTyped, w.anyRow(rows)}}, n
		}
	}
	return w.rewrite(kids[0]), 1
}

// row is a phrase with a choice of words at each place.
type row [][]string

func (r row) size() (n int) {
	for _, choice := range r {
		n += len(choice)
	}
	return n
}

func (w *widener) rowOf(phrase []string) row {
	r := make(row, len(phrase))
	for i, word := range phrase {
		r[i] = w.forms(word)
	}
	return r
}

func (w *widener) forms(word string) []string {
	if w.known[word] == nil {
		w.known[word] = slices.Clip(w.Stem.Forms(word))
	}
	return w.known[word]
}

// rows returns the ways to say a phrase. Unless reshaped is set, that is one, in which single words stand for single words.
func (w *widener) rows(phrase []string, reshaped bool) []row {
	from := make([][]row, len(phrase)+1) // the ways to say the phrase from each place on
	from[len(phrase)] = []row{nil}
	for i := len(phrase) - 1; i >= 0; i-- {
		size := 0
		add := func(start row, n int) {
			for _, rest := range from[i+n] {
				if size += start.size() + rest.size(); size <= MaxWords {
					from[i] = append(from[i], slices.Concat(start, rest))
				}
			}
		}
		others, choice := w.equivalents(phrase[i:i+1]), w.forms(phrase[i])
		for _, other := range others {
			if len(other) == 1 && len(choice) <= MaxWords {
				choice = appendNew(choice, w.forms(other[0]))
			}
		}
		add(row{choice}, 1)
		for n, most := 1, w.longest(phrase[i:]); reshaped && n <= most; n++ {
			if n > 1 {
				others = w.equivalents(phrase[i : i+n])
			}
			for _, other := range others {
				if (n > 1 || len(other) > 1) && size <= MaxWords {
					add(w.rowOf(other), n)
				}
			}
		}
		if size > MaxWords {
			w.words += size
			return []row{w.rowOf(phrase[:1])} // which is never searched for
		}
	}
	return from[0]
}

func appendNew(list, more []string) []string {
	for _, entry := range more {
		if !slices.Contains(list, entry) {
			list = append(list, entry)
		}
	}
	return list
}

func (w *widener) anyRow(rows []row) *Query {
	kids := make([]*Query, len(rows))
	for i, r := range rows {
		if w.words += r.size(); r.size() == len(r) {
			kids[i] = phrase(slices.Concat(r...))
			continue
		}
		choices := make([]*Query, len(r))
		for at, choice := range r {
			choices[at] = &Query{Op: Or, Alike: w.sharesWeights()}
			for n := range choice {
				choices[at].Kids = append(choices[at].Kids, phrase(choice[n:n+1]))
			}
		}
		kids[i] = join(Sequence, choices)
	}
	if len(kids) == 1 {
		return kids[0]
	}
	return &Query{Op: Or, Alike: true, Kids: kids}
}

// longest returns how many of the first words of a phrase may be one term of the thesaurus.
func (w *widener) longest(phrase []string) (n int) {
	if len(phrase) > 0 {
		for _, form := range w.forms(phrase[0]) {
			n = max(n, w.Thesaurus.Longest(form))
		}
	}
	return min(n, len(phrase))
}

// equivalents returns the words of the other terms for a phrase, which the thesaurus may have with one word in another form.
func (w *widener) equivalents(phrase []string) (others [][]string) {
	if w.Thesaurus == nil {
		return nil
	}
	typed, tried := strings.Join(phrase, " "), slices.Clone(phrase)
	seen := map[string]bool{typed: true, "": true}
	for i, word := range phrase {
		for _, tried[i] = range w.forms(word)[min(i, 1):] {
			if w.spent() {
				return others
			}
			for _, term := range w.Thesaurus.Equivalents(tried) {
				if w.terms++; w.spent() {
					break
				}
				for _, folded := range term.Readings() {
					if key := strings.Join(folded, " "); !seen[key] {
						seen[key], others = true, append(others, folded)
						w.note(typed, term.Text)
					}
				}
			}
		}
		tried[i] = word
	}
	return others
}
