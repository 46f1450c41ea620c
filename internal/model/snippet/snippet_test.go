package snippet

import (
	"encoding/json"
	"strings"
	"testing"
	"unicode/utf8"

	"tidewater/internal/model/query"
	"tidewater/internal/model/words"
)

// shown returns the snippet of a record for some free text, with its marks in brackets.
func shown(t testing.TB, text string, properties map[string]any) (string, Snippet) {
	q, err := (&query.Reading{Stem: words.English}).Parse(text)
	body, _ := json.Marshal(map[string]any{"properties": properties})
	if err != nil || q == nil {
		return "", Snippet{}
	}
	s := NewMarker(q.Wanted(), 10).Of(body)
	points, out, done := []rune(s.Text), "", 0
	for _, m := range s.Marks {
		if m[0] < done || m[1] <= m[0] || m[1] > len(points) {
			t.Fatalf("%q has the marks %v", s.Text, s.Marks)
		}
		out, done = out+string(points[done:m[0]])+"["+string(points[m[0]:m[1]])+"]", m[1]
	}
	return out + string(points[done:]), s
}

func TestMarksStandWhereTheTokenizerReadsTheWords(t *testing.T) {
	for _, c := range [][3]string{
		{"flood", "🌊 Floods, and a flooded road.", "🌊 [Floods], and a [flooded] road."},
		{"storm surge", "A storm; a storm-surge!", "A storm; a [storm-surge]!"},
		{"eros* -bluff", "Bluff erosion", "Bluff [erosion]"},
		{`"sea wal*"`, "sea, sea walls", "sea, [sea walls]"},
		{"erosion, cote", "« l'érosion » de la C&ocirc;te&nbsp;sud", "« [l'érosion] » de la [C&ocirc;te]&nbsp;sud"},
		{`"martha s vineyard"`, "'Martha's Vineyard'", "'[Martha's Vineyard]'"},
		{"海岸", "東京湾の海岸侵食", "東京湾の[海岸]侵食"},
		{"cafe", "cafe\u0301 noir", "[cafe\u0301] noir"},
		{"20km, oil", "20㎞ ⓞⓘⓛ", "[20㎞] [ⓞⓘⓛ]"},
		{"كيش", "در کیش", "در [کیش]"},
		{"absent", "Nothing here", "Nothing here"},
	} {
		if got, _ := shown(t, c[0], map[string]any{"description": c[1]}); got != c[2] {
			t.Errorf("%s: got %q, want %q", c[0], got, c[2])
		}
	}
}

func TestThePassageHasTheMostOfTheSearch(t *testing.T) {
	filler := strings.Repeat("and so on ", 20_000)
	got, s := shown(t, "oil AND sheen", map[string]any{
		"title": "Oil", "secret": "oil sheen", "tidewater:text": []string{"notes"},
		"notes": []string{"calm", "oil " + filler + "a sheen of oil " + filler},
	})
	if !strings.Contains(got, "on a [sheen] of [oil] and") || s.Property != "notes" || !s.MoreBefore || !s.MoreAfter || len(s.Text) > passageSize || len(s.TitleMarks) != 1 {
		t.Errorf("got %q, as %+v", got, s)
	}
}

func TestAPhraseIsFoundAtEachOffsetOfALongText(t *testing.T) {
	for n := windowSize/3 - 10; n < windowSize/3+10; n++ {
		if got, _ := shown(t, "oil sheen", map[string]any{"description": strings.Repeat("é ", n) + "oil sheen and more"}); !strings.Contains(got, "[oil sheen]") {
			t.Fatalf("after %d words: %q", n, got)
		}
	}
}

func TestWorkOnAPageIsBounded(t *testing.T) {
	q, _ := query.ParseText(strings.Repeat(`"a a a b",`, 255) + "c")
	body := []byte(`{"properties":{"description":"` + strings.Repeat("a ", 40_000) + `"}}`)
	m := NewMarker(q.Wanted(), 2)
	m.Of(body)
	if m.Of(body); m.steps > 0 || m.steps < -query.MaxWords {
		t.Errorf("%d steps are left", m.steps)
	}
}

func FuzzSnippet(f *testing.F) {
	f.Add("a, b*", "a'b &amp; 海岸 b\u0301", uint8(200))
	f.Fuzz(func(t *testing.T, q, text string, times uint8) {
		text = strings.Repeat(strings.ToValidUTF8(text, ""), int(times))
		if _, s := shown(t, q, map[string]any{"description": text}); !strings.Contains(text, s.Text) || !utf8.ValidString(s.Text) {
			t.Errorf("%q is no part of the text", s.Text)
		}
	})
}

func BenchmarkSnippet(b *testing.B) {
	q, _ := query.ParseText("erosion AND bluff")
	for name, text := range map[string]string{
		"short": "High tides caused erosion of the bluff, and part of the coast road was closed for two days while crews placed rock.",
		"late":  strings.Repeat("part of the coast road was closed ", 120_000) + "erosion",
		"dense": strings.Repeat("l'érosion ", 350_000),
	} {
		body, _ := json.Marshal(map[string]any{"properties": map[string]string{"title": "High Wind", "description": text}})
		b.Run(name, func(b *testing.B) {
			for m := NewMarker(q.Wanted(), 10); b.Loop(); {
				m.Of(body)
			}
		})
	}
}
