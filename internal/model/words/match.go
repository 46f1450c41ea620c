package words

import (
	"slices"
	"strings"
)

// The text that these take is from Append, with '\n' between fields.

// HasPrefix reports whether some word of text starts with prefix.
func HasPrefix(text, prefix string) bool { return find(text, prefix, 0) >= 0 }

// HasPhrase reports whether text has one or more words in a row within one field. A word
// follows every word of the position before its own, and a part also follows the part before it.
func HasPhrase(text string, phrase []string) bool {
	if len(phrase) == 1 {
		return findWord(text, phrase[0], 0) >= 0
	}
	return HasSequence(text, len(phrase), func(i int) []string { return phrase[i : i+1] })
}

// HasSequence is HasPhrase for a phrase of n words, of which number i may be any of choice(i).
func HasSequence(text string, n int, choice func(i int) []string) bool {
	var room [2][16]int
	ends, next := room[0][:0], room[1][:0] // where the phrase so far ends
	for _, word := range choice(0) {
		for at := findWord(text, word, 0); at >= 0; at = findWord(text, word, at+1) {
			ends = append(ends, at)
		}
	}
	for i := 1; i < n && len(ends) > 0; i++ {
		for _, word := range choice(i) {
			for _, at := range ends {
				next = appendFollowers(next, text, at, word)
			}
		}
		slices.Sort(next)
		ends, next = slices.Compact(next), ends[:0]
	}
	return len(ends) > 0
}

// findWord is find for a whole word.
func findWord(text, word string, from int) int {
	at := find(text, word, from)
	for at >= 0 && !isWordAt(text, at, word) {
		at = find(text, word, at+1)
	}
	return at
}

func isWordAt(text string, at int, word string) bool {
	rest, ok := strings.CutPrefix(text[at:], word)
	return ok && (rest == "" || rest[0] <= ' ')
}

// find returns the offset of the first word at or after from that starts with prefix, or -1.
func find(text, prefix string, from int) int {
	for ; ; from++ {
		i := strings.Index(text[from:], prefix)
		if i < 0 {
			return -1
		}
		if from += i; from == 0 || text[from-1] <= ' ' {
			return from
		}
	}
}

// appendFollowers appends the offsets at which word follows the word that starts at an offset.
func appendFollowers(dst []int, text string, at int, word string) []int {
	if at = wordEnd(text, at); at < len(text) && text[at] == Then && isWordAt(text, at+1, word) {
		dst = append(dst, at+1)
	}
	for at < len(text) && Shares(text[at]) {
		at = wordEnd(text, at+1)
	}
	for more := at < len(text) && text[at] == ' '; more; more = at < len(text) && Shares(text[at]) {
		if isWordAt(text, at+1, word) {
			dst = append(dst, at+1)
		}
		at = wordEnd(text, at+1)
	}
	return dst
}

// Shares reports whether the words on either side of a separator have one position.
func Shares(separator byte) bool { return separator == Also || separator == Then }

func wordEnd(text string, at int) int {
	for at < len(text) && text[at] > ' ' {
		at++
	}
	return at
}
