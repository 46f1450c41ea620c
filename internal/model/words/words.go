// Package words splits text into the folded words that records and queries
// are matched by. Pruning and matching must both use it.
package words

import "strings"

// Version changes whenever some text would give different words or tags. Stored
// segments name it, and are rebuilt if theirs is another.
const Version = 5

// BeforeReadings is the version before, which differs only in text that is Reread. No query needs a later one: a member
// that has it answers without second readings, and its summaries agree with those answers.
const BeforeReadings = 4

// BeforeRadicals is the one before that, which also takes radicals for spaces.
const BeforeRadicals = 3

// Alike is the earliest version that gives the same words and tags as BeforeReadings for all text that is not Recased and has
// no radical. Between the two, only such text needs stored terms to be rebuilt, or members to run the same release.
const Alike = 2

// Also and Then stand between words that share one position in a text: a word with apostrophes,
// written without them, any shorter runs of its parts, and the parts themselves, which Then puts in order.
//
//	Martha's Vineyard  →  marthas Also martha Then s ' ' vineyard
//	O'Brien's          →  obriens Also obrien Also briens Also o Then brien Then s
//
// So "Marthas", "Martha's", "Martha" and "Martha s" all find the first, alone or in a phrase,
// as "érosion" finds "l'érosion".
const (
	Also = '\x1f'
	Then = '\x1e'
)

// Append appends the words of a record's text, with one space between positions.
// A word is a run of letters and digits, folded so that case and accents do not count.
// In a script that is written without spaces, each character with its marks is a word.
// A second reading of the text follows as a field of its own, after a '\n'.
func Append(dst []byte, text string) []byte { return appendReadings(dst, text, true) }

// appendReadings appends the words of text as it stands, and if both is set, those of any second reading.
func appendReadings(dst []byte, text string, both bool) []byte {
	start := len(dst)
	dst, n := appendSimple(dst, text, false)
	if n < len(text) {
		return appendRest(dst, start, text, n, both)
	}
	return withoutSpace(dst, start)
}

// appendRest goes on from the first byte of text that is not simple, at i.
func appendRest(dst []byte, start int, text string, i int, both bool) []byte {
	odd := false
	for n := 0; i < len(text); i += n {
		if text[i] == '&' && !startsWithEntity(text[i:]) {
			dst, i = endWord(dst, start), i+1
		} else { // the word so far is taken back, and read again with all up to the next space
			from, to := i, i
			for from > 0 && isAlphanumeric(text[from-1]) {
				from--
			}
			for to < len(text) && text[to] > ' ' {
				to++
			}
			stretch := unescaped(text[from:to])
			odd = odd || mayRespell(stretch)
			dst, i = appendUnicode(dst[:len(dst)-(i-from)], start, stretch), to
		}
		dst, n = appendSimple(dst, text[i:], len(dst) > start && dst[len(dst)-1] != ' ')
	}
	if dst = withoutSpace(dst, start); odd && both {
		return appendSecondReading(dst, start, text)
	}
	return dst
}

func withoutSpace(dst []byte, start int) []byte {
	if len(dst) > start && dst[len(dst)-1] == ' ' {
		return dst[:len(dst)-1]
	}
	return dst
}

func isAlphanumeric(c byte) bool { return (c|0x20)-'a' < 26 || isDigit(c) }
func isDigit(c byte) bool        { return c-'0' < 10 }

func endWord(dst []byte, start int) []byte {
	if len(dst) > start && dst[len(dst)-1] != ' ' {
		return append(dst, ' ')
	}
	return dst
}

// Split returns the words of a query's text: the first that Append gives at each position of one reading.
func Split(text string) []string {
	all := strings.Fields(string(appendReadings(nil, unboxed(text), false)))
	for i, position := range all {
		all[i], _, _ = strings.Cut(position, string(Also))
	}
	return all
}

// EndsUnspaced reports whether the last word of text is a character of a script that is written without spaces.
func EndsUnspaced(text string) bool {
	all := Split(text)
	return len(all) > 0 && len(Split(all[len(all)-1]+"a")) > 1
}
