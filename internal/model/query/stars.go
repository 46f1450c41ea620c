package query

import (
	"fmt"
	"unicode"
	"unicode/utf8"

	"tidewater/internal/model/words"
)

// star is what a * means within a phrase.
type star uint8

const (
	strayStar  star = iota // a wildcard that searches lack, as in *ion, w*ck or Sentinel-*
	prefixStar             // the word before it may go on
	plainStar              // punctuation, as in "5*3" or "a * b"
)

// starOf reads a star by the text on either side of it.
func starOf(before, after string) star {
	last, _ := utf8.DecodeLastRuneInString(before)
	next, _ := utf8.DecodeRuneInString(after)
	switch ends := endsInWord(before); {
	case ends && words.EndsUnspaced(before): // where words have no ends, a phrase already finds longer ones
		return plainStar
	case unicode.IsDigit(last) && unicode.IsDigit(next):
		return plainStar
	case inWord(next):
		return strayStar
	case ends:
		return prefixStar
	case before == "" || unicode.IsSpace(last):
		return plainStar
	}
	return strayStar
}

func inWord(r rune) bool { return unicode.In(r, unicode.L, unicode.N, unicode.M) }

// endsInWord reports whether text has a word, and nothing after the last one.
func endsInWord(text string) bool {
	last, _ := utf8.DecodeLastRuneInString(text)
	return inWord(last) && len(words.Split(text)) > 0
}

func misplacedStar(text string) error {
	return fmt.Errorf("in %.40q, * may only follow the start of a word, as in eros*", text)
}
