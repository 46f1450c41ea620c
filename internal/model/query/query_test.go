package query

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
)

func show(q *Query) string {
	if q == nil {
		return ""
	}
	return q.String()
}

var grammar = map[string]string{
	" ":                      "",
	"Érosion":                "erosion",
	"storm surge, oil":       `or("storm surge" oil)`,
	"salt-marsh":             `"salt marsh"`,
	"salt -marsh":            "and(salt not(marsh))",
	"salt - marsh & pond":    `"salt marsh pond"`,
	"a OR b AND NOT c":       "or(a and(b not(c)))",
	"NOT a AND b":            "and(not(a) b)",
	"a NOT b c":              `and(a not("b c"))`,
	"(a,b) AND -(c OR d)":    "and(or(a b) not(or(c d)))",
	`"a, OR b*" c -"d e"`:    `and(pattern("a or" b*) c not("d e"))`,
	"this and that or not":   `"this and that or not"`,
	"EROS* OR sea wal*":      "or(eros* and(sea wal*))",
	"Kane'ohe O‘ah*":         "and(kaneohe oah*)",
	"海岸 侵食*":                 `and("海 岸" "侵 食")`,
	"salt-mar*":              "pattern(salt mar*)",
	"storm Sentinel-2*":      "and(storm pattern(sentinel 2*))",
	`"sea wal*"`:             "pattern(sea wal*)",
	`"wal*"`:                 "wal*",
	`"(se*) wall of ston**"`: `pattern(se* "wall of" ston*)`,
	`"5*3 m * net"`:          `"5 3 m net"`,
	`"海*岸"`:                  `"海 岸"`,
}

func TestParseText(t *testing.T) {
	for text, want := range grammar {
		if got, err := ParseText(text); err != nil || show(got) != want {
			t.Errorf("%s gives %s, %v; want %s", text, show(got), err, want)
		}
	}
	for _, text := range []string{
		"(a", "a)", "()", `"a`, `""`, "a AND", "OR a", "a,,b", "NOT", "*", "*a", "a*b", "a-*", `"a*b"`, `"sea *all"`, `"a-*"`, `"a"*`, "?!", "\xff",
		strings.Repeat("(", 65) + "a" + strings.Repeat(")", 65), strings.Repeat("NOT ", 65) + "a",
		strings.Repeat("a ", MaxWords+1), strings.Repeat("a", MaxTextSize+1),
	} {
		if got, err := ParseText(text); err == nil {
			t.Errorf("%.40s gives %.40s, want an error", text, show(got))
		}
	}
}

func TestTextMatch(t *testing.T) {
	for text, want := range map[string]bool{
		"erosion": true, "eros": false, "eros*": true, "rosion*": false, "sea wall": true, "wall sea": false,
		"survey fresh": false, "survey AND fresh": true, "erosion -wall": false, "oil, wall": true, "-oil": true,
		"sea-wal*": true, "erosion-wal*": false, "wall-se*": false, `"fr* erosion s* w*"`: true, `"surv* fresh"`: false, `"se* survey"`: true, "-sea-wal*": false,
	} {
		if tree, _ := ParseText(text); tree.Match(&record.Record{Text: "seas survey\nfresh erosion sea wall"}) != want {
			t.Errorf("%s: want %v", text, want)
		}
	}
}

func TestScoredWords(t *testing.T) {
	text, _ := ParseText("b a AND b AND c* AND NOT (d OR -e)")
	if got := text.ScoredWords(); !slices.Equal(got, []string{"b", "a", "e"}) {
		t.Error(got)
	}
}

func TestRank(t *testing.T) {
	w := Weights{IDF: []float32{2, 0.5}, MeanWords: 10}
	// A word that occurs once in a record of mean length scores its weight.
	if got := w.Rank([]uint32{1, 0}, 10); got < 2*rankScale-1 || got > 2*rankScale {
		t.Errorf("got %d", got)
	}
	if w.Rank([]uint32{2, 0}, 10) <= w.Rank([]uint32{1, 0}, 10) || w.Rank([]uint32{1, 0}, 20) >= w.Rank([]uint32{1, 0}, 10) {
		t.Error("repeats must raise a rank, and length lower it")
	}
	order := []Position{{Rank: 2, Archive: "b", ID: "b"}, {Rank: 1, Archive: "a", ID: "b"}, {Rank: 1, Archive: "b", ID: "B"}, {Rank: 1, Archive: "b", ID: "a"}}
	if !slices.IsSortedFunc(order, Position.Compare) || Oldest.Rank(1) <= Oldest.Rank(2) {
		t.Error("wrong order")
	}
}

// Whatever an entry holds, it means its words in a row.
func FuzzAnyPhrase(f *testing.F) {
	for _, entry := range []string{"DO NOT USE", "-80", "Smith, John", `6" (net*`, "?", "\xff"} {
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, entry string) {
		q, err := ParseText(AnyPhrase([]string{entry, "", "b"}))
		switch want := words.Split(entry); {
		case len(want) == 0 || len(want) >= MaxWords || len(entry) > MaxTextSize-10 || !utf8.ValidString(entry):
		case err != nil || show(q) != "or("+show(phrase(want))+" b)":
			t.Errorf("%q gives %s, %v", entry, show(q), err)
		}
	})
}

func FuzzParseText(f *testing.F) {
	for text := range grammar {
		f.Add(text)
	}
	f.Add(strings.Repeat("a OR b AND (", MaxNesting) + "a OR b AND c-d*" + strings.Repeat(")", MaxNesting))
	f.Add(strings.Repeat("a,", MaxWords-1) + "-a")
	f.Fuzz(func(t *testing.T, source string) {
		text, err := ParseText(source)
		if err != nil {
			return
		}
		if q, err := new(Decoder).Decode(All(text).Append(nil)); err != nil || text != nil && show(q) != show(All(text)) {
			t.Fatalf("a peer would not read %s: %v", show(text), err)
		}
	})
}
