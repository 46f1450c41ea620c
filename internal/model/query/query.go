// Package query says what a search asks for, what matches it, and in which
// order the matches come.
package query

import (
	"slices"

	"tidewater/internal/base/work"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

// Limits on one query.
const (
	MaxTextSize = 16 << 10 // bytes of q
	MaxWords    = 1024     // words and prefixes in q
	MaxNesting  = 64       // parentheses and NOTs within one another
	MaxList     = 10_000   // entries in each of the lists
	MaxLimit    = 1000     // records on a page
)

// Query is a condition on a record, as a tree. The zero value matches every record.
// A query is not changed once it is built, so trees may share their parts.
type Query struct {
	Op Op
	// Alike says of an Or that its kids mean the same, and so share a weight. It has no part in what matches.
	Alike bool
	// Strict says that only a machine with this release's tokenizer may answer.
	Strict bool
	Words  []string // of a Word, Phrase, Prefix, Tags or IDs
	Region *geo.Region
	Span   record.Span
	Test   *property.Test // of a Property, ID or Archive
	Kids   []*Query
}

// Op is the kind of a node of a Query.
type Op uint8

// The kinds of node. Messages carry these numbers, so a new kind goes last.
const (
	And        Op = iota // all of Kids
	Or                   // any of one or more Kids
	Not                  // not Kids[0]
	Word                 // Words[0] is among the folded words of the text
	Phrase               // two or more Words follow each other within one field
	Prefix               // some word starts with Words[0]
	Tags                 // some tag is among Words, which are terms as in record.Record.Tags
	IDs                  // the id is among Words
	Intersects           // the footprint touches Region
	Within               // the whole footprint lies in Region
	During               // the record's time overlaps Span
	Property             // some value of the property that Test names passes it
	ID                   // the id passes Test
	Archive              // the name of the record's archive passes Test; see In
	Sequence             // a phrase with a choice of words at each place: two or more Kids, each an Or of Words
	Centred              // the footprint's centre, by which it is counted in a tile, lies in Region
	Pattern              // a phrase with a prefix in it: two or more Kids in a row, each a Prefix, a Word, an Or of Words, a Phrase or a Sequence

	ops
)

// All returns the query for records that meet every condition. It skips nil ones,
// which the other constructors return when they are given nothing to test.
func All(conditions ...*Query) *Query {
	var kids []*Query
	for _, c := range conditions {
		switch {
		case c == nil:
		case c.Op == And:
			kids = append(kids, c.Kids...)
		default:
			kids = append(kids, c)
		}
	}
	if len(kids) == 1 {
		return kids[0]
	}
	return &Query{Kids: kids}
}

// Any returns the query for records that meet at least one of some conditions, of which there must be some.
func Any(conditions ...*Query) *Query {
	var kids []*Query
	for _, c := range conditions {
		if c.Op == Or {
			kids = append(kids, c.Kids...)
		} else {
			kids = append(kids, c)
		}
	}
	if len(kids) == 1 {
		return kids[0]
	}
	return &Query{Op: Or, Kids: kids}
}

// Negated returns the query for the records that do not match q.
func Negated(q *Query) *Query { return &Query{Op: Not, Kids: []*Query{q}} }

// Constant returns the query that every record matches, or that none does.
func Constant(matches bool) *Query {
	if matches {
		return All()
	}
	return Negated(All())
}

// AnyTag is the condition that a record has one of some terms among its Tags.
func AnyTag(terms ...string) *Query { return unless(len(terms) == 0, Query{Op: Tags, Words: terms}) }

// AnyID is the condition that a record has one of some ids.
func AnyID(ids ...string) *Query { return unless(len(ids) == 0, Query{Op: IDs, Words: ids}) }

// Intersecting is the condition that a footprint touches r.
func Intersecting(r *geo.Region) *Query { return unless(r == nil, Query{Op: Intersects, Region: r}) }

// Inside is the condition that a whole footprint lies in r.
func Inside(r *geo.Region) *Query { return unless(r == nil, Query{Op: Within, Region: r}) }

// CentredIn is the condition that the centre of a footprint lies in r. The footprint itself, if it is bent, need not touch r.
func CentredIn(r *geo.Region) *Query { return unless(r == nil, Query{Op: Centred, Region: r}) }

// hasRegion reports whether a node of this kind has a Region.
func (o Op) hasRegion() bool { return o == Intersects || o == Within || o == Centred }

// Overlapping is the condition that a record's time overlaps s.
func Overlapping(s record.Span) *Query {
	return unless(s == record.AllTime, Query{Op: During, Span: s})
}

func unless(needless bool, q Query) *Query {
	if needless {
		return nil
	}
	return new(q)
}

// Match is the plain meaning of q, which indexes and summaries must agree with.
// A record does not know its archive, so a query that tests that must go through In first.
func (q *Query) Match(r *record.Record) bool { return q.MatchMetered(r, nil) }

// MatchMetered is Match, but ends soon after m says stop. Its result then means nothing.
func (q *Query) MatchMetered(r *record.Record, m work.Meter) bool {
	if m.Stops(1) {
		return false
	}
	switch q.Op {
	case And:
		return !slices.ContainsFunc(q.Kids, func(k *Query) bool { return !k.MatchMetered(r, m) })
	case Or:
		return slices.ContainsFunc(q.Kids, func(k *Query) bool { return k.MatchMetered(r, m) })
	case Not:
		return !q.Kids[0].MatchMetered(r, m)
	case Word, Phrase:
		return words.HasPhrase(r.Text, q.Words, m)
	case Sequence, Pattern:
		return q.matchInRow(r.Text, m)
	case Prefix:
		return words.HasPrefix(r.Text, q.Words[0], m)
	case Tags:
		return slices.ContainsFunc(r.Tags, func(tag string) bool { return m.Stops(len(q.Words)) || slices.Contains(q.Words, tag) })
	case IDs:
		return m.Stops(len(q.Words)) || slices.Contains(q.Words, r.ID)
	case Intersects:
		region := q.Region.Metered(m)
		return region.Intersects(r.Shape)
	case Within:
		region := q.Region.Metered(m)
		return region.Covers(r.Shape)
	case Centred:
		return len(r.Shape) > 0 && q.Region.HasPoint(r.Shape.Centre())
	case During:
		return q.Span.Overlaps(r.Span)
	case Property:
		return q.Test.Passes(new(property.Reader), r.JSON, m)
	case ID:
		return q.Test.HasString(r.ID, m)
	default:
		panic("query: Match before In")
	}
}

// Has reports whether any node of q is of one of the given kinds.
func (q *Query) Has(kinds ...Op) bool {
	return slices.Contains(kinds, q.Op) || slices.ContainsFunc(q.Kids, func(k *Query) bool { return k.Has(kinds...) })
}

// HasText reports whether q has a condition on the words of a record.
func (q *Query) HasText() bool { return q.Has(Word, Phrase, Prefix) }

// Parts is a query taken apart for an index or a summary, which go by place and time first.
// A record matches if it meets all of them.
type Parts struct {
	Span               record.Span // record.AllTime if the query sets none
	Intersects, Within *geo.Region // nil if it sets none
	// Rest is the other conditions. It has a place or a time only if that is
	// under an Or or a Not, or is the second of its kind.
	Rest []*Query
}

// Split takes q apart.
func (q *Query) Split() Parts {
	p := Parts{Span: record.AllTime}
	p.add(q)
	return p
}

func (p *Parts) add(q *Query) {
	switch {
	case q.Op == And:
		for _, kid := range q.Kids {
			p.add(kid)
		}
	case q.Op == During && p.Span == record.AllTime:
		p.Span = q.Span
	case q.Op == Intersects && p.Intersects == nil:
		p.Intersects = q.Region
	case q.Op == Within && p.Within == nil:
		p.Within = q.Region
	default:
		p.Rest = append(p.Rest, q)
	}
}

// ScoredWords returns the distinct words that count for relevance, in the
// order of their first use: those of words and phrases that are not negated.
func (q *Query) ScoredWords() []string {
	words := q.appendScored(nil, false)
	if len(words) < 2 {
		return words
	}
	seen := make(map[string]bool, len(words))
	return slices.DeleteFunc(words, func(w string) bool {
		repeated := seen[w]
		seen[w] = true
		return repeated
	})
}

func (q *Query) appendScored(dst []string, negated bool) []string {
	if !negated && (q.Op == Word || q.Op == Phrase) {
		dst = append(dst, q.Words...)
	}
	for _, k := range q.Kids {
		dst = k.appendScored(dst, negated != (q.Op == Not))
	}
	return dst
}
