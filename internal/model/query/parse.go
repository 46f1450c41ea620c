package query

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/model/words"
)

// ParseText reads free text. It returns nil if the text is blank.
//
//	or      = and { ("OR" | ",") and }
//	and     = not { ["AND"] not }
//	not     = ("NOT" | "-") not | "(" or ")" | quoted | prefix* | word { word }
//
// Words that follow each other, or that punctuation joins, are a phrase.
func ParseText(text string) (*Query, error) {
	switch {
	case len(text) > MaxTextSize:
		return nil, fmt.Errorf("longer than %d bytes", MaxTextSize)
	case !utf8.ValidString(text):
		return nil, errors.New("not valid UTF-8")
	case strings.TrimSpace(text) == "":
		return nil, nil
	}
	p := parser{rest: text}
	p.advance()
	q := p.or(0)
	if p.token.kind != end {
		p.fail(errors.New("a closing parenthesis has no opening one"))
	}
	if p.err != nil {
		return nil, p.err
	}
	return q, nil
}

// AnyPhrase returns free text that matches any of entries, each taken
// as a phrase with no operators in it. Blank ones are left out.
func AnyPhrase(entries []string) string {
	var quoted []string
	for _, entry := range entries {
		if strings.TrimSpace(entry) != "" {
			quoted = append(quoted, `"`+strings.ReplaceAll(entry, `"`, " ")+`"`)
		}
	}
	return strings.Join(quoted, ",")
}

type tokenKind uint8

const (
	end tokenKind = iota
	bare
	quoted
	prefix
	and
	or
	not
	open
	shut
)

type token struct {
	kind  tokenKind
	words []string
}

// parser keeps the first error, after which it sees only the end of the text.
type parser struct {
	rest  string
	token token
	words int
	err   error
}

func (p *parser) fail(err error) {
	p.rest, p.token, p.err = "", token{}, cmp.Or(p.err, err)
}

func (p *parser) accept(kind tokenKind) bool {
	if p.token.kind != kind {
		return false
	}
	p.advance()
	return true
}

// advance reads the next token, past any punctuation that stands alone.
func (p *parser) advance() {
	before, from, skipped := p.token.kind, p.rest, 0
	for p.scan(); p.token.kind == bare && len(p.token.words) == 0; p.scan() {
		skipped = len(from) - len(p.rest)
	}
	if err := checkLoneSigns(strings.TrimSpace(from[:skipped]), before, p.token.kind); err != nil {
		p.fail(err)
	}
	if p.words += len(p.token.words); p.words > MaxWords {
		p.fail(fmt.Errorf("more than %d words", MaxWords))
	}
}

func (p *parser) scan() {
	text := strings.TrimLeftFunc(p.rest, unicode.IsSpace)
	if text == "" {
		p.rest, p.token = "", token{}
		return
	}
	p.rest = text[1:]
	switch operand, negated := cutMinus(text); {
	case text[0] == '(':
		p.token = token{kind: open}
	case text[0] == ')':
		p.token = token{kind: shut}
	case text[0] == ',':
		p.token = token{kind: or}
	case negated:
		p.rest, p.token = operand, token{kind: not}
	case text[0] == '"':
		inside, rest, closed := strings.Cut(p.rest, `"`)
		if p.rest, p.token = rest, (token{quoted, words.Split(inside)}); !closed {
			p.fail(errors.New("a quote is not closed"))
		}
	default:
		term, rest := cutTerm(text)
		p.rest = rest
		p.scanTerm(term)
		if err := checkSigns(term, rest); err != nil {
			p.fail(err)
		}
	}
}

func (p *parser) scanTerm(term string) {
	switch stem, starred := strings.CutSuffix(term, "*"); {
	case term == "AND":
		p.token = token{kind: and}
	case term == "OR":
		p.token = token{kind: or}
	case term == "NOT":
		p.token = token{kind: not}
	case strings.Contains(stem, "*") || (starred && len(words.Split(stem)) == 0):
		p.fail(fmt.Errorf("in %.40q, * may only follow the start of a word, as in eros*", term))
	case starred && words.EndsUnspaced(stem): // where words have no ends, a phrase already finds longer ones
		p.token = token{quoted, words.Split(stem)}
	case starred:
		p.token = token{prefix, words.Split(stem)}
	default:
		p.token = token{bare, words.Split(term)}
	}
}

func join(op Op, kids []*Query) *Query {
	if len(kids) == 1 {
		return kids[0]
	}
	return &Query{Op: op, Kids: kids}
}

func (p *parser) or(depth int) *Query {
	kids := []*Query{p.and(depth)}
	for p.accept(or) {
		kids = append(kids, p.and(depth))
	}
	return join(Or, kids)
}

func (p *parser) and(depth int) *Query {
	kids := []*Query{p.not(depth)}
	for p.accept(and) || (p.token.kind != end && p.token.kind != or && p.token.kind != shut) {
		kids = append(kids, p.not(depth))
	}
	return join(And, kids)
}

func (p *parser) not(depth int) *Query {
	first := p.token
	switch {
	case depth > MaxNesting:
		p.fail(fmt.Errorf("nested more than %d deep", MaxNesting))
	case p.accept(not):
		return &Query{Op: Not, Kids: []*Query{p.not(depth + 1)}}
	case p.accept(open):
		inside := p.or(depth + 1)
		if !p.accept(shut) {
			p.fail(errors.New("a parenthesis is not closed"))
		}
		return inside
	case len(first.words) == 0:
		p.fail(errors.New("a word is missing: each side of AND, OR or a comma needs one, as do NOT, quotes, parentheses and each entry of a list"))
	case p.accept(prefix):
		last := len(first.words) - 1
		start := &Query{Op: Prefix, Words: first.words[last:]}
		if last == 0 {
			return start
		}
		return join(And, []*Query{phrase(first.words[:last]), start})
	default:
		for p.advance(); first.kind == bare && p.token.kind == bare; p.advance() {
			first.words = append(first.words, p.token.words...)
		}
		return phrase(first.words)
	}
	return nil
}

func phrase(list []string) *Query {
	if len(list) == 1 {
		return &Query{Op: Word, Words: list}
	}
	return &Query{Op: Phrase, Words: list}
}
