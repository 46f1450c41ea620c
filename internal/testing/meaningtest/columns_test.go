package meaningtest

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/clustertest"
)

func get(t *testing.T, url string) gjson.Result {
	t.Helper()
	req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	if err != nil {
		t.Fatal(err)
	}
	reply, err := http.DefaultClient.Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil {
		t.Fatal(err)
	}
	return gjson.ParseBytes(body)
}

func TestASchemaHasAColumnThatHoldsEachPublicProperty(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	question, species := strings.Repeat("Was any erosion seen? ", 5), ""
	for i := range 1200 {
		species += fmt.Sprintf(`,"sp%04d":4`, i)
	}
	write(t, c.Nodes[0], feature("long", `"`+question+`":true`))
	write(t, c.Nodes[1], feature("wide", `"micros":-1700000000123451,"millis":1700000000123,"seen":"2024-05-05t10:00:00z"`+species),
		feature("hidden", `"tidewater:visibility":"own","zone of the nest":1`))
	write(t, c.Nodes[2], strings.Replace(feature("small", `"n":1`), "T00:00:00Z", "t00:00:00z", 1))
	c.Settle()
	var columns map[string]gjson.Result
	clustertest.Eventually(t, "the schema has the last columns", func() bool {
		schema := get(t, c.Nodes[2].URL+"/collections/all/schema")
		columns = schema.Get("properties.properties.properties").Map()
		return schema.Get("x-complete").Bool() && columns["sp1199"].Exists() && columns[question].Exists()
	})
	for name, want := range map[string]string{
		question: `{"type":"boolean"}`, "sp1199": `{"type":"integer"}`, "micros": `{}`, "millis": `{"type":"number"}`,
		"seen": `{"type":"string"}`, "tidewater:source": `{"type":"string"}`, "zone of the nest": "",
	} {
		if got := columns[name].Raw; got != want {
			t.Errorf("%s is %q, want %q", name, got, want)
		}
	}
	clustertest.Eventually(t, "a time is served in capitals", func() bool {
		return get(t, c.Nodes[2].URL+"/collections/all/items/small").Get("properties.datetime").Str == "2020-01-01T00:00:00Z"
	})
}

func TestAnExportedHeaderGivesItsNamesBack(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "export.csv")
	const table = "id,collection,longitude,latitude,geometry,assets,datetime,'@ref,'+/- m,a b,a  b\nr,a,,,,,2020-01-01T00:00:00Z,1,2,3,4\n"
	if err := os.WriteFile(file, []byte(table), 0o600); err != nil {
		t.Fatal(err)
	}
	properties := gjson.Get(clustertest.MustRun(t, "import", "--print", file), "properties").Map()
	for i, name := range []string{"@ref", "+/- m", "a b", "a  b"} {
		if properties[name].Int() != int64(i+1) {
			t.Errorf("%q is not among %v", name, properties)
		}
	}
}

func TestOneArchivesSmallNumberDoesNotRoundAnothersLongOne(t *testing.T) {
	t.Parallel()
	c, wide := clustertest.Start(t, 2), `"millis":1700000000123,"serial":1234567890123457`
	for i := range 140 {
		wide += fmt.Sprintf(`,"p%03d":4`, i)
	}
	write(t, c.Nodes[0], feature("wide", wide))
	write(t, c.Nodes[1], feature("small", `"marker":1,"serial":5`))
	c.Settle()
	var columns map[string]gjson.Result
	clustertest.Eventually(t, "the schema has both archives' columns", func() bool {
		columns = get(t, c.Nodes[1].URL+"/collections/all/schema").Get("properties.properties.properties").Map()
		return columns["p139"].Exists() && columns["marker"].Exists()
	})
	if columns["serial"].Raw != `{}` || columns["millis"].Raw != `{"type":"number"}` {
		t.Errorf("serial is %s, and millis %s", columns["serial"], columns["millis"])
	}
}

func TestATableThatTheMapSavedKeepsTheSpacesOfNames(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "tidewater.csv")
	const table = "\ufeff" + `"archive","id","longitude","latitude","geometry","datetime","b","b ","a  b"` + "\r\n" + `"a","r",,,,"2020-01-01T00:00:00Z",1,2,3` + "\r\n"
	if err := os.WriteFile(file, []byte(table), 0o600); err != nil {
		t.Fatal(err)
	}
	properties := gjson.Get(clustertest.MustRun(t, "import", "--print", file), "properties").Map()
	for i, name := range []string{"b", "b ", "a  b"} {
		if properties[name].Int() != int64(i+1) {
			t.Errorf("%q is not among %v", name, properties)
		}
	}
}
