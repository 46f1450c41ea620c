package query

import (
	"strings"
	"testing"
)

func TestMatchSaysWhatTermsSideBySideMean(t *testing.T) {
	for _, c := range [][3]string{ // the text, all, any
		{"oil sheen", "and(oil sheen)", "or(oil sheen)"},
		{`oil "storm surge" sea-wall eros*`, `and(oil "storm surge" "sea wall" eros*)`, `or(oil "storm surge" "sea wall" eros*)`},
		{"a b AND c", "and(a b c)", "or(a and(b c))"},
		{"a -b c", "and(a not(b) c)", "and(or(a c) not(b))"},
		{"a b AND NOT c", "and(a b not(c))", "and(or(a b) not(c))"},
		{"-a -b", "and(not(a) not(b))", "and(not(a) not(b))"},
		{"a -(b c)", "and(a not(and(b c)))", "and(a not(or(b c)))"},
		{"a b, c", "or(and(a b) c)", "or(or(a b) c)"},
	} {
		for i, match := range []Match{AllWords, AnyWord} {
			if q, err := (Reading{Match: match}).Parse(c[0]); err != nil || q.String() != c[i+1] {
				t.Errorf("%s with %s is %v, %v; want %s", c[0], match, q, err, c[i+1])
			}
		}
	}
	for _, bad := range []string{"a b AND", "a (b", `a "`, "a -()", strings.Repeat("a, -b c d AND (", MaxNesting) + "e" + strings.Repeat(")", MaxNesting)} {
		if q, err := (Reading{Match: AnyWord}).Parse(bad); err == nil {
			t.Errorf("%s was taken as %v", bad, q)
		}
	}
}
