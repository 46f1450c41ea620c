package words

import (
	"slices"
	"strings"

	"tidewater/internal/base/work"
)

// The text that these take is from Append, with '\n' between fields. Each word of a query costs at most a few passes
// over it, of which the meter is told.

// bytesPerUnit is how many bytes of text are searched in one unit of a work.Meter.
const bytesPerUnit = 16

// HasPrefix reports whether some word of text starts with prefix.
func HasPrefix(text, prefix string, m work.Meter) bool { return find(text, prefix, 0, m) >= 0 }

// HasPhrase reports whether text has one or more words in a row within one field. A word
// follows every word of the position before its own, and a part also follows the part before it.
func HasPhrase(text string, phrase []string, m work.Meter) bool {
	if len(phrase) == 1 {
		return findWord(text, phrase[0], false, 0, m) >= 0
	}
	return HasSequence(text, len(phrase), func(i int) Choice { return Choice{Words: phrase[i : i+1]} }, m)
}

// Choice is what may stand at one place of a phrase: any of Words, or if Prefix is set, any word that starts with one.
type Choice struct {
	Words  []string
	Prefix bool
}

// HasSequence is HasPhrase for a phrase of n places, of which number i takes choice(i).
func HasSequence(text string, n int, choice func(i int) Choice, m work.Meter) bool {
	var room [2][16]int
	ends, next := room[0][:0], room[1][:0] // where the phrase so far ends
	first := choice(0)
	for _, word := range first.Words {
		for at := findWord(text, word, first.Prefix, 0, m); at >= 0; at = findWord(text, word, first.Prefix, at+1, m) {
			ends = append(ends, at)
		}
	}
	for i := 1; i < n && len(ends) > 0 && !m.Stops(len(ends)); i++ {
		slices.Sort(ends)
		ends = slices.Compact(ends)
		c := choice(i)
		for _, word := range c.Words {
			next = appendFollowers(next, text, ends, word, c.Prefix, m)
		}
		ends, next = next, ends[:0]
	}
	return len(ends) > 0
}

// findWord is find for a whole word, unless prefix is set.
func findWord(text, word string, prefix bool, from int, m work.Meter) int {
	at := find(text, word, from, m)
	for at >= 0 && !isWordAt(text, at, word, prefix) {
		at = find(text, word, at+1, m)
	}
	return at
}

func isWordAt(text string, at int, word string, prefix bool) bool {
	rest, ok := strings.CutPrefix(text[at:], word)
	return ok && (prefix || rest == "" || rest[0] <= ' ')
}

// find returns the offset of the first word at or after from that starts with prefix, or -1.
func find(text, prefix string, from int, m work.Meter) int {
	for {
		i := strings.Index(text[from:], prefix)
		if i < 0 {
			m.Stops(1 + (len(text)-from)/bytesPerUnit)
			return -1
		}
		if m.Stops(1 + (i+len(prefix))/bytesPerUnit) {
			return -1
		}
		if from += i; from == 0 || text[from-1] <= ' ' {
			return from
		}
		if from++; from >= len(text) {
			return -1
		}
	}
}

// appendFollowers appends the offsets at which word follows any of the words that start at some ascending offsets.
func appendFollowers(dst []int, text string, starts []int, word string, prefix bool, m work.Meter) []int {
	passed := -1 // the end of the last position whose successor has been searched
	for _, start := range starts {
		at := wordEnd(text, start)
		if at < len(text) && text[at] == Then && isWordAt(text, at+1, word, prefix) {
			dst = append(dst, at+1)
		}
		if at > passed { // the words of one position all have the same successor
			for at < len(text) && Shares(text[at]) {
				at = wordEnd(text, at+1)
			}
			passed = at
			for more := at < len(text) && text[at] == ' '; more; more = at < len(text) && Shares(text[at]) {
				if isWordAt(text, at+1, word, prefix) {
					dst = append(dst, at+1)
				}
				at = wordEnd(text, at+1)
			}
		}
		if m.Stops(1 + (at-start)/4) {
			break
		}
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
