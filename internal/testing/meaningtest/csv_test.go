package meaningtest

import (
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/clustertest"
)

func TestACSVHidesNoFormulaAndKeepsTheSpacesOfNames(t *testing.T) {
	t.Parallel()
	const properties = `"b":1,"b ":2," b":3," ":4,"title ":"other","id ":"x","datetime ":"1999-01-01T00:00:00Z","n;=1":5,"title":"x;=1+1",` +
		`"quoted":"x;'=1","lines":"a\n@SUM(1)\t+2","plain":"a; -5","list":["x;=1","y;'-2"],"keywords":["k;=1","l"]`
	c, file := clustertest.Start(t, 1), filepath.Join(t.TempDir(), "export.csv")
	written := feature("r", properties)
	write(t, c.Nodes[0], written)
	clustertest.MustRun(t, "export", "--url", c.Nodes[0].URL, "-o", file)
	table, err := os.ReadFile(file)
	if err != nil || regexp.MustCompile(`[;\t\n]"*[-=+@]`).Match(table) {
		t.Fatalf("a formula may begin in %s: %v", table, err)
	}
	back := gjson.Parse(clustertest.MustRun(t, "import", "--print", file))
	for name, want := range gjson.Get(written, "properties").Map() {
		if got := back.Get("properties").Map()[name]; !reflect.DeepEqual(got.Value(), want.Value()) || back.Get("id").Str != "r" {
			t.Errorf("%q is not %s in %s", name, want.Raw, back.Raw)
		}
	}
}
