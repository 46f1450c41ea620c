package words

import (
	"slices"
	"strings"
	"unicode"
)

// czechParadigms has the endings of nouns and adjectives, folded. The Snowball library has no Czech, so nothing confirms these forms.
var czechParadigms = [][]string{
	{"", "a", "u", "e", "em", "y", "i", "ovi", "ove", "um", "ech", "ich"}, // hrad, pán, muž, stroj
	{"a", "y", "e", "u", "o", "ou", "", "am", "ach", "ami"},               // žena
	{"e", "i", "", "im", "ich", "emi", "em"},                              // růže, píseň, moře
	{"o", "a", "u", "e", "em", "", "um", "ech", "ach", "y"},               // město
	{"y", "a", "e", "i", "ou", "eho", "emu", "em", "ym", "ych", "ymi"},    // mladý
	{"i", "iho", "imu", "im", "ich", "imi"},                               // jarní, stavení
}

// czechSoftened pairs the end of a root with what it becomes before e and i, as řeka does in řece.
var czechSoftened = [][2]string{{"k", "c"}, {"ch", "s"}, {"h", "z"}}

// czechForms returns a folded word and its other cases.
func czechForms(word string) []string {
	forms := []string{word}
	if !mayInflect(word, unicode.Latin) {
		return forms
	}
	for _, paradigm := range czechParadigms {
		for _, own := range paradigm {
			root, ok := strings.CutSuffix(word, own)
			if !ok || len(root) < shortestRoot || isCzechVowel(root[len(root)-1]) {
				continue
			}
			for _, root := range czechRoots(root, own) {
				for _, other := range paradigm {
					for _, form := range withCzechEnding(root, other) {
						if !slices.Contains(forms, form) {
							forms = append(forms, form)
						}
					}
				}
			}
		}
	}
	return forms
}

func isCzechVowel(c byte) bool { return strings.IndexByte("aeiouy", c) >= 0 }

// czechRoots undoes what withCzechEnding may have done.
func czechRoots(root, ending string) []string {
	n := len(root)
	if ending == "" && root[n-2] == 'e' && !isCzechVowel(root[n-3]) && strings.IndexByte("kcnlsvtb", root[n-1]) >= 0 {
		return []string{root, root[:n-2] + root[n-1:]}
	}
	if ending == "" && root[n-2] == 'u' && !isCzechVowel(root[n-3]) {
		return []string{root, root[:n-2] + "o" + root[n-1:]}
	}
	return []string{root}
}

// withCzechEnding returns the ways in which a root may take an ending. With none, an e may part its last two consonants, as in písek,
// and an o may become ů, as in stůl.
func withCzechEnding(root, ending string) []string {
	forms, n := []string{root + ending}, len(root)
	if ending == "" && !isCzechVowel(root[n-2]) && strings.IndexByte("kcnlsvtb", root[n-1]) >= 0 {
		forms = append(forms, root[:n-1]+"e"+root[n-1:])
	}
	if ending == "" && root[n-2] == 'o' {
		forms = append(forms, root[:n-2]+"u"+root[n-1:])
	}
	for _, pair := range czechSoftened {
		if start, ok := strings.CutSuffix(root, pair[0]); ok && (ending == "e" || ending == "i" || ending == "ich") {
			return append(forms, start+pair[1]+ending)
		}
	}
	return forms
}
