package words

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Located is one position of a text: the bytes that it takes there, and all the words by which a search finds it.
type Located struct {
	From, To int
	Words    []string
}

// mostAtoms bounds the work on one position, whose words are read anew for each atom. No real word has as many.
const mostAtoms = 16

// Locate returns the positions of a record's text, in order. It has no rules of its own: a position grows for as long as
// the tokenizer reads it as one.
func Locate(text string) (found []Located) {
	var read []string // of the last position, while it may still grow
	atoms := 0
	for at := 0; at < len(text); {
		n, parts := atomLen(text[at:])
		from := at
		if at += n; parts {
			read = nil
			continue
		}
		if read != nil && atoms < mostAtoms {
			last := &found[len(found)-1]
			if longer := Split(text[last.From:at]); len(longer) <= len(read) {
				if r, _ := utf8.DecodeRuneInString(text[from:]); unicode.IsMark(r) || !slices.Equal(longer, read) {
					last.To = at
				}
				atoms++
				continue
			}
		}
		if read, atoms = Split(text[from:at]), 1; len(read) == 0 {
			read = nil
		} else {
			found = append(found, Located{From: from, To: at})
		}
	}
	for i := range found {
		found[i].Words = strings.FieldsFunc(string(Append(nil, text[found[i].From:found[i].To])), func(r rune) bool { return r <= ' ' })
	}
	return found
}

// atomLen returns the length of the start of text within which no position begins, and whether that surely ends one.
func atomLen(text string) (n int, parts bool) {
	if text[0] == '&' {
		if meant, n := cutEntity(text); n > 0 {
			_, parts = atomLen(meant)
			return n, parts
		}
	}
	first, n := utf8.DecodeRuneInString(text)
	if role := characterFor(first).role; role != joining {
		return n, role == parting && !isBoxed(first)
	}
	if end := strings.IndexFunc(text, func(r rune) bool { return characterFor(r).role != joining }); end >= 0 {
		return end, false
	}
	return len(text), false
}
