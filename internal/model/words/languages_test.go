package words

import (
	"slices"
	"strings"
	"testing"
)

func TestFormsFindEachOtherInEachLanguage(t *testing.T) {
	for _, c := range [][3]string{ // a language, forms of one word, other words
		{"de", "Küste Küsten", "Küstenerosion"}, {"de", "Haus Hauses Häuser Häusern", "Haut"},
		{"fr", "inonder inondé inondées inondant", "inondation"}, {"fr", "littoral littoraux littorale", "lit"}, {"fr", "bateau bateaux", "bat"},
		{"es", "inundación inundaciones", "inundar"}, {"es", "playa playas", "plaza"},
		{"ru", "берег берега берегом берегах", "береза"}, {"ru", "морской морская морских", "море"},
		{"cs", "pláž pláže pláží plážích plážemi", "plast"}, {"cs", "písek písku pískem", "pískat"}, {"cs", "stůl stolu stolem", "stál"},
		{"cs", "mořský mořského mořskými", "moře"},
	} {
		forms := Split(c[1])
		for _, word := range forms {
			got := Languages{c[0]}.Forms(word)
			if got[0] != word || slices.Contains(got, Split(c[2])[0]) || slices.ContainsFunc(forms, func(form string) bool { return !slices.Contains(got, form) }) {
				t.Errorf("%s in %s has the forms %v", word, c[0], got)
			}
		}
	}
	if got := (Languages{"cs"}).Forms("reka"); !slices.Contains(got, "rece") {
		t.Error(got)
	}
}

func TestParseLanguages(t *testing.T) {
	for text, want := range map[string]string{"": "", "false": "", "true": "en", "1": "en", "fr, DE,true,fr": "de,en,fr"} {
		if got, err := ParseLanguages(strings.Split(text, ",")); err != nil || strings.Join(got, ",") != want {
			t.Errorf("%q gives %v, %v", text, got, err)
		}
	}
	if _, err := ParseLanguages([]string{"german"}); err == nil || !strings.Contains(err.Error(), "cs, de, en") {
		t.Error(err)
	}
}

// Each form must be a word that a record can have, or members would refuse the search.
func FuzzFormsAreFoldedWords(f *testing.F) {
	f.Add("Küsten písek морской ææe")
	f.Fuzz(func(t *testing.T, text string) {
		for _, word := range Split(text) {
			for _, form := range KnownLanguages().Forms(word)[1:] {
				if again := Split(form); len(again) != 1 || again[0] != form {
					t.Errorf("%q has the form %q", word, form)
				}
			}
		}
	})
}
