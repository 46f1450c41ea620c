package cql2

import (
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/alecthomas/participle/v2"
	"github.com/alecthomas/participle/v2/lexer"

	"tidewater/internal/model/property"
)

// The grammar of CQL2 text. Any expression may stand where a value does, so one token decides
// every choice, and it is the lowerer that says what is out of place.
type (
	disjunction struct {
		Of []conjunction `parser:"@@ ('OR' @@)*"`
	}
	conjunction struct {
		Of []predicate `parser:"@@ ('AND' @@)*"`
	}
	predicate struct {
		Nots    []string `parser:"@'NOT'*"`
		Subject term     `parser:"@@"`
		Tail    *tail    `parser:"@@?"`
	}
	tail struct {
		Op   string `parser:"  @Comparison"`
		With *term  `parser:"  @@"`
		Is   bool   `parser:"| @'IS'"`
		// IsNot and Not cannot share a field, since each has its own place in the grammar.
		IsNot bool   `parser:"  @'NOT'? 'NULL'"`
		Not   bool   `parser:"| @'NOT'?"`
		Like  string `parser:"  ( @('LIKE' | 'ILIKE')"`
		Match *term  `parser:"    @@"`
		Ends  []term `parser:"  | 'BETWEEN' @@ 'AND' @@"`
		List  []term `parser:"  | 'IN' '(' @@ (',' @@)* ')' )"`
	}
	term struct {
		Number   string       `parser:"  @Number"`
		String   string       `parser:"| @String"`
		Quoted   string       `parser:"| @Quoted"`
		Geometry []string     `parser:"| @Geometry @(Inner | Open | Close)* @End"`
		Group    *disjunction `parser:"| '(' @@ ')'"`
		Name     string       `parser:"| @Name"`
		Args     []term       `parser:"  ('(' @@ (',' @@)* ')')?"`
	}
)

// A geometry is well-known text. The lexer only finds its end, and a library reads it.
var tokens = lexer.MustStateful(lexer.Rules{
	"Root": {
		{Name: "space", Pattern: `[\s\p{Z}]+`},
		{Name: "Number", Pattern: `[-+]?(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?`},
		{Name: "Punctuation", Pattern: `[(),]`},
		{Name: "String", Pattern: `'(?:[^'\\]|''|\\(?s:.))*'`},
		{Name: "Comparison", Pattern: `<>|!=|<=|>=|[=<>]`},
		{Name: "Quoted", Pattern: `"(?:[^"]|"")*"`},
		{Name: "Geometry", Pattern: `(?i:(?:MULTI)?(?:POINT|LINESTRING|POLYGON)|GEOMETRYCOLLECTION)(?:\s*[zZ])?\s*\(`, Action: lexer.Push("Outer")},
		{Name: "Name", Pattern: `(?:\p{L}|[_:])(?:[\p{L}\p{M}\p{N}]|[_:.])*`},
	},
	"Outer":  {{Name: "End", Pattern: `\)`, Action: lexer.Pop()}, lexer.Include("Within")},
	"Nested": {{Name: "Close", Pattern: `\)`, Action: lexer.Pop()}, lexer.Include("Within")},
	"Within": {{Name: "Open", Pattern: `\(`, Action: lexer.Push("Nested")}, {Name: "Inner", Pattern: `[^()]+`}},
})

var textParser = sync.OnceValue(func() *participle.Parser[disjunction] {
	return participle.MustBuild[disjunction](participle.Lexer(tokens), participle.CaseInsensitive("Name"), participle.UseLookahead(0))
})

// maxTokens has room for the most values and comparisons, and bounds the time of parsing.
const maxTokens = 2*MaxValues + 16*MaxComparisons

var errTooMany = fmt.Errorf("it has more than %d values or %d comparisons", MaxValues, MaxComparisons)

// limiter is a lexer that fails at the limits, before the parser recurses.
type limiter struct {
	lexer.Lexer
	tokens, depth int
}

func (l *limiter) Next() (lexer.Token, error) {
	t, err := l.Lexer.Next()
	switch l.tokens++; {
	case t.Value == ")":
		l.depth--
	case strings.HasSuffix(t.Value, "("):
		l.depth++
	}
	switch {
	case l.tokens > maxTokens:
		return t, errTooMany
	case l.depth > MaxNesting:
		return t, errTooDeep
	}
	return t, err
}

func readText(text string) (node, error) {
	lex, err := tokens.LexString("", text)
	if err != nil {
		return node{}, err
	}
	all, err := lexer.Upgrade(&limiter{Lexer: lex})
	if err != nil {
		return node{}, explain(err, text)
	}
	tree, err := textParser().ParseFromLexer(all)
	if err != nil {
		return node{}, explain(err, text)
	}
	return tree.node()
}

// explain words a syntax error for someone who does not know the grammar's names.
func explain(err error, text string) error {
	var syntax participle.Error
	if !errors.As(err, &syntax) {
		return err
	}
	const example = `write conditions such as mag > 4 AND type = 'quarry blast', with "double quotes" around a name that has a space or a hyphen`
	at := min(syntax.Position().Offset, len(text))
	switch rest := text[at:]; {
	case rest == "":
		return errors.New("it ends too soon; " + example)
	case errors.As(err, new(*lexer.Error)) && (rest[0] == '\'' || rest[0] == '"'):
		return fmt.Errorf("the quote at %.30q is never closed", rest)
	default:
		return fmt.Errorf("cannot read it from %.30q on; %s", rest, example)
	}
}

// nodesOf reads each of some parts of the grammar as an argument of op.
func nodesOf[T interface{ node() (node, error) }](op string, parts ...T) (node, error) {
	n := call(op)
	for _, part := range parts {
		arg, err := part.node()
		if err != nil {
			return node{}, err
		}
		n.args = append(n.args, arg)
	}
	return n, nil
}

func (d disjunction) node() (node, error) {
	if len(d.Of) == 1 {
		return d.Of[0].node()
	}
	return nodesOf("or", d.Of...)
}

func (c conjunction) node() (node, error) {
	if len(c.Of) == 1 {
		return c.Of[0].node()
	}
	return nodesOf("and", c.Of...)
}

func (p predicate) node() (n node, err error) {
	negated := len(p.Nots)%2 == 1
	if p.Tail == nil {
		n, err = p.Subject.node()
	} else {
		n, err = p.Tail.node(p.Subject)
		negated = negated != (p.Tail.Not || p.Tail.IsNot)
	}
	if negated {
		n = call("not", n)
	}
	return n, err
}

func (t *tail) node(subject term) (node, error) {
	switch {
	case t.With != nil:
		return nodesOf(t.Op, subject, *t.With)
	case t.Is:
		return nodesOf("isnull", subject)
	case strings.EqualFold(t.Like, "ilike"):
		return nodesOf("like", term{Name: "casei", Args: []term{subject}}, term{Name: "casei", Args: []term{*t.Match}})
	case t.Match != nil:
		return nodesOf("like", subject, *t.Match)
	case t.Ends != nil:
		return nodesOf("between", subject, t.Ends[0], t.Ends[1])
	}
	return nodesOf("in", subject, term{Name: "list", Args: t.List})
}

// unescaper reads the escapes of a string, and two backslashes as the given text. Any other backslash stays, as those of \% and \_ must.
func unescaper(twoBackslashes string) *strings.Replacer {
	return strings.NewReplacer(`''`, `'`, `\'`, `'`, `\\`, twoBackslashes,
		`\a`, "\a", `\b`, "\b", `\t`, "\t", `\n`, "\n", `\v`, "\v", `\f`, "\f", `\r`, "\r")
}

// A pattern keeps both backslashes, and reads them as one itself.
var unquote, unquotePattern = unescaper(`\`), unescaper(`\\`)

func inner(quoted string) string { return quoted[1 : len(quoted)-1] }

func (t term) node() (node, error) {
	switch name := strings.ToLower(t.Name); {
	case t.Number != "":
		return node{value: property.OfNumber(t.Number)}, nil
	case t.String != "":
		return node{value: property.OfText(unquote.Replace(inner(t.String))), pattern: unquotePattern.Replace(inner(t.String))}, nil
	case t.Quoted != "":
		return nameNode(strings.ReplaceAll(inner(t.Quoted), `""`, `"`))
	case t.Geometry != nil:
		return wktNode(strings.Join(t.Geometry, ""))
	case t.Group != nil:
		return t.Group.node()
	case t.Args != nil:
		return callNode(name, t.Args)
	case name == "true" || name == "false":
		return node{value: property.OfBoolean(name == "true")}, nil
	case name == "null":
		return node{}, errors.New("nothing can be compared with NULL; use IS NULL or IS NOT NULL")
	}
	return nameNode(t.Name)
}

func callNode(name string, args []term) (node, error) {
	n, err := nodesOf(name, args...)
	want, isTime := map[string]property.Type{"date": property.Date, "timestamp": property.DateTime}[name]
	switch {
	case err != nil:
		return n, err
	case name == "bbox":
		return boxNode(n.args)
	case !isTime:
		return n, nil
	case len(n.args) != 1 || !n.args[0].is(property.Text):
		return n, fmt.Errorf("%s takes one string, in single quotes", strings.ToUpper(name))
	}
	return timeNode(n.args[0].text(), want)
}
