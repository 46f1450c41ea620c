package snippet

import (
	"slices"
	"strings"

	"tidewater/internal/model/words"
)

// Marker finds the words and phrases of one search in records. It only guides the eye: query.Match decides what matches.
type Marker struct {
	phrases [][]words.Choice
	// byWord and byPrefix list the phrases by how they begin, so that a word of a text costs the same however many there are.
	byWord, byPrefix map[string][]int
	prefixLengths    []int
	budget           int // bytes of one record that may be looked at closely
	steps            int // left for comparing phrases, in all records together
	folded           []byte
}

// mostSteps takes a few tenths of a second. Only hundreds of phrases that begin alike come near it.
const mostSteps = 1 << 24

// NewMarker takes the result of query.Query.Wanted. A Marker is for one goroutine, and one page of at most limit records.
func NewMarker(phrases [][]words.Choice, limit int) *Marker {
	m := &Marker{phrases: phrases, byWord: map[string][]int{}, byPrefix: map[string][]int{}, budget: min(recordBudget, pageBudget/limit), steps: mostSteps}
	for i, phrase := range phrases {
		for _, word := range phrase[0].Words {
			if !phrase[0].Prefix {
				m.byWord[word] = append(m.byWord[word], i)
			} else if m.byPrefix[word] = append(m.byPrefix[word], i); !slices.Contains(m.prefixLengths, len(word)) {
				m.prefixLengths = append(m.prefixLengths, len(word))
			}
		}
	}
	return m
}

// beginning returns the phrases that may begin with a word.
func (m *Marker) beginning(word string) []int {
	found := slices.Clip(m.byWord[word])
	for _, n := range m.prefixLengths {
		if n <= len(word) {
			found = append(found, m.byPrefix[word[:n]]...)
		}
	}
	return found
}

// mayMark is a test of a text that is far quicker than find.
func (m *Marker) mayMark(text string) bool {
	m.folded = words.Append(m.folded[:0], text)
	for word := range strings.FieldsFuncSeq(string(m.folded), func(r rune) bool { return r <= ' ' }) {
		if len(m.beginning(word)) > 0 {
			return true
		}
	}
	return false
}

// mark is the bytes of a text at which a phrase stands.
type mark struct{ from, to, phrase int }

// find returns the marks of a text, in order and apart. Of phrases that begin at one word it takes the longest.
func (m *Marker) find(text string) (marks []mark) {
	places := words.Locate(text)
	for at := 0; at < len(places) && m.steps > 0; {
		longest, which := 0, 0
		for _, word := range places[at].Words {
			for _, phrase := range m.beginning(word) {
				if n := m.lengthAt(m.phrases[phrase], places[at:]); n > longest {
					longest, which = n, phrase
				}
			}
		}
		if longest > 0 {
			marks = append(marks, mark{places[at].From, places[at+longest-1].To, which})
		}
		at += max(longest, 1)
	}
	return marks
}

// lengthAt returns how many places a phrase takes that begins at the first, or 0 if it does not stand there.
func (m *Marker) lengthAt(phrase []words.Choice, places []words.Located) int {
	n := 1
	m.steps--
	for _, choice := range phrase[1:] {
		switch m.steps -= len(choice.Words); {
		case n < len(places) && takes(choice, places[n].Words):
			n++
		case !takes(choice, places[n-1].Words[1:]): // a further part of a word with an apostrophe
			return 0
		}
	}
	return n
}

func takes(c words.Choice, found []string) bool {
	return slices.ContainsFunc(found, func(word string) bool {
		return slices.ContainsFunc(c.Words, func(wanted string) bool { return word == wanted || c.Prefix && strings.HasPrefix(word, wanted) })
	})
}
