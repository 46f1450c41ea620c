package meaningtest

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/property"
	"tidewater/internal/testing/clustertest"
)

// A schema lacks a name that is too long to filter by, and a table's reader trims its header. These are expected to fail.
func TestKnownNamesThatAreLost(t *testing.T) {
	t.Parallel()
	const gone = "this known bug no longer shows for %s: make it an ordinary test"
	bucket.NamesIn(new(property.Reader), []byte(feature("r", `"`+strings.Repeat("n", property.MaxName+1)+`":1`)), func(bucket.Key) { t.Errorf(gone, "a schema") })
	file := filepath.Join(t.TempDir(), "export.csv")
	if err := os.WriteFile(file, []byte("id,collection,longitude,latitude,geometry,assets,datetime,\"b \"\nr,a,,,,,2020-01-01T00:00:00Z,1\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	if strings.Contains(clustertest.MustRun(t, "import", "--print", file), `"b "`) {
		t.Errorf(gone, "a header")
	}
}
