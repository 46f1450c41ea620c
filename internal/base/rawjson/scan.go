package rawjson

import (
	"encoding/binary"
	"math/bits"

	"tidewater/internal/base/cpu"
	"tidewater/internal/base/wire"
)

// A Scanner validates a JSON text (RFC 8259), and in the same pass notes the Nodes of its outer levels. A library takes
// a pass to validate and another for each level, which was half of reading a record. The zero Scanner is ready.
type Scanner struct {
	// Spaced says that there is white space between tokens, and ASCII that the text has no other character, and no \u escape.
	Spaced, ASCII bool
	// Odd says that there is an escaped surrogate, an exponent, or a number that may not fit a float64.
	Odd bool
	// Depth is how deep objects and lists nest.
	Depth int

	text     string
	deepest  int
	specials []uint64 // a bit for each byte that a string must escape, and for the end
	nodes    []Node   // each comes before those within it
}

// MaxDigits is the most that a number with no exponent may have, to be sure to fit a float64.
const MaxDigits = 308

// invalid is what a step of the scanner returns in place of the offset after what it read.
const invalid = -1

// Scan reports whether a text of under 2 GiB is valid JSON that nests at most so deep. It does not check UTF-8.
// The text must not change while its nodes are in use, which is until the next call.
func (s *Scanner) Scan(text string, deepest int) bool {
	s.Spaced, s.Odd, s.Depth, s.text, s.deepest, s.nodes = false, false, 0, text, deepest, s.nodes[:0]
	s.findSpecials(wire.Borrowed(text))
	end, _ := s.noted(s.skipSpace(0), 0)
	return end != invalid && s.skipSpace(end) == len(text)
}

func (s *Scanner) findSpecials(text []byte) {
	const block = 64
	specials, anyHigh := s.specials[:0], uint64(0)
	for ; len(text) >= block; text = text[block:] {
		found, high := cpu.Specials((*[block]byte)(text))
		specials, anyHigh = append(specials, found), anyHigh|high
	}
	var last [block]byte // which ends with a control character
	copy(last[:], text)
	found, high := cpu.Specials(&last)
	s.specials, s.ASCII = append(specials, found), anyHigh|high == 0
}

// nextSpecial returns the offset, from i on, of the first quote, backslash or control character, or else the length.
func (s *Scanner) nextSpecial(i int) int {
	for ; ; i = i&^63 + 64 {
		if found := s.specials[i>>6] >> (i & 63); found != 0 {
			return i + bits.TrailingZeros64(found)
		}
	}
}

// at returns 0 beyond the end.
func (s *Scanner) at(i int) byte {
	if uint(i) < uint(len(s.text)) {
		return s.text[i]
	}
	return 0
}

func (s *Scanner) skipSpace(i int) int {
	for ; uint(i) < uint(len(s.text)) && s.text[i] <= ' ' && isSpace[s.text[i]]; i++ {
		s.Spaced = true
	}
	return i
}

var isSpace = [256]bool{' ': true, '\t': true, '\r': true, '\n': true}

// noted is value for one that gets a node. That is written in place, field by field: a copy would wait for its parts.
func (s *Scanner) noted(i, depth int) (end int, _ *Node) {
	own := len(s.nodes)
	s.nodes = append(s.nodes, Node{})
	var escapes bool
	if s.at(i) == '"' {
		end, escapes = s.quoted(i)
	} else {
		end = s.value(i, depth)
	}
	n := &s.nodes[own]
	n.start, n.end, n.own, n.next, n.escapes = int32(i), int32(end), int32(own), int32(len(s.nodes)), escapes
	return end, n
}

// value reads a value that lies within depth objects and lists.
func (s *Scanner) value(i, depth int) int {
	switch c := s.at(i); c {
	case '"':
		end, _ := s.quoted(i)
		return end
	case '{', '[':
		if s.Depth = max(s.Depth, depth+1); depth == s.deepest {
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

func (s *Scanner) literal(i int, word string) int {
	if end := i + len(word); end <= len(s.text) && s.text[i:end] == word {
		return end
	}
	return invalid
}

func (s *Scanner) object(i, depth int) int {
	if i = s.skipSpace(i + 1); s.at(i) == '}' {
		return i + 1
	}
	for ; s.at(i) == '"'; i = s.skipSpace(i + 1) {
		keyEnd, escapes := s.quoted(i)
		colon := s.skipSpace(keyEnd)
		if s.at(colon) != ':' {
			break
		}
		if start := s.skipSpace(colon + 1); depth <= notedLevels {
			end, n := s.noted(start, depth)
			i, n.keyStart, n.keyEnd, n.keyEscapes = end, int32(i), int32(keyEnd), escapes
		} else {
			i = s.value(start, depth)
		}
		if i = s.skipSpace(i); s.at(i) == '}' {
			return i + 1
		} else if s.at(i) != ',' {
			break
		}
	}
	return invalid
}

func (s *Scanner) list(i, depth int) int {
	if i = s.skipSpace(i + 1); s.at(i) == ']' {
		return i + 1
	}
	for own := len(s.nodes) - 1; ; i = s.skipSpace(i + 1) {
		switch c := s.at(i); {
		case depth > notedLevels:
			i = s.value(i, depth)
		case c == '"' || c == '{' || c == '[' && depth < notedLevels:
			i, _ = s.noted(i, depth)
		default:
			s.nodes[own].partial = true
			i = s.value(i, depth)
		}
		if i = s.skipSpace(i); s.at(i) == ']' {
			return i + 1
		} else if s.at(i) != ',' {
			return invalid
		}
	}
}

func (s *Scanner) quoted(i int) (end int, escapes bool) {
	for i = s.nextSpecial(i + 1); s.at(i) == '\\'; i = s.nextSpecial(i) {
		switch escapes = true; s.at(i + 1) {
		case '"', '\\', '/', 'b', 'f', 'n', 'r', 't':
			i += 2
		case 'u':
			for digit := i + 2; digit < i+escapeSize; digit++ {
				if c := s.at(digit); c-'0' >= 10 && (c|0x20)-'a' >= 6 {
					return invalid, true
				}
			}
			s.Odd = s.Odd || s.text[i+2]|0x20 == 'd' && s.text[i+3] >= '8'
			i, s.ASCII = i+escapeSize, false
		default:
			return invalid, true
		}
	}
	if s.at(i) != '"' {
		return invalid, escapes
	}
	return i + 1, escapes
}

// SkipPlain returns the offset, from i on, of the first quote, backslash or control character, or else the length.
func SkipPlain(text []byte, i int) int {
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

func (s *Scanner) number(start int) int {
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
		i, s.Odd = s.digits(i), true
	}
	if i-start > MaxDigits {
		s.Odd = true
	}
	return i
}

// digits reads one or more.
func (s *Scanner) digits(start int) int {
	i, text := start, s.text
	for uint(i) < uint(len(text)) && text[i]-'0' < 10 {
		i++
	}
	if i == start {
		return invalid
	}
	return i
}
