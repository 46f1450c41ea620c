package command

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// A delete reaches the node's disk and not its mirror's. No second attempt may then find that there is nothing to do.
// Only a node that is not paired shows such a delete.
func TestARetryIsNotToldDoneByAnUnacknowledgedDelete(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true, Adjust: func(_ int, s *config.Settings) { s.Pledge = "anything" }})
	c.Up()
	o, l := ownerOf(t, c, 0), newLedger(t, c.Nodes[0])
	kept := "id,date,title\n1,2020-01-01,dune\n"
	o.expect(0, "2 added", "import", "--source", "log", o.file("log.csv", kept+"2,2020-01-02,bluff\n"))
	o.expect(0, "1 added", "import", "--source", "old", o.file("old.csv", "id,date,title\n3,2020-01-03,ramp\n"))
	shorter := o.file("log.csv", kept)
	listed, err := o.node.List(t.Context(), o.archive, client.Selection{Search: client.Search{IDs: []string{"2", "3"}}})
	check(t, err)

	c.Pause(c.MirrorOf(0))
	_, err = o.node.Delete(t.Context(), o.archive, []sources.Version{listed.Records[0].Version, listed.Records[1].Version})
	c.Kill(c.MirrorOf(0))
	if err == nil || l.item(http.MethodGet, "3") != http.StatusNotFound {
		t.Fatalf("the delete should be applied and not acknowledged: %v", err)
	}

	retries := [][]string{
		{"delete", "--source", "old"},
		{"delete", "ramp"},
		{"delete", "--dry-run", "ramp"},
		{"import", "--source", "log", shorter},
		{"import", "--source", "log", "--dry-run", shorter},
		{"import", "--source", "log", "--sync", shorter},
		{"import", "--source", "log", "--sync", "--dry-run", shorter},
	}
	for _, args := range retries {
		if r := o.run(append(args, "--retry-for", "1ms")...); r.Code == 0 || !strings.Contains(r.Stderr, "not acknowledged") {
			t.Errorf("%v without the mirror: exit code %d\n%s%s", args, r.Code, r.Stdout, r.Stderr)
		}
	}
	if _, err := o.node.List(t.Context(), o.archive, client.Selection{Source: "old"}); err == nil {
		t.Error("the node lists what its mirror lacks")
	}
	if status := l.item(http.MethodDelete, "3"); status != http.StatusServiceUnavailable {
		t.Errorf("a second DELETE has status %d", status)
	}

	c.Up()
	for _, args := range retries {
		o.expect(0, "", args...)
	}
	c.Kill(0)
	check(t, os.RemoveAll(filepath.Join(c.Folder(0), config.DataDir)))
	c.Up()
	o.holds("id", "1")
}
