// Package query says what a search asks for, what matches it, and in which
// order the matches come.
package query

import (
	"slices"
	"strings"

	"tidewater/internal/geo"
	"tidewater/internal/record"
)

// Limits on one query.
const (
	MaxTextSize = 16 << 10 // bytes of q
	MaxWords    = 1024     // words and prefixes in q
	MaxNesting  = 64       // parentheses and NOTs within one another
	MaxList     = 10_000   // entries in each of the lists
	MaxLimit    = 1000     // records on a page
)

// Query is a set of conditions that must all hold. A nil member sets none.
type Query struct {
	Text               *Text
	Intersects, Within *geo.Region
	// Span must be set; record.AllTime sets no condition.
	Span record.Span
	// Instruments and Keywords are terms from record.InstrumentTerm and record.KeywordTerm.
	Instruments, Keywords []string
	Collections, IDs      []string
	// ExcludeCollections names archives that are not searched, even if Collections names them too.
	ExcludeCollections []string
}

// Searches reports whether q covers an archive.
func (q *Query) Searches(archive string) bool {
	return anyOf(q.Collections, archive) && !slices.Contains(q.ExcludeCollections, archive)
}

// Op is the kind of a node of a Text.
type Op uint8

// The first three are leaves.
const (
	Word   Op = iota // Words[0] is in the text
	Phrase           // two or more Words follow each other within one field
	Prefix           // some word starts with Words[0]
	And              // all of two or more Kids
	Or               // any of two or more Kids
	Not              // not Kids[0]
)

// Text is a condition on the folded words of a record.
type Text struct {
	Op    Op
	Words []string
	Kids  []*Text
}

// Match is the plain meaning of q, which indexes and summaries must agree
// with. It ignores Collections, since a record does not know its archive.
func (q *Query) Match(r *record.Record) bool {
	return q.Span.Overlaps(r.Span) &&
		anyOf(q.IDs, r.ID) && anyOf(q.Instruments, r.Tags...) && anyOf(q.Keywords, r.Tags...) &&
		(q.Text == nil || q.Text.Match(r.Text)) &&
		(q.Intersects == nil || q.Intersects.Intersects(r.Shape)) &&
		(q.Within == nil || q.Within.Covers(r.Shape))
}

func anyOf(wanted []string, have ...string) bool {
	return len(wanted) == 0 || slices.ContainsFunc(have, func(s string) bool { return slices.Contains(wanted, s) })
}

// Match reports whether the Text of a record meets t.
func (t *Text) Match(text string) bool {
	switch t.Op {
	case And:
		return !slices.ContainsFunc(t.Kids, func(k *Text) bool { return !k.Match(text) })
	case Or:
		return slices.ContainsFunc(t.Kids, func(k *Text) bool { return k.Match(text) })
	case Not:
		return !t.Kids[0].Match(text)
	default:
		return occurs(text, strings.Join(t.Words, " "), t.Op == Prefix)
	}
}

func occurs(text, needle string, openEnded bool) bool {
	for start := 0; ; start++ {
		i := strings.Index(text[start:], needle)
		if i < 0 {
			return false
		}
		start += i
		end := start + len(needle)
		if (start == 0 || text[start-1] <= ' ') && (openEnded || end == len(text) || text[end] <= ' ') {
			return true
		}
	}
}

// ScoredWords returns the distinct words that count for relevance, in the
// order of their first use: those of words and phrases that are not negated.
func (q *Query) ScoredWords() []string {
	if q.Text == nil {
		return nil
	}
	return q.Text.appendScored(nil, false)
}

func (t *Text) appendScored(dst []string, negated bool) []string {
	for _, w := range t.Words {
		if !negated && t.Op != Prefix && !slices.Contains(dst, w) {
			dst = append(dst, w)
		}
	}
	for _, k := range t.Kids {
		dst = k.appendScored(dst, negated != (t.Op == Not))
	}
	return dst
}
