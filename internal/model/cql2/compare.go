package cql2

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// subject is what a comparison tests: a property, the id, the archive, or a literal.
type subject struct {
	op      query.Op
	name    string
	fold    bool
	literal property.Value
}

func subjectOf(n node) (s subject, err error) {
	if n.op == "casei" && len(n.args) == 1 {
		s, err = subjectOf(n.args[0])
		s.fold = true
		return s, err
	}
	switch n.name {
	case "id":
		return subject{op: query.ID}, nil
	case "collection":
		return subject{op: query.Archive}, nil
	case geometryName:
		return s, errors.New("geometry can be tested only by S_INTERSECTS and IS NULL")
	case "":
		n, err = literalOf(n)
		return subject{literal: n.value}, err
	}
	s = subject{op: query.Property, name: n.name}
	if name, ok := strings.CutPrefix(n.name, "properties."); ok && name != "" {
		s.name = name
	}
	return s, nil
}

func isProperty(n node) bool {
	return n.name != "" || n.op == "casei" && len(n.args) == 1 && isProperty(n.args[0])
}

func literalOf(n node) (node, error) {
	switch {
	case n.value != "":
		return n, nil
	case n.name != "":
		return n, fmt.Errorf("%.40q is read as a property, and two properties cannot be compared; put text in 'single quotes'", n.name)
	case n.op == "casei" && len(n.args) == 1:
		n, err := literalOf(n.args[0])
		if n.is(property.Text) {
			n.value, n.pattern = property.OfText(property.Fold(n.text())), property.Fold(n.pattern)
		}
		return n, err
	case n.op == "" || n.op == "list" || n.op == "interval":
		return n, errors.New("a geometry, a list or an interval stands where a single value should")
	}
	return n, unsupported(n.op)
}

// passes returns the query for the records whose subject is in a set.
func (s subject) passes(t property.Test) *query.Query {
	t.Name, t.Fold = s.name, s.fold
	switch {
	case len(t.Edges) == 0:
		return query.Constant(false)
	case s.literal != "":
		return query.Constant(t.Has(s.literal))
	case s.op != query.Property && t.Like == nil && t.Edges[0] <= property.Text.First() && t.Edges[1] >= property.Text.End():
		return query.Constant(true) // an id or an archive is always text
	}
	return &query.Query{Op: s.op, Test: &t}
}

var mirrored = map[string]string{"=": "=", "<": ">", "<=": ">=", ">": "<", ">=": "<=", "t_intersects": "t_intersects"}

// compare lowers a predicate whose first argument is its subject, and whose others are literals.
func (l *lowerer) compare(n node, truth bool) (*query.Query, error) {
	if op, ok := mirrored[n.op]; ok && !isProperty(n.args[0]) && isProperty(n.args[1]) {
		n = call(op, n.args[1], n.args[0])
	}
	s, err := subjectOf(n.args[0])
	if err != nil {
		return nil, err
	}
	literals, err := l.literals(n, s)
	if err != nil {
		return nil, err
	}
	known := s.comparableWith(literals)
	if n.op == "=" || n.op == "in" {
		return outcome(s.among(literals, truth), known, truth), nil
	}
	t, err := testOf(n.op, literals[0], literals[len(literals)-1])
	return outcome(s.passes(t), known, truth), err
}

// comparableWith returns the query for the records whose subject has a value of the kind of every literal.
// IN is an OR of comparisons, so it is FALSE only where none of them is NULL.
func (s subject) comparableWith(literals []node) *query.Query {
	var kinds []property.Kind
	var each []*query.Query
	for _, literal := range literals {
		if kind := literal.value.Kind(); !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
			each = append(each, s.passes(property.Test{Edges: []property.Value{kind.First(), kind.End()}}))
		}
	}
	return query.All(each...)
}

// literals returns the one or more values that a predicate compares its subject with.
func (l *lowerer) literals(n node, s subject) ([]node, error) {
	args := n.args[1:]
	switch {
	case n.op == "in" && (args[0].op != "list" || len(args[0].args) == 0):
		return nil, errors.New("IN takes a list of one or more values")
	case n.op == "in", n.op == "t_intersects" && args[0].op == "interval" && len(args[0].args) == 2:
		args = args[0].args
	}
	if l.values += len(args); l.values > MaxValues {
		return nil, errTooMany
	}
	timed := n.op == "t_intersects" || n.op != "like" && slices.Contains([]string{"datetime", "start_datetime", "end_datetime"}, s.name)
	literals := make([]node, len(args))
	for i, arg := range args {
		v, err := literalOf(arg)
		if err != nil {
			return nil, err
		}
		if v.is(property.Text) && timed {
			if t, typ := property.ParseTime(v.text()); typ != 0 {
				v = node{value: property.OfTime(t), day: typ == property.Date}
			} else if v.text() == ".." && n.op == "t_intersects" && len(args) == 2 {
				v = node{value: property.OfTime([]record.Time{record.MinTime, record.MaxTime}[i])}
			}
		}
		if timed && !v.is(property.Time) {
			return nil, errors.New("a time can be compared only with one such as DATE('2023-04-02') or TIMESTAMP('2023-04-02T09:30:00Z')")
		}
		literals[i] = v
	}
	return literals, nil
}

// end returns the least Value above a literal. A date lasts for its whole day, in UTC.
func (n node) end() property.Value {
	if n.day {
		return property.OfTime(n.value.Time() + record.Time(24*time.Hour/time.Microsecond))
	}
	return n.value.Next()
}

// testOf returns the set of a comparison with one or two literals.
func testOf(op string, first, last node) (t property.Test, err error) {
	kind := first.value.Kind()
	from, to := kind.First(), kind.End()
	switch op {
	case "like":
		return likeTest(first)
	case "<":
		to = first.value
	case "<=":
		to = first.end()
	case ">":
		from = first.end()
	case ">=":
		from = first.value
	default:
		if from, to = first.value, last.end(); !last.is(kind) {
			return t, errors.New("the two ends of BETWEEN are of different types")
		}
	}
	if from < to {
		t.Edges = []property.Value{from, to}
	}
	return t, nil
}

func likeTest(n node) (t property.Test, err error) {
	if !n.is(property.Text) || len(n.pattern) > property.MaxPattern {
		return t, fmt.Errorf("LIKE takes a pattern in single quotes, of at most %d bytes", property.MaxPattern)
	}
	pattern := property.NewPattern(n.pattern)
	edges, exact := pattern.Edges()
	if t.Edges = edges; !exact {
		t.Like = pattern
	}
	return t, nil
}

// tagTerms are the properties whose strings are indexed as tags.
var tagTerms = map[string]func(string) string{
	"keywords": record.KeywordTerm, "instruments": record.InstrumentTerm,
}

// among returns the query for the records whose subject equals one of some literals.
// With narrow, it adds a condition that follows from that, and that terms can decide.
func (s subject) among(literals []node, narrow bool) *query.Query {
	var ranges []property.Range
	var texts []string
	for _, literal := range literals {
		if literal.is(property.Text) {
			texts = append(texts, literal.text())
		}
		ranges = append(ranges, property.Range{From: literal.value, To: literal.end()})
	}
	if s.op == query.ID && !s.fold && len(texts) == len(literals) {
		return query.AnyID(slices.Compact(slices.Sorted(slices.Values(texts)))...)
	}
	q := s.passes(property.Test{Edges: property.EdgesOf(ranges)})
	if term := tagTerms[s.name]; term != nil && narrow && !s.fold && len(texts) == len(literals) {
		for i, text := range texts {
			texts[i] = term(text)
		}
		return query.All(query.AnyTag(texts...), q)
	}
	return q
}
