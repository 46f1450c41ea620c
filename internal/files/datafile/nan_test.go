package datafile

import (
	"fmt"
	"strings"
	"testing"
)

func TestNaNAmongNumbersIsMissing(t *testing.T) {
	const shown = "properties.[temp,tidewater:text]"
	for _, nan := range strings.Fields("NaN nan NAN -nan +NaN -nan(ind) NaNf 1.#QNAN -1.#IND00 #N/A #NUM! N/A NULL <NA> Nan Null N.A. np.nan np.float64(nan) NA_integer_ #VALUE! #REF!") {
		for text, want := range map[string]string{
			"date,temp\n2020,1.5\n2020,%s\n":                                    "[1.5]|[]",
			"date;temp\n2020;1,5\n2020;%s\n":                                    "[1.5]|[]",
			"date,temp\n2020,\"%s\"\n":                                          "[]",
			`{"date":"2020","temp":1.5}` + "\n" + `{"date":"2020","temp":"%s"}`: "[1.5]|[null]",
		} {
			if nan == "Nan" && want == "[]" { // alone, it is a name
				continue
			}
			if r := load(t, fmt.Sprintf(text, nan), Options{}); r.pick(shown) != want {
				t.Errorf("%s in %q: got %s: %s", nan, text, r.pick(shown), r.problems())
			}
		}
	}
	for text, want := range map[string]string{
		`[{"date":"2020","temp":NaN,"title":"\"NaN"},{"date":"2020","temp":[1,-NaN]}]`: `[null,"\"NaN"]|[[1,null]]`,
		"date,title\n2020,Inf\n2020,NaN\n":                                             `["Inf"]|["NaN"]`,
		"date,title\n2020,Nan\n":                                                       `["Nan"]`,
	} {
		if r := load(t, text, Options{}); r.pick("properties.[temp,title]") != want {
			t.Errorf("%q: got %s: %s", text, r.records, r.problems())
		}
	}
}

func TestARowWithNaNKeepsTheIDThatItWasReleasedWith(t *testing.T) {
	if id := load(t, "date,temp\n2020,NaN\n", Options{}).pick("id"); id != "82e0e95d552049039b7e8a2d" {
		t.Error(id)
	}
}
