package query

import (
	"strings"
	"testing"

	"tidewater/internal/model/words"
)

func TestEachTermAsksForAllItsSpellings(t *testing.T) {
	letters := strings.NewReplacer("K", "\u06a9", "k", "\u0643", "b", "\u0628", "~", "\u200c")
	for text, want := range map[string]string{
		"Kb AND oil": "and(or(Kb kb) oil)",
		"oil -Kb":    "and(oil not(or(Kb kb)))",
		"oil Kb":     `or("oil Kb" "oil kb")`,
		"Kb*":        "or(Kb* kb*)",
		"kb":         "kb",
		"-b~k, oil":  `or(not(or(bk "b k")) oil)`,
		"b~K":        `or(bK bk "b k")`,
		"oil㎖ AND ㈱": "and(oilml 株)",
	} {
		q, err := ParseText(letters.Replace(text))
		if err != nil || q.String() != letters.Replace(want) {
			t.Fatalf("%s gives %v, %v", text, q, err)
		}
		if q.Tokenizer() > words.BeforeReadings {
			t.Errorf("a member of 0.5.0 would refuse %s", text)
		}
	}
	if _, err := ParseText(letters.Replace(strings.Repeat("K ", MaxWords))); err == nil {
		t.Error("the other spellings do not count toward the limit")
	}
}

func TestAStrictQueryIsRefusedByEarlierTokenizers(t *testing.T) {
	text, err := ParseText("survey NOT 18℃")
	if err != nil {
		t.Fatal(err)
	}
	tags := AnyTag("kelp")
	text.NeedOwnTokenizer()
	tags.NeedOwnTokenizer()
	if text.In("a").Tokenizer() != words.Version || tags.Tokenizer() != words.Alike {
		t.Errorf("words need tokenizer %d, and tags %d", text.Tokenizer(), tags.Tokenizer())
	}
	if _, err := new(Decoder).Decode(text.Append(nil)); err != nil {
		t.Error(err)
	}
}
