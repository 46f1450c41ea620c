package command

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// catalogue is a STAC API with pages of one Item. It fails at the page broken, unless that is 0.
type catalogue struct{ items, broken atomic.Int64 }

func (c *catalogue) serve(t *testing.T, items int64) (url string) {
	c.items.Store(items)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := strconv.ParseInt(r.FormValue("page"), 10, 64)
		if n > 0 && n == c.broken.Load() {
			http.NotFound(w, r)
			return
		}
		rel := map[bool]string{true: "next", false: "self"}[n+1 < c.items.Load()]
		fmt.Fprintf(w, `{"type":"FeatureCollection","features":[{"type":"Feature","id":"s%d","collection":"c","geometry":null,
			"properties":{"datetime":"2020-01-01T10:%02[1]d:00Z"}}],"links":[{"rel":%q,"href":"?page=%d"}]}`, n, rel, n+1)
	}))
	t.Cleanup(server.Close)
	return server.URL + "/search"
}

func TestImportTakesAnAddress(t *testing.T) {
	t.Parallel()
	o, stac := ownerOf(t, clustertest.Start(t, 1), 0), new(catalogue)
	url := stac.serve(t, 20)
	o.expect(0, "20 added", "import", url)
	stac.broken.Store(17)
	o.expect(exitFailure, "page 18", "import", "--sync", "--no-backup", url)
	stac.items.Store(16)
	o.expect(0, "16 unchanged, 4 deleted", "import", "--sync", "--no-backup", url)
}

func TestANodeFollowsAnAddressAndACommand(t *testing.T) {
	t.Parallel()
	c, stac := clustertest.New(t, cluster.Spec{Nodes: 1}), new(catalogue)
	o, path := ownerOf(t, c, 0), filepath.Join(c.Folder(0), config.SettingsFile)
	settings, err := os.ReadFile(path)
	check(t, err)
	set := func(sources string) {
		check(t, os.WriteFile(path, fmt.Appendf(nil, "%s\n[[source]]\n%s", settings, sources), 0o600))
	}
	for want, source := range map[string]string{
		"at least a second": "name = 'a'\nevery = 10\ncommand = ['true']",
		"exactly one":       "name = 'a'\nevery = '1m'",
		"visibility":        "name = 'a'\nevery = '1m'\ncommand = ['true']\nvisibility = 'secret'",
		"the same name":     "name = 'a'\nevery = '1m'\ncommand = ['true']\n[[source]]\nname = 'a'",
	} {
		set(source)
		wantFailure(t, exitFailure, want, "serve", "--dir", c.Folder(0))
	}

	script := func(text string) { check(t, os.Rename(o.file("new", text), filepath.Join(o.dir, "rows.sh"))) }
	script(`printf 'id,date\na,2020-01-02\nb,2020-01-03\n'`)
	set(fmt.Sprintf("name = 'stac'\nevery = '1s'\nno_backup = true\nurl = %q\n[[source]]\nname = 'log'\nevery = '1s'\nno_backup = true\ncommand = ['sh', %q]",
		stac.serve(t, 10), filepath.Join(o.dir, "rows.sh")))
	c.Up()
	await := func(records int64, failing int) {
		t.Helper()
		clustertest.Eventually(t, fmt.Sprint(records, " records and ", failing, " failing"), func() bool {
			status := o.run("status").Stdout
			page, err := o.node.Search(t.Context(), client.Search{Count: true, MinCoverage: 1})
			return err == nil && page.Matched != nil && *page.Matched == records && strings.Count(status, "FAILING") == failing && strings.Count(status, "last success") == 2
		})
	}
	await(12, 0)
	stac.broken.Store(5)
	script(`printf 'id,date\na,2020-01-02\n'; echo secret-host is gone >&2; exit 1`)
	await(12, 2)
	if text := clustertest.TextAt(o.node.URL+"/network") + clustertest.TextAt(o.node.URL+"/metrics"); strings.Contains(text, "secret-host") || !strings.Contains(text, `source_failing{source="log"} 1`) {
		t.Errorf("a visitor gets %s", text)
	}
	stac.items.Store(3)
	script(`printf 'id,date\na,2020-01-02\n'`)
	await(11, 1) // the catalogue has lost most of its items
	stac.broken.Store(0)
	stac.items.Store(7)
	await(8, 0)
}
