package query

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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
// Words that follow each other, or that punctuation joins, are a phrase. A star makes a prefix of the word before it,
// which stays in the phrase of its term or its quotes.
func ParseText(text string) (*Query, error) { return parseText(text, AsPhrase) }

func parseText(text string, match Match) (*Query, error) {
	switch {
	case len(text) > MaxTextSize:
		return nil, fmt.Errorf("longer than %d bytes", MaxTextSize)
	case !utf8.ValidString(text):
		return nil, errors.New("not valid UTF-8")
	case strings.TrimSpace(text) == "":
		return nil, nil
	}
	q, err := parseReading(text, match)
	others := words.OtherReadings(text)
	if err != nil || len(others) == 0 {
		return q, err
	}
	trees := []*Query{q}
	for _, other := range others {
		if q, err = parseReading(other, match); err != nil {
			return nil, err
		}
		trees = append(trees, q)
	}
	if q = anyReading(trees); q.countWords() > MaxWords {
		return nil, fmt.Errorf("more than %d words, counting their other spellings", MaxWords)
	}
	return q, nil
}

func parseReading(text string, match Match) (*Query, error) {
	p := parser{rest: text, match: match}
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
			quoted = append(quoted, `"`+strings.NewReplacer(`"`, " ", "*", " ").Replace(entry)+`"`)
		}
	}
	return strings.Join(quoted, ",")
}

type tokenKind uint8

const (
	end tokenKind = iota
	bare
	quoted // or any other term that does not join its neighbours in a phrase
	and
	or
	not
	open
	shut
)

type token struct {
	kind  tokenKind
	words []string
	stars []int // which of the words are prefixes
}

// parser keeps the first error, after which it sees only the end of the text.
type parser struct {
	match Match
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
		if p.rest = rest; !closed {
			p.fail(errors.New("a quote is not closed"))
			return
		}
		p.scanPhrase(inside)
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
	case strings.Contains(stem, "*") || starred && !endsInWord(stem):
		p.fail(misplacedStar(term))
	case starred:
		p.scanPhrase(term)
	default:
		p.token = token{kind: bare, words: words.Split(term)}
	}
}

// scanPhrase reads words in a row, of which those before a star are prefixes.
func (p *parser) scanPhrase(text string) {
	p.token = token{kind: quoted}
	for rest, starred := text, true; starred; {
		var before string
		before, rest, starred = strings.Cut(rest, "*")
		p.token.words = append(p.token.words, words.Split(before)...)
		if !starred {
			return
		}
		rest = strings.TrimLeft(rest, "*")
		switch starOf(before, rest) {
		case strayStar:
			p.fail(misplacedStar(text))
			return
		case prefixStar:
			p.token.stars = append(p.token.stars, len(p.token.words)-1)
		case plainStar:
		}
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
	var runs [][]*Query // earlier ones that stand side by side, each of terms that AND joins
	kids := []*Query{p.not(depth)}
	for p.token.kind != end && p.token.kind != or && p.token.kind != shut {
		if !p.accept(and) && p.match == AnyWord {
			runs, kids = append(runs, kids), nil
		}
		kids = append(kids, p.not(depth))
	}
	if runs == nil || p.err != nil {
		return join(And, kids)
	}
	return alternatives(append(runs, kids))
}

// alternatives matches any of some runs of terms. What is negated is no alternative: it is left out of them all.
func alternatives(runs [][]*Query) *Query {
	var wanted, unwanted []*Query
	for _, run := range runs {
		for _, term := range run {
			if term.Op == Not {
				unwanted = append(unwanted, term)
			}
		}
		if run = slices.DeleteFunc(run, func(term *Query) bool { return term.Op == Not }); len(run) > 0 {
			wanted = append(wanted, join(And, run))
		}
	}
	if len(wanted) > 0 {
		unwanted = slices.Insert(unwanted, 0, join(Or, wanted))
	}
	return join(And, unwanted)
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
	case first.stars != nil:
		p.advance()
		return pattern(first.words, first.stars)
	default:
		for p.advance(); p.match == AsPhrase && first.kind == bare && p.token.kind == bare; p.advance() {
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

// pattern is phrase for words of which some are prefixes.
func pattern(list []string, prefixes []int) *Query {
	var kids []*Query
	from := 0
	for _, at := range prefixes {
		if from < at {
			kids = append(kids, phrase(list[from:at]))
		}
		kids, from = append(kids, &Query{Op: Prefix, Words: list[at : at+1]}), at+1
	}
	if from < len(list) {
		kids = append(kids, phrase(list[from:]))
	}
	return join(Pattern, kids)
}
