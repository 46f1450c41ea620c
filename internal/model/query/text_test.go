package query

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/model/thesaurus"
	"tidewater/internal/model/words"
)

func TestMatchSaysWhatTermsSideBySideMean(t *testing.T) {
	for _, c := range [][3]string{ // the text, all, any
		{"oil sheen", "and(oil sheen)", "or(oil sheen)"},
		{`oil "storm surge" sea-wall eros*`, `and(oil "storm surge" "sea wall" eros*)`, `or(oil "storm surge" "sea wall" eros*)`},
		{"a b AND c", "and(a b c)", "or(a and(b c))"},
		{"a -b c", "and(a not(b) c)", "and(or(a c) not(b))"},
		{"a b AND NOT c", "and(a b not(c))", "and(or(a b) not(c))"},
		{"-a -b", "and(not(a) not(b))", "and(not(a) not(b))"},
		{"a -(b c)", "and(a not(and(b c)))", "and(a not(or(b c)))"},
		{"a b, c", "or(and(a b) c)", "or(or(a b) c)"},
	} {
		for i, match := range []Match{AllWords, AnyWord} {
			if q, err := (&Reading{Match: match}).Parse(c[0]); err != nil || q.String() != c[i+1] {
				t.Errorf("%s with %s is %v, %v; want %s", c[0], match, q, err, c[i+1])
			}
		}
	}
	for _, bad := range []string{"a b AND", "a (b", `a "`, "a -()", strings.Repeat("a, -b c d AND (", MaxNesting) + "e" + strings.Repeat(")", MaxNesting)} {
		if q, err := (&Reading{Match: AnyWord}).Parse(bad); err == nil {
			t.Errorf("%s was taken as %v", bad, q)
		}
	}
}

func withThesaurus(t testing.TB, match Match, stem words.Languages) *Reading {
	terms, err := thesaurus.Read([]byte("fishing vessel,F/V,trawler\nvessel,Ship\naground,run ashore\ndiesel,deisel\nside-scan sonar,SSS\nkish,\u06a9\u06cc\u0634\ncoral,آب\u200cسنگ"))
	if err != nil {
		t.Fatal(err)
	}
	return &Reading{Match: match, Stem: stem, Thesaurus: terms}
}

func TestSynonyms(t *testing.T) {
	for _, c := range []struct {
		match       Match
		text, found string
		want        bool
	}{
		{AsPhrase, "trawler", "the F/V Anna", true}, {AsPhrase, "trawlers", "fishing vessels", true}, {AsPhrase, "fishing vessels", "a trawler", true},
		{AsPhrase, "old fishing vessel aground", "old F/V run ashore", true}, {AsPhrase, "fishing vessel", "fishing ship", true},
		{AsPhrase, "old fishing vessel aground", "old F/V not aground", false}, {AsPhrase, "vessel", "trawler", false},
		{AsPhrase, `"fishing" "vessel" "oil"`, "oil from a trawler", true}, {AllWords, "fishing vessel", "a ship was fishing", true},
		{AllWords, "fishing oil vessel", "oil from a trawler", false}, {AnyWord, "fishing vessel oil", "trawler", true},
		{AsPhrase, "fishing, vessel", "trawler", false}, {AsPhrase, "oil -trawler", "oil, F/V", false},
		{AsPhrase, `"trawler vessel agr*"`, "trawler ship aground", true}, {AsPhrase, "vessel*", "ship", false},
		{AsPhrase, "kish", "\u0643\u064a\u0634", true}, {AsPhrase, "\u0643\u064a\u0634", "Kish", true},
		{AsPhrase, "coral", "آب سنگ", true}, {AllWords, "آب سنگ", "coral", true},
	} {
		q, err := withThesaurus(t, c.match, words.English).Parse(c.text)
		if err == nil {
			q, err = new(Decoder).Decode(q.Append(nil))
		}
		if err != nil || q.Match(&record.Record{Text: string(words.Append(nil, c.found))}) != c.want {
			t.Errorf("%s is %v, %v; want it to match %q: %v", c.text, q, err, c.found, c.want)
		}
	}
	r := withThesaurus(t, AsPhrase, nil)
	_, err := r.Parse("oil AND Vessel")
	tags, _ := r.Tags([]string{"sss", "lidar"})
	if got := fmt.Sprint(err, tags, r.Expanded); got != "<nil> [sss lidar side-scan sonar] map[sss:[sss side-scan sonar] vessel:[vessel Ship]]" {
		t.Error(got)
	}
	if _, err := r.Parse(strings.Repeat("trawler ", 100)); err == nil {
		t.Error("a phrase with 3^100 readings was taken")
	}
}

func TestEquivalentsShareTheWeightOfTheCommonest(t *testing.T) {
	holders := map[string]int64{"diesel": 300, "deisel": 2, "sss": 1, "side": 500, "scan": 50, "sonar": 90, "reef": 7}
	q, _ := withThesaurus(t, AllWords, nil).Parse("deisel sss reef -vessel")
	q, _ = new(Decoder).Decode(q.Append(nil))
	var counts []int64
	for _, word := range q.ScoredWords() {
		counts = append(counts, holders[word])
	}
	fuel, sonar := IDF(1000, 300), IDF(1000, 50)
	if got, want := q.Weigh(1000, 9000, counts).IDF, []float32{fuel, fuel, sonar, sonar / 3, sonar / 3, sonar / 3, IDF(1000, 7)}; !slices.Equal(got, want) {
		t.Errorf("%v weigh %v, want %v", q.ScoredWords(), got, want)
	}
}

// A search that is widened is one that members take, and where nothing is negated it finds all that it found.
func FuzzWidening(f *testing.F) {
	f.Add(`"old fishing vessel" (trawler, "vessel agr*") fishing vessel`, "old fishing vessel agreed", uint8(1))
	terms := withThesaurus(f, "", nil).Thesaurus
	f.Fuzz(func(t *testing.T, text, found string, kind uint8) {
		match := []Match{AsPhrase, AllWords, AnyWord}[kind%3]
		wide, _ := (&Reading{Match: match, Stem: words.English, Thesaurus: terms}).Parse(text)
		if wide == nil {
			return
		}
		if _, err := new(Decoder).Decode(All(wide, AnyID("x")).Append(nil)); err != nil {
			t.Fatal(wide, err)
		}
		r := &record.Record{Text: string(words.Append(nil, found))}
		if narrow, _ := parseText(text, match); !narrow.Has(Not) && narrow.Match(r) && !wide.Match(r) {
			t.Errorf("%v matches, and not %v", narrow, wide)
		}
	})
}
