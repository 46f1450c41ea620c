package command

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
	"tidewater/internal/testing/clustertest"
)

// oddRecord makes a Feature of names and values that mean something to an import. The API may refuse it.
func oddRecord(random *rand.Rand, n int) string {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	when := func() string {
		return pick(`"2020-01-01T00:00:00Z"`, `"2020-01-31T23:59:59.999999Z"`, `"2021-06-01T12:00:00.123456789+05:30"`, `"1970-01-01T09:30:00Z"`, `"1899-12-30T00:00:00Z"`,
			`"0001-01-01T00:00:00Z"`, `"9999-12-31T23:59:59.999999Z"`, `"2020-01-05t10:00:00z"`, `"2020-01-05 10:00:00Z"`, `null`)
	}
	members := func(names string, most int) (text string) {
		for range random.IntN(most + 1) {
			text += fmt.Sprintf(`,"%s":%s`, pick(strings.Split(names, " ")...), pick(when(), `"NaN"`, `"NA"`, `""`, `" a "`, `"007"`, `"=1+1"`, `"03/04/05"`, `"CST"`, `"NAD27"`, `"POINT(1 2)"`,
				`"a,\"b\"\nc,d"`, `"\u0000\u2028é"`, `1e-7`, `12345678901234567890`, `-200`, `true`, `[]`, `["a|b"," c"]`, `[{"type":"Feature","id":"x"}]`, `{}`, `{"type":"name","properties":{"name":"EPSG:27700"}}`))
		}
		return text
	}
	times := `"datetime":` + when()
	for _, name := range []string{"start_datetime", "end_datetime"} {
		if random.IntN(3) > 0 {
			times += fmt.Sprintf(",%q:%s", name, when())
		}
	}
	return fmt.Sprintf(`{"type":"Feature","id":%s,"geometry":%s,"properties":{%s%s}%s%s}`,
		fmt.Sprintf(pick(`"r%d"`, `%d`, `"00%d"`, `"=%d"`, `"a/b?%d#%%"`, `"é\"\n%d"`, `"%024x"`), n),
		pick(`null`, `{"type":"Point","coordinates":[122,31]}`, `{"type":"Point","coordinates":[-180,1e-7,5]}`, `{"type":"Point","coordinates":[]}`, `{"type":"LineString","coordinates":[[179,0],[-179,1]]}`,
			`{"type":"GeometryCollection","geometries":[]}`, `{"type":"Point","coordinates":[1,2],"crs":{"type":"name","properties":{"name":"EPSG:27700"}}}`),
		times, members("id ID properties.id collection geometry longitude lat wkt title description keywords instruments name tags date time year end timezone crs datum features type assets "+
			" source_title tidewater:text tidewater:source tidewater:stored_datetime", 5),
		pick("", "", `,"assets":{"a":{"href":"x.tif"}}`, `,"links":[{"rel":"next","href":"x"}]`),
		members("crs features collections extent next numberMatched stac_extensions tidewater:saved title", 1))
}

func TestWhateverTheAPIAcceptsSurvivesAnExportAndAnImport(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 2)
	from, to := ownerOf(t, c, 0), ownerOf(t, c, 1)
	random := rand.New(rand.NewPCG(9, 9))
	var lines []byte
	for n := range 2000 {
		line := oddRecord(random, n)
		if _, err := record.Parse([]byte(line)); err == nil {
			lines = append(lines, line+"\n"...)
		}
	}
	clustertest.Write(t, c.Nodes[0], lines)

	// An import gives each record its source, and a node its collection and its first links.
	whole := func(r gjson.Result) (text string) {
		for _, object := range []gjson.Result{r, r.Get("properties")} {
			for name, value := range object.ForEach {
				if name.Str != "properties" && name.Str != "links" && name.Str != "collection" && name.Str != record.SourceProperty {
					text += fmt.Sprintln(name.Str, value.Raw)
				}
			}
		}
		return text + r.Get("links.4").Raw
	}
	// A table has no types, so it keeps only what a record is found by.
	found := func(r gjson.Result) string {
		rec, err := record.Parse([]byte(r.Raw))
		check(t, err)
		return fmt.Sprintf("%v %v %x", rec.Sort, rec.Span, rec.Shape)
	}
	holdings := func(o *owner, show func(gjson.Result) string) map[string]string {
		held := map[string]string{}
		for line := range strings.Lines(o.run("export", "--archive", o.archive, "--format", "ndjson").Stdout) {
			held[gjson.Get(line, "id").Str] = show(gjson.Parse(line))
		}
		return held
	}
	for name, show := range map[string]func(gjson.Result) string{"out.ndjson": whole, "out.geojson": whole, "out.csv": found} {
		path := filepath.Join(from.dir, name)
		from.expect(0, "", "export", "--archive", from.archive, "-o", path)
		if r := to.run("import", path); r.Code != 0 {
			t.Errorf("%s: %.2000s", name, r.Stderr)
		}
		want, got, wrong := holdings(from, show), holdings(to, show), 0
		for id := range want {
			if got[id] != want[id] && wrong < 3 {
				wrong++
				t.Errorf("%s: %q was\n%s\nand is\n%s", name, id, want[id], got[id])
			}
		}
		if len(want) < 500 || len(got) != len(want) {
			t.Errorf("%s: %d records became %d", name, len(want), len(got))
		}
		to.expect(0, "", "delete", "--all")
	}
}

func TestADatetimeThatWasEditedInAnExportWithoutItsSpanIsListed(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	o := ownerOf(t, clustertest.Start(t, 1), 0)
	o.expect(0, "1 added", "import", o.file("log", "id,date\na,2024-03-14\n"))
	for _, name := range []string{"out.csv", "out.geojson"} {
		path := filepath.Join(o.dir, name)
		o.expect(0, "", "export", "--archive", o.archive, "-o", path)
		text, err := os.ReadFile(path)
		check(t, err)
		o.expect(exitFailure, "conflicts with", "import", "--print", o.file(name, strings.Replace(string(text), "2024-03-14T00", "2021-03-14T00", 1)))
	}
}
