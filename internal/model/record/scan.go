package record

import (
	"encoding/binary"
	"math/bits"

	"tidewater/internal/base/rawjson"
	"tidewater/internal/base/wire"
)

// A scanner validates a JSON text (RFC 8259), and in the same pass finds the members of its outer two
// levels. A library takes a pass to validate and another for each level, which was half of reading a record.
type scanner struct {
	text  []byte
	outer []member // of the root, if it is an object
	inner []member // of the objects among those
	// spaced says that there is white space between tokens, and escapes that some string has a backslash.
	spaced, escapes bool
	// odd says that there is a \u escape, an exponent, a very long number or deep nesting. See tokenFlaws.
	odd bool
}

// A member is where a key and its value lie in the text, quotes included.
type member struct {
	key, value token
	from, to   int // of an outer member: its own members are inner[from:to]
}

type token struct{ start, end int32 }

// invalid is what a step of the scanner returns in place of the offset after what it read.
const invalid = -1

// scan reports whether text, of at most MaxWritten, is valid JSON within MaxNesting. It does not check UTF-8.
func (s *scanner) scan(text []byte) bool {
	*s = scanner{text: text, outer: s.outer[:0], inner: s.inner[:0]}
	end := s.value(s.skipSpace(0), 0)
	return end != invalid && s.skipSpace(end) == len(text)
}

// at returns 0 beyond the end.
func (s *scanner) at(i int) byte {
	if uint(i) < uint(len(s.text)) {
		return s.text[i]
	}
	return 0
}

func (s *scanner) skipSpace(i int) int {
	for ; isSpace[s.at(i)]; i++ {
		s.spaced = true
	}
	return i
}

var isSpace = [256]bool{' ': true, '\t': true, '\r': true, '\n': true}

// value reads a value that lies within depth objects and lists.
func (s *scanner) value(i, depth int) int {
	switch c := s.at(i); c {
	case '"':
		return s.quoted(i)
	case '{', '[':
		if s.odd = s.odd || depth >= readableNesting; depth == MaxNesting {
			return invalid
		}
		if c == '{' {
			return s.object(i, depth+1)
		}
		return s.list(i, depth+1)
	case 't':
		return s.literal(i, "true")
	case 'f':
		return s.literal(i, "false")
	case 'n':
		return s.literal(i, "null")
	}
	return s.number(i)
}

func (s *scanner) literal(i int, word string) int {
	if end := i + len(word); end <= len(s.text) && string(s.text[i:end]) == word {
		return end
	}
	return invalid
}

func (s *scanner) object(i, depth int) int {
	if i = s.skipSpace(i + 1); s.at(i) == '}' {
		return i + 1
	}
	for ; s.at(i) == '"'; i = s.skipSpace(i + 1) {
		keyEnd := s.quoted(i)
		colon := s.skipSpace(keyEnd)
		if s.at(colon) != ':' {
			break
		}
		start, from := s.skipSpace(colon+1), len(s.inner)
		end := s.value(start, depth)
		switch m := (member{token{int32(i), int32(keyEnd)}, token{int32(start), int32(end)}, from, len(s.inner)}); depth {
		case 1:
			s.outer = append(s.outer, m)
		case 2:
			s.inner = append(s.inner, m)
		}
		if i = s.skipSpace(end); s.at(i) == '}' {
			return i + 1
		} else if s.at(i) != ',' {
			break
		}
	}
	return invalid
}

func (s *scanner) list(i, depth int) int {
	if i = s.skipSpace(i + 1); s.at(i) == ']' {
		return i + 1
	}
	for ; ; i = s.skipSpace(i + 1) {
		if i = s.skipSpace(s.value(i, depth)); s.at(i) == ']' {
			return i + 1
		} else if s.at(i) != ',' {
			return invalid
		}
	}
}

func (s *scanner) quoted(i int) int {
	for i = skipPlain(s.text, i+1); s.at(i) == '\\'; i = skipPlain(s.text, i) {
		switch s.escapes = true; s.at(i + 1) {
		case '"', '\\', '/', 'b', 'f', 'n', 'r', 't':
			i += 2
		case 'u':
			for digit := i + 2; digit < i+escapeSize; digit++ {
				if c := s.at(digit); c-'0' >= 10 && (c|0x20)-'a' >= 6 {
					return invalid
				}
			}
			i, s.odd = i+escapeSize, true
		default:
			return invalid
		}
	}
	if s.at(i) != '"' {
		return invalid
	}
	return i + 1
}

// skipPlain returns the offset, from i on, of the first quote, backslash or control character, or else the length.
func skipPlain(text []byte, i int) int {
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	for ; i+8 <= len(text); i += 8 {
		// A subtraction sets the top bit of the first byte that is less than what is taken from it.
		v := binary.LittleEndian.Uint64(text[i:])
		if found := ((v ^ '"'*ones - ones) | (v ^ '\\'*ones - ones) | (v - ' '*ones)) &^ v & tops; found != 0 {
			return i + bits.TrailingZeros64(found)/8
		}
	}
	for i < len(text) && text[i] >= ' ' && text[i] != '"' && text[i] != '\\' {
		i++
	}
	return i
}

func (s *scanner) number(start int) int {
	i := start
	if s.at(i) == '-' {
		i++
	}
	if s.at(i) == '0' {
		i++
	} else {
		i = s.digits(i)
	}
	if s.at(i) == '.' {
		i = s.digits(i + 1)
	}
	if s.at(i)|0x20 == 'e' {
		if i++; s.at(i) == '+' || s.at(i) == '-' {
			i++
		}
		i, s.odd = s.digits(i), true
	}
	s.odd = s.odd || i-start > maxDigits
	return i
}

// digits reads one or more.
func (s *scanner) digits(start int) int {
	i := start
	for s.at(i)-'0' < 10 {
		i++
	}
	if i == start {
		return invalid
	}
	return i
}

// in returns a token of a valid text.
func (s *scanner) in(t token) rawjson.Value { return rawjson.Value(wire.Lent(s.text[t.start:t.end])) }

func (s *scanner) nameOf(m member) string {
	if s.escapes {
		return s.in(m.key).Text()
	}
	return wire.Lent(s.text[m.key.start+1 : m.key.end-1])
}
