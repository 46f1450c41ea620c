package words

import (
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestFormsFindEachOther(t *testing.T) {
	for _, family := range []string{
		"flood floods flooded flooding floodings", "erode erodes eroded eroding", "study studies studied studying",
		"map maps mapped mapping", "marsh marshes", "survey surveys surveyed surveying", "die dies died dying",
		"spill spills spilled spilling", "bay bays", "erosion erosions", "glass glasses", "volcano volcanoes",
		"channel channels channeled channelled", "agree agrees agreed agreeing", "herring herrings",
		"refuel refuels refueled refuelled refuelling", "age ages aged aging ageing", "route routes routed routing routeing",
		"birdie birdies birdied birdieing", "worry worries worrying worryings", "gyp gyps gypped gypping", "ebb ebbs ebbed ebbing", "add added adding",
	} {
		for _, word := range strings.Fields(family) {
			forms := Forms(word)
			for _, other := range strings.Fields(family) {
				if forms[0] != word || !slices.Contains(forms, other) {
					t.Errorf("the forms of %s are %v, without %s", word, forms, other)
				}
			}
		}
	}
}

func TestFormsLeaveOtherWordsOut(t *testing.T) {
	for word, other := range map[string]string{
		"news": "new", "universe": "university", "hoping": "hopping", "herring": "her", "sing": "s", "us": "uses", "a1": "a1s", "sand": "sandy",
	} {
		if slices.Contains(Forms(word), other) || slices.Contains(Forms(other), word) {
			t.Errorf("%s and %s are taken for one word", word, other)
		}
	}
}

var wordList = flag.String("words", "", "a file with a word a line, on which TestFormsOfAWordList reports")

// TestFormsOfAWordList gives the figures of journal/stems.md.
func TestFormsOfAWordList(t *testing.T) {
	if *wordList == "" {
		t.Skip("needs -words")
	}
	data, err := os.ReadFile(*wordList)
	if err != nil {
		t.Fatal(err)
	}
	known := map[string]bool{}
	for word := range strings.FieldsSeq(string(data)) {
		known[word] = strings.Trim(word, "abcdefghijklmnopqrstuvwxyz") == "" && len(word) >= minInflected
	}
	var words, forms, most, short, unshared, pairs, oneWay, plain, missed int
	for word, usable := range known {
		if !usable {
			continue
		}
		own, list := stem(word), Forms(word)
		words, forms, most = words+1, forms+len(list), max(most, len(list))
		if !strings.HasPrefix(word, own) {
			unshared++
		}
		if len(own) < 4 {
			short++
		}
		for _, form := range list[1:] {
			if known[form] {
				if pairs++; !slices.Contains(Forms(form), word) {
					oneWay++
				}
			}
		}
		for _, ending := range []string{"s", "es", "ed", "d", "ing"} {
			if form := word + ending; known[form] && stem(form) == own {
				if plain++; !slices.Contains(list, form) {
					missed++
				}
			}
		}
	}
	t.Logf("%d words: %d do not start with their stem, %d have a stem under 4 letters; %d forms, at most %d; %d real pairs, %d one way; %d of %d plain endings missed",
		words, unshared, short, forms, most, pairs, oneWay, missed, plain)
}
