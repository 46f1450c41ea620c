package words

import (
	"slices"
	"strings"

	"github.com/blevesearch/snowballstem/english"
)

// Words outside these lengths have no other forms.
const minInflected, maxInflected = 3, 40

// Forms returns a folded word and then its other regular English inflections, of which some may be no real words.
// Spelling rules propose them, and those are kept to which the Snowball stemmer gives the word's own stem.
func Forms(word string) []string {
	forms := []string{word}
	if len(word) < minInflected || len(word) > maxInflected || strings.ContainsFunc(word, func(c rune) bool { return c < 'a' || c > 'z' }) {
		return forms
	}
	own := stem(word)
	for _, base := range bases(word) {
		if inflected := inflections(base); slices.Contains(inflected, word) && len(base) >= minInflected && stem(base) == own {
			for _, form := range inflected {
				if !slices.Contains(forms, form) && stem(form) == own {
					forms = append(forms, form)
				}
			}
		}
	}
	return forms
}

func stem(word string) string {
	own := stemBy(english.Stem, word)
	// Later releases of Snowball keep the double letter of ebbing, added and erred.
	if len(own) == 2 && len(word) > 3 && word[1] == word[2] && strings.IndexByte("aeo", word[0]) >= 0 {
		return word[:3]
	}
	return own
}

// endings pairs the end of an inflected word with what its base may have there.
var endings = [][2]string{
	{"s", ""}, {"es", ""}, {"ies", "y"}, {"ed", ""}, {"ed", "e"}, {"ied", "y"},
	{"ing", ""}, {"ing", "e"}, {"ying", "ie"}, {"ings", ""}, {"ings", "e"},
}

// bases returns what word may be an inflection of, and word itself unless it has an ending that the stemmer removes.
func bases(word string) (list []string) {
	own := stem(word)
	for _, ending := range endings {
		if root, ok := strings.CutSuffix(word, ending[0]); ok {
			list = append(list, root+ending[1])
			if n := len(root); n > 1 && root[n-1] == root[n-2] && ending[1] == "" {
				list = append(list, root[:n-1])
			}
		}
	}
	if list = slices.DeleteFunc(list, func(base string) bool { return stem(base) != own }); len(list) == 0 || strings.HasSuffix(word, "ed") {
		list = append(list, word) // such as seabed
	}
	return list
}

// inflections returns base, its plural and its participles.
func inflections(base string) []string {
	n := len(base)
	if n < minInflected {
		return nil
	}
	isVowel := func(i int) bool { return strings.IndexByte("aeiou", base[i]) >= 0 }
	root, last := base[:n-1], base[n-1]
	participles := func(root string) []string { return []string{root + "ed", root + "ing", root + "ings"} }
	switch {
	case strings.HasSuffix(base, "ie"):
		return []string{base, base + "s", base + "d", base[:n-2] + "ying", base + "ing"}
	case last == 'e' && strings.IndexByte("aeiouywgt", base[n-2]) >= 0: // agreeing, eyeing, ageing, routeing
		return append(participles(root), base, base+"s", base+"ing", base+"ings")
	case last == 'e':
		return append(participles(root), base, base+"s")
	case last == 'y' && !isVowel(n-2):
		return []string{base, root + "ies", root + "ied", base + "ing", base + "ings", base + "s"}
	}
	list := append(participles(base), base, base+"s")
	if strings.IndexByte("sxzho", last) >= 0 {
		list = append(list, base+"es")
	}
	if !isVowel(n-1) && (isVowel(n-2) || base[n-2] == 'y') && (!isVowel(n-3) || last == 'l' || strings.HasSuffix(base[:n-2], "qu")) {
		list = append(list, participles(base+string(last))...)
	}
	return list
}
