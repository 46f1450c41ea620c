// Package rawjson validates JSON, and walks what is known to be valid. It reads only what it is asked for, and copies nothing: a library
// also decodes each value that it passes. On other text the results mean nothing, but every walk ends.
package rawjson

import (
	"iter"
	"slices"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"tidewater/internal/base/wire"
)

// Value is the text of one value, with no space around it. The empty Value stands for one that is absent.
type Value string

// IsNull also holds for a value that is absent.
func (v Value) IsNull() bool { return v == "" || v[0] == 'n' }

// IsString reports whether v is one.
func (v Value) IsString() bool { return len(v) >= 2 && v[0] == '"' }

// IsNumber reports whether v is one.
func (v Value) IsNumber() bool { return v != "" && (v[0] == '-' || v[0]-'0' < 10) }

// IsObject reports whether v is one.
func (v Value) IsObject() bool { return v != "" && v[0] == '{' }

// IsList reports whether v is one.
func (v Value) IsList() bool { return v != "" && v[0] == '[' }

// Text returns what a string says, or "" for any other value. Half of a surrogate pair reads as U+FFFD.
func (v Value) Text() string { return v.TextIn(new([]byte)) }

// TextIn is Text, but a string with escapes is decoded into a buffer, and is valid until that is used again.
func (v Value) TextIn(buffer *[]byte) string {
	if !v.IsString() {
		return ""
	}
	text := string(v[1 : len(v)-1])
	if strings.IndexByte(text, '\\') < 0 {
		return text
	}
	*buffer = appendUnescaped(slices.Grow((*buffer)[:0], len(text)), text)
	return wire.Lent(*buffer)
}

const escapeSize = len(`\u0000`)

var escaped = [256]byte{'"': '"', '\\': '\\', '/': '/', 'b': '\b', 'f': '\f', 'n': '\n', 'r': '\r', 't': '\t'}

// EscapedUnit reads the \u escape that a text starts with.
func EscapedUnit(text string) (r rune) {
	for _, digit := range []byte(text[2:escapeSize]) {
		r = r<<4 | rune((digit+digit>>6*9)&0xf) // the letters have bit 6
	}
	return r
}

func appendUnescaped(dst []byte, text string) []byte {
	const size = escapeSize
	for {
		at := strings.IndexByte(text, '\\')
		if at < 0 || at == len(text)-1 {
			return append(dst, text...)
		}
		if dst, text = append(dst, text[:at]...), text[at:]; text[1] != 'u' || len(text) < size {
			dst, text = append(dst, escaped[text[1]]), text[2:]
			continue
		}
		r := EscapedUnit(text)
		if text = text[size:]; utf16.IsSurrogate(r) && len(text) >= size && text[:2] == `\u` {
			if pair := utf16.DecodeRune(r, EscapedUnit(text)); pair != utf8.RuneError {
				r, text = pair, text[size:]
			}
		}
		dst = utf8.AppendRune(dst, r)
	}
}

// Members yields the keys and values of an object, or the entries of a list with no keys. Any other value has none.
// The text of v may run on past its end.
func (v Value) Members() iter.Seq2[Value, Value] {
	return func(yield func(key, value Value) bool) {
		for w := (walk{text: string(v)}); w.next(); {
			if !yield(w.key, w.value()) {
				return
			}
		}
	}
}

// Get returns the first member of an object that has a name.
func (v Value) Get(name string) Value {
	w := walk{text: string(v.From(name))}
	return w.value()
}

// From is Get without the search for the member's end: the result runs on to the end of v. Only its Members may be read.
func (v Value) From(name string) Value {
	for w := (walk{text: string(v)}); w.next(); w.value() {
		if w.key.IsString() && w.key.Text() == name {
			return v[w.at:]
		}
	}
	return ""
}

// walk is a place within the object or list that its text starts with.
type walk struct {
	text string
	at   int
	key  Value
}

// next moves to the start of the next value, and reads its key if it has one.
func (w *walk) next() bool {
	if w.at == 0 && !Value(w.text).IsObject() && !Value(w.text).IsList() {
		return false
	}
	if w.skipSpace(); w.at > 0 && w.peek() != ',' {
		return false
	}
	w.at++
	if w.skipSpace(); w.peek()|0x20 == '}' { // or ']'
		return false
	}
	if w.text[0] == '{' {
		w.key = w.value()
		w.skipSpace()
		w.at++
		w.skipSpace()
	}
	return w.at < len(w.text)
}

func (w *walk) peek() byte {
	if w.at < len(w.text) {
		return w.text[w.at]
	}
	return '}'
}

func (w *walk) skipSpace() {
	for w.peek() <= ' ' {
		w.at++
	}
}

// nesting is 1 for the bytes that open an object or a list, and -1 for those that close one.
var nesting = [256]int8{'{': 1, '[': 1, '}': -1, ']': -1}

// value reads the one that starts here.
func (w *walk) value() Value {
	text, start := w.text, min(w.at, len(w.text))
	i := start
	switch first := w.peek(); {
	case first == '"':
		i = stringEnd(text, i)
	case nesting[first] > 0:
		for depth := 0; i < len(text) && (depth > 0 || i == start); {
			if c := text[i]; c == '"' {
				i = stringEnd(text, i)
			} else {
				depth, i = depth+int(nesting[c]), i+1
			}
		}
	default:
		for i < len(text) && text[i] > ' ' && text[i] != ',' && nesting[text[i]] == 0 {
			i++
		}
	}
	w.at = i
	return Value(text[start:i])
}

// stringEnd returns the offset after the string that starts at an offset.
func stringEnd(text string, i int) int {
	for i++; ; {
		n := strings.IndexByte(text[i:], '"')
		if n < 0 {
			return len(text)
		}
		quote := i + n
		before := quote
		for before > i && text[before-1] == '\\' {
			before--
		}
		if i = quote + 1; (quote-before)%2 == 0 {
			return i
		}
	}
}
