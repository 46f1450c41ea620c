package words

import (
	"html"
	"strings"
)

// longestEntity is the length of &CounterClockwiseContourIntegral;.
const longestEntity = 33

// cutEntity returns what the character reference at the start of text stands for, and its length, or 0 if there is none.
// As in CommonMark, one ends in a semicolon, so the &copy of an address's ?a=1&copy=2 is none.
func cutEntity(text string) (meant string, n int) {
	for n = 1; n < min(len(text), longestEntity) && (isAlphanumeric(text[n]) || n == 1 && text[n] == '#'); {
		n++
	}
	if n == len(text) || text[n] != ';' {
		return "", 0
	}
	if meant = html.UnescapeString(text[:n+1]); len(meant) > 1 && strings.HasSuffix(meant, ";") { // no name, or only the start of it
		return "", 0
	}
	return meant, n + 1
}

func startsWithEntity(text string) bool {
	_, n := cutEntity(text)
	return n > 0
}

// HasReference reports whether text has a reference to a character, such as &amp;.
func HasReference(text string) bool { return unescaped(text) != text }

// unescaped returns text with characters in place of the references to them.
func unescaped(text string) string {
	var b strings.Builder
	done := 0
	for at := 0; ; at++ {
		i := strings.IndexByte(text[at:], '&')
		if i < 0 {
			break
		}
		at += i
		if meant, n := cutEntity(text[at:]); n > 0 {
			b.WriteString(text[done:at])
			b.WriteString(meant)
			done = at + n
		}
	}
	if done == 0 {
		return text
	}
	return b.String() + text[done:]
}
