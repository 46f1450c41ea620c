package words

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

func fold(text string) string {
	first := appendReadings(nil, text, false)
	return strings.NewReplacer(string(Also), "|", string(Then), "|").Replace(string(first))
}

func TestAppend(t *testing.T) {
	for text, want := range map[string]string{
		"":                                     "",
		" -- ":                                 "",
		"Fresh EROSION, at the toe.":           "fresh erosion at the toe",
		"salt-marsh o'clock a_b 3.5m":          "salt marsh oclock|o|clock a b 3 5m",
		"Érosion cote\u0302 São":               "erosion cote sao",
		"Straße Tromsø Łeba İZMİR":             "strasse tromso leba izmir",
		"ΘΆΛΑΣΣΑ όρμος":                        "θαλασσα ορμοσ",
		"CO₂ ﬁsh Ｂay Sonar™—x":                 "co2 fish bay sonar x",
		"ero\u00adsion\u00a0line":              "erosion line",
		"समुद्र 海岸":                            "समुद्र 海 岸",
		"'tis the 1990's: 5'10, sailors' ʻEwa": "tis the 1990s|1990|s 5 10 sailors ewa",
		"Kāneʻohe l’ÉROSION col·lecció":        "kaneohe|kane|ohe lerosion|l|erosion colleccio|col|leccio",
		"Ærø Cœur Þórshöfn Ĳssel 1½ ٢٠٢١":      "aero coeur thorshofn ijssel 1 1 2 2021",
		"2021年Sentinel影像、ｶﾞｽデータ人々A":            "2021 年 sentinel 影 像 ガ ス デ ー タ 人 々 a",
		"해안의GPS ชายฝั่งx":                      "해 안 의 gps ช า ย ฝั่ ง x",
		"é_b.c,é3.5 a\U00031350\U0002EBF0b":    "e b c e3 5 a \U00031350 b",
		"a\xffb":                               "a b",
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

// finds reports whether some reading of a phrase is in a text.
func finds(phrase, text string) bool {
	return slices.ContainsFunc(append(OtherReadings(phrase), phrase), func(reading string) bool {
		return len(Split(reading)) > 0 && HasPhrase(string(Append(nil, text)), Split(reading), nil)
	})
}

func FuzzAppend(f *testing.F) {
	f.Add("R&D C&ocirc;te&#39;s &amp;lt; &copyright; 20㎞ ῃ \u06a9\u06cc\u200c\u0634")
	f.Add("Érosion côtière ½ \u0301x")
	f.Add("O‘ahu's 1990's 'a''b 東京データ해안 ฝั่ง")
	f.Fuzz(func(t *testing.T, text string) {
		got := fold(text)
		if !utf8.ValidString(got) || got != strings.Join(strings.Fields(got), " ") || strings.ContainsFunc(got, unicode.IsControl) {
			t.Fatalf("%q gives %q", text, got)
		}
		if first := appendReadings(nil, text, false); string(first) != string(appendUnicode(nil, 0, unescaped(text))) {
			t.Fatalf("%q gives %q, but other words without the path for ASCII", text, got)
		}
		if phrase := Split(text); slices.Contains(phrase, "") || len(phrase) > 0 && !finds(text, text) {
			t.Fatalf("%q is not found by its own words %q", text, phrase)
		}
		if first := appendReadings(nil, text, false); !Reread(text) && string(first) != string(Append(nil, text)) {
			t.Fatalf("%q has a second reading, and is not Reread", text)
		}
		if twice := fold(text + " " + text); twice != strings.TrimSpace(got+" "+got) {
			t.Fatalf("%q depends on its neighbours: %q", text, twice)
		}
	})
}

func TestSpellingsFindEachOther(t *testing.T) {
	for text, queries := range map[string][]string{
		"Kāneʻohe Bay reef":        {"kaneohe", "Kane'ohe Bay", "Kane`ohe", "KĀNE‘OHE", "-kaneohe reef"},
		"Kaneohe Bay":              {"Kāneʻohe Bay"},
		"the Coast Guard's cutter": {"coast guard", "Coast Guard’s cutter", "guards cutter", "coast guard s cutter", "-coast s guard", "-s guard", "-guards guard", "-s s"},
		"l'érosion d’Ouessant":     {"érosion d'Ouessant", "ouessant", "l'erosion", "-rosion"},
		"Jeanne d'Arc, a'a lava":   {"jeanne d arc", "a a lava", "-a a a", "-arc d"},
		"O'Brien's boat, Oʻahu’s":  {"O'Brien", "obrien boat", "o brien s boat", "oahu", "-obrien o", "-s obrien"},
		"C&ocirc;te d&#39;Opale: salt&nbsp;marsh &amp; &#x6D77;岸": {"côte dopale", "salt marsh 海岸", "C&ocirc;te", "-nbsp", "-amp", "-ocirc"},
		"R&D at ?a=1&copy=2&notes;x &amp;lt;":                     {"r d", "copy 2 notes x", "lt"},
		"a slick of 20㎞ at 18℃, ⓞⓘⓛ, ㈱, SonarⓇ, №5":               {"slick of 20km", "20㎞", "18°C oil 株", "sonar", "5", "-20kg", "-20㎏"},
		"20km, 3m²":               {"20㎞ 3㎡"},
		"ἐν θαλάσσῃ":              {"εν θαλασση", "θαλάσσηι"},
		"θαλασση":                 {"θαλάσσῃ", "-θαλάσσηι"},
		"\u06a9\u06cc\u0634 reef": {"\u0643\u064a\u0634 reef", "\u06a9\u064a\u0634", "-reef \u0643\u064a\u0634"},
		"\u0643\u064a\u0634":      {"\u06a9\u06cc\u0634", "\ufb90\ufbff\ufeb6"},
		"آب\u200cسنگی a":          {"آب سنگی a", "آبسنگي a", "سنگي", "آب\u200cسنگي", "-سنگی آب"},
		"آب سنگ":                  {"آب\u200cسنگ", "-آبسنگ"},
		"آبسنگ":                   {"آب\u200cسنگ"},
		"Auf\u200clage":           {"auflage", "-lage"},
		"Hawaiʻi":                 {"hawaii", "Hawai'i"},
		"Coeur, Aero":             {"cœur ærø"},
		"東京湾の海岸侵食調査":              {"海岸", "東京湾", "侵食調査", "-岸海", "-東海"},
		"センチネルデータ":                {"データ", "ﾃﾞｰﾀ", "-テータ"},
		"การกัดเซาะชายฝั่ง":          {"ชายฝั่ง", "กัดเซาะ", "-ชายฝ"},
		"ការហូរច្រោះឆ្នេរសមុទ្រ":     {"ឆ្នេរ"},
		"부산 해안의 침식":                  {"해안", "-해아"},
		"الشاطـــئ عام ٢٠٢١ שָׁלוֹם": {"الشاطئ", "2021", "שלום"},
	} {
		for _, q := range queries {
			q, absent := strings.CutPrefix(q, "-")
			if finds(q, text) == absent {
				t.Errorf("%q in %q: want %v", q, text, !absent)
			}
		}
	}
	if text := "a b\x1fc\nd"; HasPhrase(text, []string{"c", "d"}, nil) || HasPhrase(text, []string{"b", "c"}, nil) || !HasPrefix(text, "c", nil) {
		t.Error("a phrase must stay in one field, and take no word twice")
	}
}

func TestCaseNeverCounts(t *testing.T) {
	for r := range rune(0x1f000) {
		c, other := string(r), string(unicode.SimpleFold(r))
		if !unicode.Is(known, r) || !unicode.Is(known, unicode.SimpleFold(r)) || !unicode.IsLetter(r) || !unicode.IsLetter(unicode.SimpleFold(r)) {
			continue
		}
		if FoldCase(c) != FoldCase(other) || FoldTag(c) != FoldTag(other) || !slices.Equal(Split(c), Split(other)) {
			t.Errorf("%U and %s differ", r, other)
		}
	}
}

// Stored segments and other members rely on one Version giving the same words for good. If this
// fails after a change here, or an upgrade of Go or a library, raise Version and add its digest.
func TestVersionPinsEveryCharacter(t *testing.T) {
	digests := map[int]string{4: "708c4ff86995b730eb9d96b5797d41d0", 5: "070a1008d86f22d701b0771f18ee7da1"}
	const unrecased = "bd2da04c5aae7e535e749c89a50964c9" // as version Alike gave it
	sum, first, alike := sha256.New(), sha256.New(), sha256.New()
	for r := range rune(unicode.MaxRune + 1) {
		if r < 0x40000 || 0xe0000 <= r && r < 0xe1000 { // the planes in use
			c := string(r)
			text := c + c + " a" + c + "b 1" + c + "2 a'" + c
			terms := appendReadings(nil, text, false)
			terms = append(terms, FoldTag("A"+c)...)
			sum.Write(Append(slices.Clip(terms), text+" \u0628"+c+"\u0628"))
			if first.Write(terms); HasRadical(c) { // which was a space
				terms = append(Append(nil, "a b 1 2 a'"), FoldTag("A"+c)...)
			}
			if !Recased(c) {
				alike.Write(terms)
			}
		}
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)[:16]); got != digests[Version] {
		t.Errorf("version %d now has the digest %s", Version, got)
	}
	if got := fmt.Sprintf("%x", first.Sum(nil)[:16]); got != digests[BeforeReadings] {
		t.Errorf("the first reading now has the digest %s, so earlier members would prune by other words", got)
	}
	if got := fmt.Sprintf("%x", alike.Sum(nil)[:16]); got != unrecased {
		t.Errorf("the text that is not recased now has the digest %s, so Alike must be raised too", got)
	}
}

func BenchmarkAppend(b *testing.B) {
	for name, text := range map[string]string{
		"ascii":    "Fresh erosion at the toe of the bluff, 40 m north of the boat ramp. ",
		"english":  "Fresh erosion at the toe of the bluff, north of the warden's ramp. ",
		"french":   "Érosion récente au pied de la falaise, à 40 m au nord de l'embarcadère. ",
		"russian":  "Свежая эрозия у подножия обрыва, в 40 м к северу от причала. ",
		"japanese": "東京湾の海岸侵食調査、2021年のセンチネル画像。",
	} {
		b.Run(name, func(b *testing.B) {
			var dst []byte
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				dst = Append(dst[:0], text)
			}
		})
	}
}

func TestARadicalIsTheCharacterThatItStandsFor(t *testing.T) {
	if got := strings.Join(Split("海\u2f54 \u2f2d\u2ec4 \u2ed3江"), ""); got != "海水山西长江" {
		t.Errorf("the words are %q", got)
	}
}
