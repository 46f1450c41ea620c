package recipes

import (
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/testing/clustertest"
)

// Only root can fill a disk. A node whose reserve is a folder refuses records at the same step.
func TestTheMirrorTakesTheRecordsThatItsNodeCannotStore(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	if err := os.MkdirAll(filepath.Join(c.Folder(0), config.DataDir, datadir.ReserveFile), 0o700); err != nil {
		t.Fatal(err)
	}
	c.Up()
	n := c.Nodes[0]
	node := client.Client{URL: n.URL, Token: n.Token}
	clustertest.Eventually(t, "a record that is sent to the node is taken", func() bool {
		_, err := node.Bulk(t.Context(), n.Archive, []byte(`{"type":"Feature","id":"a","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`))
		return err == nil
	})
}
