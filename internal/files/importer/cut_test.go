package importer

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/pretty"

	"tidewater/internal/files/datafile"
)

func openText(t *testing.T, dir, text string) (*datafile.File, error) {
	path := filepath.Join(dir, "text")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return datafile.Open(t.Context(), path, datafile.Options{})
}

func TestNoListThatIsCutAtAnyBytePassesForWhole(t *testing.T) {
	const feature = `{"type":"Feature","id":"#","properties":{"date":"2024"}}`
	dir := t.TempDir()
	for _, between := range []string{",", ",\n", "\n,"} {
		var rows []string
		for _, id := range []string{"a", "b", "c"} {
			rows = append(rows, strings.Replace(feature, "#", id, 1))
		}
		edge := strings.Trim(between, ",")
		list := "[" + edge + strings.Join(rows, between) + edge + "]"
		for _, whole := range []string{list, `{"type":"FeatureCollection","features":` + list + "}", `{"features":` + list + `,"type":"FeatureCollection"}`, string(pretty.Pretty([]byte(list)))} {
			for size := range len(strings.TrimSpace(whole)) {
				im, err := openText(t, dir, whole[:size])
				if err != nil {
					continue
				}
				p := newPlan(im, new(Uploader), &Load{Source: "s", Sync: true})
				if err := p.readRows(t.Context()); err == nil && p.doubt() == nil {
					t.Errorf("%q passes for whole", whole[:size])
				}
				p.close()
				im.Close()
			}
		}
	}
}
