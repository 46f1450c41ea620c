package manifest

import (
	"slices"
	"strings"

	"tidewater/internal/model/query"
	"tidewater/internal/model/words"
	"tidewater/internal/summary/entry"
)

// loosened returns conditions that match all that the given ones do, and need fewer keys. The forms and equivalents of a few words
// can be more than maxKeys, and would then rule nothing out. So those that begin alike give way to their common start.
// A prefix has no times or places, which is why a query that fits stays as it is.
func loosened(conditions []*query.Query) []*query.Query {
	hasAlike := func(q *query.Query) bool { return q.Anywhere(func(q *query.Query) bool { return q.Alike }) }
	if !slices.ContainsFunc(conditions, hasAlike) {
		return conditions
	}
	if all := (&query.Query{Kids: slices.Clone(conditions)}); len(all.ScoredWords()) > maxKeys-timedKeys { // tags and periods need keys too
		return withStarts(all).Kids
	}
	return conditions
}

func withStarts(q *query.Query) *query.Query {
	if q.Op == query.Not || len(q.Kids) == 0 {
		return q
	}
	c := &query.Query{Op: q.Op}
	groups := map[string]int{} // where among the kids the words are that have a start
	for _, kid := range q.Kids {
		if !q.Alike || kid.Op != query.Word || len(kid.Words[0]) < entry.MinPrefix || words.Recased(kid.Words[0]) {
			c.Kids = append(c.Kids, withStarts(kid))
			continue
		}
		word := kid.Words[0]
		start := startOf(word)
		if at, ok := groups[start]; ok {
			c.Kids[at] = &query.Query{Op: query.Prefix, Words: []string{commonStart(c.Kids[at].Words[0], word)}}
		} else {
			groups[start], c.Kids = len(c.Kids), append(c.Kids, kid)
		}
	}
	return c
}

// startOf returns the first entry.MinPrefix letters of a word.
func startOf(word string) string {
	letters := []rune(word)
	return string(letters[:min(len(letters), entry.MinPrefix)])
}

func commonStart(a, b string) string {
	for i, letter := range a {
		if !strings.HasPrefix(b[i:], string(letter)) {
			return a[:i]
		}
	}
	return a
}
