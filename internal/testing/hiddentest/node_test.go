package hiddentest

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func check(t *testing.T, err error) {
	if t.Helper(); err != nil {
		t.Fatal(err)
	}
}

// node is a member, and the folder in which its operator works.
type node struct {
	t *testing.T
	cluster.Node
	folder, work string
}

func nodeOf(t *testing.T, c *clustertest.Cluster, i int) node {
	return node{t, c.Nodes[i], c.Folder(i), t.TempDir()}
}

func (n node) call(method, path, token, body string) (status int, reply string) {
	status, reply, _ = n.exchange(method, path, token, body)
	return status, reply
}

// lastWrite returns the value of after that makes a search wait for all that the archive has.
func (n node) lastWrite() (after string) {
	clustertest.Eventually(n.t, "the node lists its records", func() bool {
		_, _, header := n.exchange(http.MethodPost, "/collections/"+n.Archive+"/list", n.Token, `{"all":true,"ids_only":true}`)
		after = header.Get("Tidewater-Write")
		return after != ""
	})
	return after
}

func (n node) exchange(method, path, token, body string) (status int, reply string, _ http.Header) {
	req, err := http.NewRequestWithContext(n.t.Context(), method, n.URL+path, strings.NewReader(body))
	check(n.t, err)
	if token != "" {
		req.Header.Set("Authorization", "Bearer "+token)
	}
	resp, err := http.DefaultClient.Do(req)
	check(n.t, err)
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	check(n.t, err)
	return resp.StatusCode, string(text), resp.Header
}

// write repeats a request to the node's archive while it is not acknowledged.
func (n node) write(want int, method, path, body string) (reply string) {
	n.t.Helper()
	var status int
	clustertest.Eventually(n.t, "the node takes a write", func() bool {
		status, reply = n.call(method, "/collections/"+n.Archive+path, n.Token, body)
		return status != http.StatusServiceUnavailable
	})
	if status != want {
		n.t.Fatalf("%s %s %.300s: %d %s", method, path, body, status, reply)
	}
	return reply
}

func (n node) patch(id, name, value string) {
	n.t.Helper()
	n.write(http.StatusOK, http.MethodPatch, "/items/"+id, fmt.Sprintf(`{"properties":{%q:%q}}`, name, value))
}

// sees returns the properties of each record of an archive that a reader finds at the node, or nil if the answer is not complete.
// The deadline is short, since the next hiding waits for it.
func (n node) sees(owner node, token string) map[string]gjson.Result {
	_, reply := n.call(http.MethodGet, "/search?limit=1000&deadline_ms=250&collections="+owner.Archive+"&after="+owner.lastWrite(), token, "")
	if gjson.Get(reply, "coverage.status").Str != "complete" {
		return nil
	}
	records := map[string]gjson.Result{}
	for _, f := range gjson.Get(reply, "features").ForEach {
		records[f.Get("id").Str] = f.Get("properties")
	}
	return records
}

func (n node) file(name, text string) string {
	path := filepath.Join(n.work, name)
	check(n.t, os.WriteFile(path+".new", []byte(text), 0o600))
	check(n.t, os.Rename(path+".new", path))
	return path
}

// load runs an import, and checks its exit code and a part of its output.
func (n node) load(code int, says string, args ...string) {
	n.t.Helper()
	r := n.tryLoad(args...)
	if strings.Contains(r.Stderr, "the archive has or had hidden ones") { // the laxest answer to a first import's question
		r = n.tryLoad(append([]string{"--visibility", "public"}, args...)...)
	}
	if r.Code != code || !strings.Contains(r.Stdout+r.Stderr, says) {
		n.t.Fatalf("%v: want %q and exit code %d, got %+v", args, says, code, r)
	}
}

func (n node) tryLoad(args ...string) clustertest.Result {
	return clustertest.Run(n.t, append([]string{"import", "--url", n.URL, "--token", n.Token}, args...)...)
}

// publish ends the holding back of a source's records that have some words.
func (n node) publish(source string, words ...string) {
	n.t.Helper()
	clustertest.MustRun(n.t, append([]string{"publish", "--url", n.URL, "--token", n.Token, "--source", source}, words...)...)
}

// follow adds a source to the settings of a node that has yet to start.
func (n node) follow(name, path, more string) {
	settings := filepath.Join(n.folder, config.SettingsFile)
	text, err := os.ReadFile(settings)
	check(n.t, err)
	check(n.t, os.WriteFile(settings, fmt.Appendf(text, "\n[[source]]\nname = %q\nevery = \"1s\"\ncommand = [\"cat\", %q]\n%s\n", name, path, more), 0o600))
}
