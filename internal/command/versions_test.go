package command

import (
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/clustertest"
)

// The node cannot tell this restart from one on a snapshot, whose saved versions are old.
func TestNoVersionFallsOverARestart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	c.Settle()
	shown := func() gjson.Result { return gjson.Get(clustertest.TextAt(c.Nodes[1].URL+"/network"), "members.0") }
	clustertest.Eventually(t, "it shows a version", func() bool { return shown().Get("manifest_version").Exists() })
	before := shown().Get("manifest_version").Uint()
	c.Kill(0)
	c.Kill(2) // so nobody has a manifest to tell of
	c.Kill(1)
	c.Launch(1)
	clustertest.Eventually(t, "the node serves", func() bool { return shown().Exists() })
	if network := clustertest.TextAt(c.Nodes[1].URL + "/network"); strings.Contains(network, "manifest_version") {
		t.Errorf("it shows a version that nobody has confirmed: %s", network)
	}
	c.Up()
	clustertest.Eventually(t, "it shows every version", func() bool {
		return strings.Count(clustertest.TextAt(c.Nodes[1].URL+"/network"), "manifest_version") == 3
	})
	if after := shown(); after.Get("manifest_version").Uint() < before {
		t.Errorf("the version was %d, and now the entry is %s", before, after.Raw)
	}
}
