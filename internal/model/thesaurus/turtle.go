package thesaurus

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
)

// turtle reads Turtle, of which N-Triples is a part. It keeps its first error, after which it sees only the end of the text.
type turtle struct {
	text, rest string
	take       func(triple)
	prefixes   map[string]string
	base       *url.URL
	blanks     blanks
	err        error
}

func readTurtle(file []byte, take func(triple)) error {
	p := turtle{text: string(file), take: take, prefixes: map[string]string{}}
	for p.rest = p.text; p.peek() != 0; {
		p.statement()
	}
	return p.err
}

func (p *turtle) fail(format string, args ...any) {
	if p.err == nil {
		line := 1 + strings.Count(p.text[:len(p.text)-len(p.rest)], "\n")
		p.rest, p.err = "", fmt.Errorf("line %d: "+format, append([]any{line}, args...)...)
	}
}

// peek passes spaces and comments, and returns the next byte, or 0 at the end.
func (p *turtle) peek() byte {
	for p.rest = strings.TrimLeft(p.rest, " \t\r\n"); strings.HasPrefix(p.rest, "#"); p.rest = strings.TrimLeft(p.rest, " \t\r\n") {
		_, p.rest, _ = strings.Cut(p.rest, "\n")
	}
	if p.rest == "" {
		return 0
	}
	return p.rest[0]
}

func (p *turtle) accept(sign byte) bool {
	if p.peek() != sign {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

func (p *turtle) expect(sign byte) {
	if !p.accept(sign) {
		p.fail("%q is missing before %.30q", sign, p.rest)
	}
}

// word reads a prefixed name, a keyword, a number or a language. None ends in a full stop.
func (p *turtle) word() string {
	p.peek()
	n, end := 0, 0
	for ; n < len(p.rest) && strings.IndexByte(" \t\r\n#<>\"',;()[]^", p.rest[n]) < 0; n++ {
		if p.rest[n] == '\\' && n+1 < len(p.rest) {
			n++
		} else if p.rest[n] == '.' {
			continue
		}
		end = n + 1
	}
	word := p.rest[:end]
	p.rest = p.rest[end:]
	return word
}

func (p *turtle) statement() {
	from := p.rest
	keyword := p.word()
	switch strings.ToLower(strings.TrimPrefix(keyword, "@")) {
	case "prefix":
		name := p.word()
		if p.prefixes[name] = p.iri(); len(p.prefixes[name]) > maxName {
			p.fail("%w", errLongName)
		}
	case "base":
		var err error
		if p.base, err = rebase(p.base, p.iri()); err != nil {
			p.fail("%w", err)
		}
	default:
		p.rest, keyword = from, "@"
		subject, _ := p.term(0)
		p.properties(subject, 0)
	}
	if keyword[0] == '@' {
		p.expect('.')
	}
}

func (p *turtle) properties(subject string, depth int) {
	for next := p.peek(); next != 0 && next != '.' && next != ']'; next = p.peek() {
		predicate, _ := p.term(depth)
		for more := true; more; more = p.accept(',') {
			object, literal := p.term(depth)
			p.take(triple{subject, predicate, object, literal})
		}
		if p.peek() != ';' {
			return
		}
		for p.accept(';') {
		}
	}
}

func (p *turtle) term(depth int) (_ string, literal bool) {
	switch next := p.peek(); {
	case depth > maxNesting:
		p.fail("brackets are nested more than %d deep", maxNesting)
		return "", false
	case next == '<':
		return p.iri(), false
	case next == '"' || next == '\'':
		return p.literal(depth), true
	case p.accept('['):
		name := p.blanks.next()
		p.properties(name, depth+1)
		p.expect(']')
		return name, false
	case p.accept('('):
		for p.err == nil && !p.accept(')') {
			p.term(depth + 1)
		}
		return p.blanks.next(), false
	}
	word := p.word()
	colon := strings.IndexByte(word, ':')
	namespace, declared := p.prefixes[word[:colon+1]]
	switch {
	case strings.HasPrefix(word, "_:"), word == "a":
		return word, false
	case colon >= 0 && declared:
		return namespace + strings.ReplaceAll(word[colon+1:], `\`, ""), false
	case colon >= 0:
		p.fail("the prefix %.40q is not declared", word[:colon+1])
	case word != "true" && word != "false" && (word == "" || strings.Trim(word, "0123456789+-.eE") != ""):
		p.fail("a name or a text is missing at %.30q", word+p.rest[:min(len(p.rest), 30)])
	}
	return word, true
}

func (p *turtle) iri() string {
	p.expect('<')
	return resolve(p.base, p.until(">"))
}

func (p *turtle) literal(depth int) string {
	quote := p.rest[:1]
	if long := strings.Repeat(quote, 3); strings.HasPrefix(p.rest, long) {
		quote = long
	}
	p.rest = p.rest[len(quote):]
	text := p.until(quote)
	if p.peek() == '@' {
		p.word()
	} else if p.accept('^') {
		p.expect('^')
		p.term(depth + 1)
	}
	return text
}

// until reads past a closing sign, and returns the text before it without its escapes. Only three quotes may hold several lines.
func (p *turtle) until(closing string) string {
	var text strings.Builder
	for {
		n := strings.IndexAny(p.rest, closing[:1]+"\\\n")
		if n < 0 || p.rest[n] == '\n' && len(closing) == 1 {
			p.fail("a closing %s is missing", closing)
			return ""
		}
		text.WriteString(p.rest[:n])
		switch p.rest = p.rest[n:]; {
		case strings.HasPrefix(p.rest, closing):
			p.rest = p.rest[len(closing):]
			return text.String()
		case p.rest[0] != '\\':
			text.WriteByte(p.rest[0])
			p.rest = p.rest[1:]
		default:
			quote := byte('"')
			if strings.HasPrefix(p.rest, `\'`) {
				quote = '\''
			}
			r, _, rest, err := strconv.UnquoteChar(p.rest, quote)
			if err != nil || r == 0 {
				p.fail("%.10q is no escape", p.rest)
				return ""
			}
			text.WriteRune(r)
			p.rest = rest
		}
	}
}
