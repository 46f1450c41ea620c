package sourcetest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// archive is a lone node, and the folder in which its operator works. That keeps what imports note.
type archive struct {
	t *testing.T
	*clustertest.Cluster
	node client.Client
	dir  string
}

// newArchive does not start the node.
func newArchive(t *testing.T) *archive {
	c := clustertest.New(t, cluster.Spec{Nodes: 1})
	return &archive{t, c, client.Client{URL: c.Nodes[0].URL, Token: c.Nodes[0].Token}, t.TempDir()}
}

func start(t *testing.T) *archive {
	a := newArchive(t)
	a.Up()
	return a
}

func (a *archive) run(args ...string) (code int, output string) {
	return a.runPlain(append(args, "--url", a.node.URL, "--token", a.node.Token)...)
}

// runPlain adds no flags.
func (a *archive) runPlain(args ...string) (code int, output string) {
	r := clustertest.Command{Args: args, Dir: a.dir, State: a.dir, Merged: true}.Run(a.t)
	return r.Code, r.Stdout
}

// asksWhoSees is in the refusal of a source's first import that does not say.
const asksWhoSees = "the archive has or had hidden ones"

// load runs an import, and checks its exit code and a part of its output. Unless that is asksWhoSees, it gives that question the laxest answer.
func (a *archive) load(code int, says string, args ...string) string {
	a.t.Helper()
	got, out := a.run(append([]string{"import"}, args...)...)
	if says != asksWhoSees && strings.Contains(out, asksWhoSees) {
		got, out = a.run(append([]string{"import", "--visibility", "public"}, args...)...)
	}
	if got != code || !strings.Contains(out, says) {
		a.t.Fatalf("%v: want %q and exit code %d, got %d:\n%.3000s", args, says, code, got, out)
	}
	return out
}

func (a *archive) file(name, text string) string {
	path := filepath.Join(a.dir, name)
	check(a.t, os.WriteFile(path+".new", []byte(text), 0o600))
	check(a.t, os.Rename(path+".new", path))
	return path
}

// records returns those of a source, or all of them, by id.
func (a *archive) records(source string) map[string]gjson.Result {
	page, err := a.node.List(a.t.Context(), a.Nodes[0].Archive, client.Selection{Source: source, All: source == "", Whole: true})
	check(a.t, err)
	records := map[string]gjson.Result{}
	for _, held := range page.Records {
		records[held.ID] = gjson.ParseBytes(held.Record)
	}
	return records
}

func (a *archive) holds(source string, want int) {
	a.t.Helper()
	if got := len(a.records(source)); got != want {
		a.t.Fatalf("the source %q has %d records, not %d", source, got, want)
	}
}

// numbered repeats a line, with each number from one up to before another in place of #.
func numbered(line string, from, to int) string {
	var text strings.Builder
	for i := from; i < to; i++ {
		text.WriteString(strings.ReplaceAll(line, "#", fmt.Sprint(i)) + "\n")
	}
	return text.String()
}

const feature = `{"type":"Feature","id":"r#","geometry":null,"properties":{"datetime":"2024-03-01T10:00:00Z","title":"Tern"}}`
