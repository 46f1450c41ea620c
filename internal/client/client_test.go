package client

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/words"
)

func TestPlainWords(t *testing.T) {
	for typed, want := range map[string]string{
		"":                                "",
		"“oil spill” „sea wall“":          `"oil spill" "sea wall"`,
		"storm surge":                     `"storm" "surge"`,
		`salt-marsh -oil "sea wall"`:      `"salt-marsh" -"oil" "sea wall"`,
		`(a,b) OR eros* & NOT -"c d"`:     `("a","b") OR eros* & NOT -"c d"`,
		"12,000 gallons,1,5 2019,2020":    `"12,000" "gallons","1,5" "2019","2020"`,
		"海岸\u3000調査 10:30 50% R&D":        `"海岸"` + "\u3000" + `"調査" "10:30" "50%" "R&D"`,
		`"mag>4" Survey: http://a.b/?c=d`: `"mag>4" "Survey:" "http://a.b/?c=d"`,
	} {
		if got, err := PlainWords(typed); got != want || err != nil {
			t.Errorf("%s gives %s, %v; want %s", typed, got, err, want)
		}
	}
	for _, typed := range []string{
		"mag>4", "mag >= 4", "kind=reef", "title:wreck", "-title:wreck*", `title:"old wreck"`, "title: wreck", "eo:cloud_cover",
		"wreck~1", `"old wreck"~2`, "wreck^2", "wr?ck", "wreck%", "/wr.ck/", "[1 TO 5]", "1990..2000", "a && b", "a|b", "!oil", "a NEAR/3 b",
	} {
		if got, err := PlainWords(typed); err == nil {
			t.Errorf("%s gives %s, want an error", typed, got)
		}
	}
}

// No word is lost or made up, and what is typed in double quotes is never refused.
func FuzzPlainWords(f *testing.F) {
	f.Add(`12,000 -(a OR b*) "c d`)
	f.Add("«\x80–")
	f.Fuzz(func(t *testing.T, typed string) {
		if q, err := PlainWords(typed); err == nil && !slices.Equal(words.Split(q), words.Split(typed)) {
			t.Errorf("%q gives %q, which has other words", typed, q)
		}
		quoted := `"` + regexp.MustCompile(`["“”„«»＂「」『』]`).ReplaceAllString(typed, " ") + `"`
		if q, err := PlainWords(quoted); err != nil || q != strings.Map(plainShape, quoted) {
			t.Errorf("%q gives %q, %v", quoted, q, err)
		}
	})
}

func TestPeriod(t *testing.T) {
	for text, want := range map[string]string{
		"2022":                      "2022-01-01T00:00:00Z 2022-12-31T23:59:59.999999Z",
		"2024-02":                   "2024-02-01T00:00:00Z 2024-02-29T23:59:59.999999Z",
		"2022-03-15":                "2022-03-15T00:00:00Z 2022-03-15T23:59:59.999999Z",
		"2022-03-15T01:00:00+01:00": "2022-03-15T00:00:00Z 2022-03-15T00:00:00Z",
	} {
		if got, err := Period(text); err != nil || got.Start.String()+" "+got.End.String() != want {
			t.Errorf("%s gives %v, %v", text, got, err)
		}
	}
	if _, err := Period("03/04/2022"); err == nil {
		t.Error("guessed at a day and a month")
	}
}

func TestPlaces(t *testing.T) {
	places, err := ReadPlaces([]byte(`{"type":"FeatureCollection","features":[
		{"properties":{"name":"Baía Azul"},"geometry":{"type":"Point","coordinates":[1,2]}},
		{"properties":{"name":"Lost Bay"},"geometry":null},
		{"properties":{"NAME":"baia azul"},"geometry":{"type":"Point","coordinates":[3,4]}}]}`))
	if err != nil {
		t.Fatal(err)
	}
	found, _ := Named(places, "BAIA AZUL")
	if shape, err := geo.ParseGeoJSON(Union(found)); err != nil || shape.Bounds() != (geo.Box{West: 1, South: 2, East: 3, North: 4}) {
		t.Errorf("places of one name must be joined: %s, %v", Union(found), err)
	}
	if _, err := Named(places, "azul"); err == nil || !strings.Contains(err.Error(), "Baía Azul") {
		t.Errorf("no suggestion in %v", err)
	}
}
