package property

import (
	"strings"
	"unicode/utf8"

	"tidewater/internal/base/work"
)

// MaxPattern is the most bytes of a Pattern.
const MaxPattern = 512

// anyCharacter stands for _ in a piece. No valid UTF-8 has this byte.
const anyCharacter = 0xff

// Pattern is the right side of a LIKE. In it % stands for any run of characters, _ for any
// one, and \ makes the next of those three stand for itself.
type Pattern struct {
	source string
	pieces []string // between the % signs
}

// NewPattern reads a pattern, which must be valid UTF-8.
func NewPattern(source string) *Pattern {
	p := &Pattern{source: source}
	var piece []byte
	for i := 0; i < len(source); i++ {
		switch c := source[i]; {
		case c == '\\' && i+1 < len(source) && strings.IndexByte(`%_\`, source[i+1]) >= 0:
			i++
			piece = append(piece, source[i])
		case c == '%':
			p.pieces, piece = append(p.pieces, string(piece)), piece[:0]
		case c == '_':
			piece = append(piece, anyCharacter)
		default:
			piece = append(piece, c)
		}
	}
	p.pieces = append(p.pieces, string(piece))
	return p
}

// String returns what NewPattern was given.
func (p *Pattern) String() string { return p.source }

// Edges returns a range that holds all text that matches, and whether it holds nothing else.
func (p *Pattern) Edges() (edges []Value, exact bool) {
	prefix := literalStart(p.pieces[0])
	whole, v := prefix == p.pieces[0], OfText(prefix)
	if whole && len(p.pieces) == 1 {
		return []Value{v, v.Next()}, true
	}
	return []Value{v, v + "\xff"}, whole && len(p.pieces) == 2 && p.pieces[1] == ""
}

func literalStart(piece string) string {
	if i := strings.IndexByte(piece, anyCharacter); i >= 0 {
		return piece[:i]
	}
	return piece
}

// Match reports whether all of s matches. Once m says stop, it reports false.
func (p *Pattern) Match(s string, m work.Meter) bool {
	s, ok := cutPiece(s, p.pieces[0])
	if !ok || len(p.pieces) == 1 {
		return ok && s == ""
	}
	last := len(p.pieces) - 1
	for _, piece := range p.pieces[1:last] {
		if s, ok = cutThrough(s, piece, m); !ok {
			return false
		}
	}
	start := len(s)
	for range utf8.RuneCountInString(p.pieces[last]) {
		_, size := utf8.DecodeLastRuneInString(s[:start])
		start -= size
	}
	s, ok = cutPiece(s[start:], p.pieces[last])
	return ok && s == ""
}

// cutPiece returns what follows the piece that s starts with.
func cutPiece(s, piece string) (rest string, ok bool) {
	for i := range len(piece) {
		size := 1
		switch {
		case s == "":
			return "", false
		case piece[i] == anyCharacter:
			_, size = utf8.DecodeRuneInString(s)
		case piece[i] != s[0]:
			return "", false
		}
		s = s[size:]
	}
	return s, true
}

// cutThrough returns what follows the first place where s has the piece.
func cutThrough(s, piece string, m work.Meter) (rest string, ok bool) {
	for start := literalStart(piece); ; {
		i := strings.Index(s, start)
		if i < 0 || m.Stops(1+len(piece)/4) {
			return "", false
		}
		if rest, ok = cutPiece(s[i:], piece); ok || s == "" {
			return rest, ok
		}
		_, size := utf8.DecodeRuneInString(s[i:])
		s = s[i+size:]
	}
}
