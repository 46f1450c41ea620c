package words

import (
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Most characters play one role wherever they stand, and text that has no others needs none of Unicode's rules. A
// character's role is found by trying those rules on it, so they stay the only definition of a word.
type role uint8

const (
	dependent role = iota // on its neighbours, as an apostrophe is
	dropped               // as an accent is
	parting               // as a space is
	joining               // as a letter or a digit is
	alone                 // a word by itself, as a Chinese character is
	marking               // part of the word before it, as an Indic vowel sign is
	stacking              // likewise, but two in a row may need to be put in order, as a Thai vowel and tone do
)

// character is how one is folded, its role, and its second reading if it has one.
type character struct {
	folded, other string
	role          role
	respelled     bool // in some place
}

// seen remembers the characters in common use.
var seen [1 << 16]atomic.Pointer[character]

func characterFor(r rune) *character {
	if int(r) >= len(seen) {
		return &character{folded: foldRune(r), respelled: isBoxed(r)}
	}
	c := seen[r].Load()
	if c == nil {
		c = &character{folded: foldRune(r), other: otherLetter(r)}
		c.role, c.respelled = roleOf(c.folded), c.other != "" || r == halfSpace || isBoxed(r)
		seen[r].Store(c)
	}
	return c
}

// roleOf takes a folded character.
func roleOf(f string) role {
	gives := func(text, want string) bool { return string(appendSegments(nil, 0, []byte(text))) == want }
	switch last, _ := utf8.DecodeLastRuneInString(f); {
	case f == "":
		return dropped
	case f == " ":
		return parting
	case strings.ContainsAny(f, " '_") || norm.NFC.QuickSpanString(f) < len(f): // it may compose with the one before
		return dependent
	case !strings.ContainsFunc(f, func(r rune) bool { return !unicode.IsMark(r) }):
		switch {
		case utf8.RuneCountInString(f) > 1 || !gives("a"+f+"a 漢"+f+"a", "a"+f+"a 漢"+f+" a"):
		case norm.NFC.PropertiesString(f).BoundaryBefore():
			return marking
		default:
			return stacking
		}
	case !norm.NFC.PropertiesString(f).BoundaryBefore():
	case norm.NFC.PropertiesString(string(last)).CCC() != 0: // it ends in a mark, before which a later one may belong
	case gives(f+f+"a"+f+"1"+f+"漢"+f, f+f+"a"+f+"1"+f+" 漢 "+f):
		return joining
	case gives(f+f+"a"+f+"1"+f+"漢"+f, f+" "+f+" a "+f+" 1 "+f+" 漢 "+f):
		return alone
	}
	return dependent
}

// appendByRoles is appendUnicode, unless the text has a character that is dependent, or a mark in an odd place.
// What dst has is then unchanged.
func appendByRoles(dst []byte, start int, text string) (_ []byte, ok bool) {
	word, last := parting, parting // the roles of the first character of the word in hand, and of its last
	for _, r := range text {
		c := characterFor(r)
		switch isMark := c.role >= marking; {
		case c.role == dropped:
			continue
		case c.role == parting:
			word = parting
		case c.role == dependent || isMark && word == parting || c.role == stacking && last == stacking:
			return nil, false
		case isMark || c.role == joining && word == joining:
			dst = append(dst, c.folded...)
		default:
			dst, word = append(endWord(dst, start), c.folded...), c.role
		}
		last = c.role
	}
	return dst, true
}
