package sources

import (
	"fmt"
	"testing"

	"tidewater/internal/model/record"
)

func TestNoNameHidesADifferenceButInItsOwnPlace(t *testing.T) {
	parse := func(source, member, property string) *record.Record {
		rec, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"a",%s"properties":{%s"datetime":"2020-01-01T00:00:00Z","title":"pier","tidewater:source":%q}}`, member, property, source))
		if err != nil {
			t.Fatal(err)
		}
		return rec
	}
	cases := [][4]string{{"", `"assets":"cranes",`, "", `"assets":"tug",`}, {"", `"description":"pier",`, "", ""}}
	for _, name := range []string{"assets", "description", record.SourceProperty, record.TextProperty, uneditedMark} {
		nested := func(value int) string { return fmt.Sprintf(`"extra":{%q:%d},`, name, value) }
		cases = append(cases, [4]string{"", nested(1), "", nested(2)}, [4]string{nested(1), "", nested(2), ""})
	}
	for _, c := range cases {
		row := parse("log", c[2], c[3])
		got := [...]Verdict{
			Judge(parse("log", c[0], c[1]).JSON, row, Intent{Keep: true}),
			Judge(parse("log", c[0], c[1]).JSON, row, Intent{Keep: true, KeepAll: true}),
			Judge(parse("other", c[0], c[1]).JSON, row, Intent{}),
		}
		if got != [...]Verdict{Kept, Kept, Barred} {
			t.Errorf("%q: a part, a sync and another source got %v", c, got)
		}
	}
}
