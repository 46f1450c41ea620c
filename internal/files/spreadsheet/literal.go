package spreadsheet

import (
	"encoding/json"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"
)

// Programs write a list or a mapping into a cell as their own language spells it:
//
//	["a", "b"]   ['a', 'b']   ('a',)   {'a', 'b'}   ['a' 'b']   c("a", "b")   {'en': 'a'}   {a,"b c"}   [a, b c]

// deepestLiteral is how deep one may nest.
const deepestLiteral = 16

// Literal returns the JSON of a cell that is such a list or mapping, or "" if it is none. Bare lets its texts go without quotes.
func Literal(cell string, bare bool) string {
	if cell == "" || cell[len(cell)-1] != ')' && cell[len(cell)-1]|0x20 != '}' {
		return ""
	}
	if strings.ContainsAny(cell[:1], "[{") && json.Valid([]byte(cell)) {
		return cell
	}
	if cell == "character(0)" || cell == "set()" {
		return "[]"
	}
	l := literal{rest: cell, bare: bare}
	value, ok := l.group(0)
	if !ok || l.rest != "" {
		return ""
	}
	text, _ := json.Marshal(value) // it has only texts, lists and members
	return string(text)
}

var literalForms = sync.OnceValue(func() (forms struct{ opening, quoted, word *regexp.Regexp }) {
	forms.opening = regexp.MustCompile(`^(?:[\[{(]|(?:c|list|array)\()`)
	forms.quoted = regexp.MustCompile(`^u?('(?:[^'\\]|\\.)*'|"(?:[^"\\]|\\.)*")`)
	forms.word = regexp.MustCompile(`^(?:(None|NULL|null|NA|nan)\b|True\b|False\b|-?\d[\d.]*)`)
	return forms
})

// literal reads one from the start of its rest.
type literal struct {
	rest string
	bare bool
}

func (l *literal) take(prefix string) (ok bool) {
	l.rest, ok = strings.CutPrefix(strings.TrimSpace(l.rest), prefix)
	return ok
}

// members is a mapping that keeps its order. It has each name, and then its value.
type members []any

func (m members) MarshalJSON() ([]byte, error) {
	text := []byte{'{'}
	for i, part := range m {
		encoded, err := json.Marshal(part)
		if err != nil {
			return nil, err
		}
		text = append(append(text, encoded...), ":,"[i%2])
	}
	return append(text[:len(text)-1], '}'), nil
}

// group reads brackets and what they hold. Plain parentheses are too common in text to count around bare words.
func (l *literal) group(depth int) (value any, ok bool) {
	opening := literalForms().opening.FindString(l.rest)
	if opening == "" || depth > deepestLiteral {
		return nil, false
	}
	closing := map[byte]string{'[': "]", '{': "}", '(': ")"}[opening[len(opening)-1]]
	l.rest = l.rest[len(opening):]
	items, named := []any{}, 0
	for !l.take(closing) {
		item, ok := l.item(depth, l.bare && closing != ")")
		if _, isName := item.(string); ok && isName && closing == "}" && l.take(":") {
			items, named = append(items, item), named+1
			item, ok = l.item(depth, l.bare)
		}
		if !ok {
			return nil, false
		}
		items = append(items, item)
		l.take(",")
	}
	if named > 0 {
		return members(items), len(items) == 2*named
	}
	return items, true
}

func (l *literal) item(depth int, bare bool) (value any, ok bool) {
	forms := literalForms()
	l.rest = strings.TrimSpace(l.rest)
	if quoted := forms.quoted.FindStringSubmatch(l.rest); quoted != nil {
		l.rest = l.rest[len(quoted[0]):]
		return unescaped(quoted[1]), true
	}
	if l.rest != "" && strings.ContainsAny(l.rest[:1], "[{") || !bare && forms.opening.MatchString(l.rest) {
		return l.group(depth + 1)
	}
	word := forms.word.FindString(l.rest)
	if end := strings.IndexAny(l.rest, ",]}"); bare && end > 0 {
		word = strings.TrimSpace(l.rest[:end])
	}
	if l.rest = l.rest[len(word):]; word == "" {
		return nil, false
	}
	if known := forms.word.FindStringSubmatch(word); known != nil && known[1] == word {
		return nil, true
	}
	return word, true
}

// unescaped returns the text between two quotes. A backslash that begins no escape stands for itself.
func unescaped(quoted string) string {
	var text []byte
	for rest := quoted[1 : len(quoted)-1]; rest != ""; {
		r, _, tail, err := strconv.UnquoteChar(rest, quoted[0])
		if err != nil {
			r, tail = rune(rest[0]), rest[1:]
		}
		text, rest = utf8.AppendRune(text, r), tail
	}
	return string(text)
}

// typedSeparators are those of listSeparators, each with the forms that other keyboards give it.
var typedSeparators = []string{"|｜", ";；؛", ",，、،"}

// SplitTyped is SplitList for a cell that a person may have typed. A line break always ends a tag.
func SplitTyped(cell string) (tags []string) {
	if strings.HasPrefix(cell, "(") && len(SplitList(cell)) > 0 && !strings.HasPrefix(SplitList(cell)[0], "(") { // GDAL's
		return SplitList(cell)
	}
	separators := "\r\n"
	for _, forms := range typedSeparators {
		if strings.ContainsAny(cell, forms) {
			separators += forms
			break
		}
	}
	for tag := range strings.FieldsFuncSeq(cell, func(r rune) bool { return strings.ContainsRune(separators, r) }) {
		if tag = strings.TrimSpace(tag); tag != "" {
			tags = append(tags, tag)
		}
	}
	return tags
}
