package query

import (
	"fmt"
	"strings"
)

// String describes q for logs and tests. Nothing parses it.
func (q *Query) String() string {
	parts := append([]string(nil), q.Words...)
	for _, kid := range q.Kids {
		parts = append(parts, kid.String())
	}
	switch q.Op {
	case Intersects, Within, Centred:
		parts = append(parts, fmt.Sprint(q.Region.Bounds()))
	case Property, ID, Archive:
		parts = append(parts, q.Test.String())
	case During:
		parts = append(parts, q.Span.Start.String(), q.Span.End.String())
	}
	return fmt.Sprintf(formats[q.Op], strings.Join(parts, " "))
}

var formats = [ops]string{
	And: "and(%s)", Or: "or(%s)", Not: "not(%s)", Word: "%s", Phrase: `"%s"`, Prefix: "%s*", Tags: "tags(%q)", IDs: "ids(%q)",
	Intersects: "intersects(%s)", Within: "within(%s)", Centred: "centred(%s)", During: "during(%s)",
	Property: "property(%s)", ID: "id(%s)", Archive: "archive(%s)", Sequence: "sequence(%s)", Pattern: "pattern(%s)",
}
