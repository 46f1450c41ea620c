package words

import (
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

func fold(text string) string { return string(Append(nil, text)) }

func TestAppend(t *testing.T) {
	for text, want := range map[string]string{
		"":                            "",
		" -- ":                        "",
		"Fresh EROSION, at the toe.":  "fresh erosion at the toe",
		"salt-marsh o'clock a_b 3.5m": "salt marsh o clock a b 3 5m",
		"Érosion cote\u0302 São":      "erosion cote sao",
		"Straße Tromsø Łeba İZMİR":    "strasse tromso leba izmir",
		"ΘΆΛΑΣΣΑ όρμος":               "θαλασσα ορμοσ",
		"CO₂ ﬁsh Ｂay Sonar™—x":        "co2 fish bay sonar x",
		"ero\u00adsion\u00a0line":     "erosion line",
		"समुद्र 海岸":                   "समुद्र 海岸",
		"a\xffb":                      "a b",
	} {
		if got := fold(text); got != want {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
	if got := string(Append([]byte("kept "), " , ")); got != "kept " {
		t.Errorf("appending no words left %q", got)
	}
}

func TestFoldTag(t *testing.T) {
	if FoldTag("LiDAR-2") != "lidar-2" || FoldTag("CÔTE") != FoldTag("co\u0302te") || FoldTag("côte") == FoldTag("cote") {
		t.Error("tags must fold case and composition, and nothing else")
	}
}

func TestEveryLetterMatchesItsOtherForms(t *testing.T) {
	for r := range rune(0x2000) {
		text := "a" + string(r) + "b"
		if fold(text) != fold(norm.NFD.String(text)) {
			t.Errorf("%U and its decomposition differ", r)
		}
		if cherokee := unicode.Is(unicode.Cherokee, r); !cherokee && r != 0x345 && fold(text) != fold(strings.ToUpper(text)) {
			t.Errorf("%U and its capital differ", r)
		}
	}
}

func FuzzAppend(f *testing.F) {
	f.Add("Érosion côtière ½ \u0301x")
	f.Fuzz(func(t *testing.T, text string) {
		got := fold(text)
		if !utf8.ValidString(got) || got != strings.Join(strings.Fields(got), " ") || strings.ContainsFunc(got, unicode.IsControl) {
			t.Fatalf("%q gives %q", text, got)
		}
		if twice := fold(text + " " + text); twice != strings.TrimSpace(got+" "+got) {
			t.Fatalf("%q depends on its neighbours: %q", text, twice)
		}
	})
}
