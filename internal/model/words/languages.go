package words

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/blevesearch/snowballstem/french"
	"github.com/blevesearch/snowballstem/german"
	"github.com/blevesearch/snowballstem/russian"
	"github.com/blevesearch/snowballstem/spanish"
)

// formsIn has, by the code of each language, what returns a folded word and its other forms. Some may be no real words.
var formsIn = map[string]func(word string) []string{
	"cs": czechForms,
	"de": inflectorOf(unicode.Latin, german.Stem, "- e en er ern es em s", "- n s"),
	"en": Forms,
	"es": inflectorOf(unicode.Latin, spanish.Stem, "- s es", "ón ones", "o a os as", "ar a an ado ada ados adas ando ó aron", "er ir e en ido ida idos idas iendo ió ieron"),
	"fr": inflectorOf(unicode.Latin, french.Stem, "- s x", "al ale ales aux", "er e es é ée és ées ant ait aient", "ir i ie is ies it issent issant"),
	"ru": inflectorOf(unicode.Cyrillic, russian.Stem,
		"- а у е о ы и ом ем ой ей ов ев ам ах ами", "ь й я ю е и ем ей ью ев ям ях ями", "ый ий ой ая ое ые ие ого ому ым им ом ую ых их ыми ими"),
}

// Languages are those in which the words of a search match their other forms too, as sorted codes.
type Languages []string

// English is what stem=true means.
var English = Languages{"en"}

// KnownLanguages returns all that there are.
func KnownLanguages() Languages { return slices.Sorted(maps.Keys(formsIn)) }

// ParseLanguages reads true, false, or codes.
func ParseLanguages(entries []string) (l Languages, _ error) {
	for _, entry := range entries {
		code := strings.ToLower(strings.TrimSpace(entry))
		switch on, err := strconv.ParseBool(code); {
		case err == nil && on:
			l = append(l, English...)
		case formsIn[code] != nil:
			l = append(l, code)
		case err != nil && code != "":
			return nil, fmt.Errorf("%.40q is not true, false or one of the languages %s", entry, strings.Join(KnownLanguages(), ", "))
		}
	}
	slices.Sort(l)
	return slices.Compact(l), nil
}

// OnlyEnglish reports whether l is English.
func (l Languages) OnlyEnglish() bool { return slices.Equal(l, English) }

// Forms returns a folded word, and then its other forms in each language.
func (l Languages) Forms(word string) []string {
	forms := []string{word}
	for _, code := range l {
		for _, form := range formsIn[code](word) {
			if !slices.Contains(forms, form) {
				forms = append(forms, form)
			}
		}
	}
	return forms
}
