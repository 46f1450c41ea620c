package words

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// formsIn has, by the code of each language, what returns a folded word and its other forms. Some may be no real words.
var formsIn = map[string]func(word string) []string{
	"en": Forms,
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
