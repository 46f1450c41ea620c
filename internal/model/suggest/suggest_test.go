package suggest

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// foundAmong matches a text's words against some with their counts.
func foundAmong(t *Text, counts map[string]int64) Found {
	found := NewFound(t.Typed)
	for i, typed := range t.Typed {
		m := NewMatcher(typed)
		for word, n := range counts {
			if cost, ok := m.Cost(word); ok {
				found[i].Add(Candidate{word, cost, n})
			}
		}
	}
	return found
}

func TestSuggestionsKeepAllButTheDoubtfulWords(t *testing.T) {
	counts := map[string]int64{"bridge": 50, "bride": 20, "bridges": 5, "diesel": 900, "deisel": 2, "oil": 900, "erosion": 9, "2021": 9, "kuste": 3, "эрозия": 1}
	for typed, want := range map[string][]string{
		"brid":                  {"bridge", "bride", "bridges"},
		"brid ":                 {"bride "},
		"rbidge ":               {"bridge ", "bride ", "bridges "},
		"errosi":                {"erosion"},
		`"Oil" AND deisel -xyz`: {`"Oil" AND diesel -xyz`, `"Oil" AND deisel -xyz`},
		"errosion Küste":        {"erosion Küste"},
		"erosoin, oill":         {"erosion, oil"},
		"Ерозия":                {"эрозия"},
		"brid* OR":              nil,
		"2022":                  nil,
		"":                      nil,
	} {
		text := ReadText(typed)
		if got := text.Suggestions(foundAmong(text, counts)); !slices.Equal(got, want) {
			t.Errorf("%q gives %q; want %q", typed, got, want)
		}
	}
}

// A walk that reuses its matcher and skips as that says finds just what a new matcher finds in each word.
func TestSkippingLosesNoWord(t *testing.T) {
	random, letters := rand.New(rand.NewPCG(1, 2)), []rune("abcdeé")
	draw := func() string {
		word := make([]rune, 2+random.IntN(9))
		for i := range word {
			word[i] = letters[random.IntN(len(letters))]
		}
		return string(word)
	}
	dictionary := make([]string, 1500)
	for i := range dictionary {
		dictionary[i] = draw()
	}
	slices.Sort(dictionary)
	matched, skipped := 0, 0
	for i := range 40 {
		typed := Typed{draw(), i%2 == 0}
		m, from := NewMatcher(typed), ""
		for _, word := range dictionary {
			want, matches := NewMatcher(typed).Cost(word)
			if word < from && !matches {
				skipped++
			} else if got, ok := m.Cost(word); word < from || ok != matches || ok && got != want {
				t.Fatalf("%+v, from %q: %q costs %d, %v; want %d, %v", typed, from, word, got, ok, want, matches)
			} else if from = m.Skip(); ok {
				matched++
			}
		}
	}
	if matched < 300 || skipped < 30_000 {
		t.Errorf("only %d words matched, and %d were skipped", matched, skipped)
	}
}

func FuzzMessages(f *testing.F) {
	typed := []Typed{{"brid", true}}
	f.Add(AppendTyped(nil, typed))
	f.Add(Found{{"bride": {"bride", 0, 3}, "brid<b>": {"brid<b>", 0, 9}, "oil": {"oil", 0, 9}}}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if asked, err := ParseTyped(data); err == nil {
			for _, word := range asked {
				m := NewMatcher(word)
				m.Cost(string(data))
				m.Skip()
			}
		}
		if found, err := ParseFound(data, typed); err == nil {
			for word, c := range found[0] {
				if !isWord(word) || word == "oil" || c.Records < 1 || len(found[0]) > Most {
					t.Errorf("%+v was taken", c)
				}
			}
		}
	})
}
