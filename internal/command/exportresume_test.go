package command

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestAnExportResumesAndCanBeCited(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 2})
	path := filepath.Join(c.Folder(1), config.SettingsFile)
	settings, err := os.ReadFile(path)
	check(t, err)
	check(t, os.WriteFile(path, []byte(strings.Replace(string(settings), `license = ""`, `license = "CC-BY-4.0"`, 1)), 0o600))
	c.Up()
	var table strings.Builder
	for i := range 6000 {
		fmt.Fprintf(&table, "r%d,2020-01-%02d\n", i, 1+i%28)
	}
	for i := range 2 {
		o := ownerOf(t, c, i)
		o.expect(0, "6000 added", "import", o.file("log.csv", "id,date\n"+table.String()))
	}
	c.Settle()

	var searches atomic.Int32
	node, _ := url.Parse(c.Nodes[0].URL)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/search" && searches.Add(1) == 9 {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	}))
	defer proxy.Close()
	out, export := filepath.Join(t.TempDir(), "all.ndjson"), []string{"export", "--url", proxy.URL, "--format", "ndjson", "--archive", "a0000,a0001"}
	wantFailure(t, exitFailure, "--resume", append(export, "-o", out)...)
	wantFailure(t, exitFailure, "another search", append(export, "-o", out, "--resume", "oil")...)
	clustertest.MustRun(t, append(export, "-o", out, "--resume")...)

	got, _ := os.ReadFile(out)
	if string(got) != clustertest.MustRun(t, append(export, "--min-coverage", "0.9")...) {
		t.Error("the export differs from one that pages through both archives together")
	}
	receipt, _ := os.ReadFile(out + receiptSuffix)
	want := fmt.Sprintf(`["%x",[6000,6000],"CC-BY-4.0",["a0000","a0001"]]`, sha256.Sum256(got))
	if gjson.GetBytes(receipt, "[sha256,archives.#.records,archives.1.license,search.collections]|@ugly").Raw != want {
		t.Errorf("the receipt is %s", receipt)
	}
	if left, _ := filepath.Glob(out + "*"); len(left) != 2 {
		t.Errorf("it left %v", left)
	}
}
