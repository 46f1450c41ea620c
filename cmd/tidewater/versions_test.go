package main

import (
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/clustertest"
)

func TestNoVersionFallsOverARestart(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	c.Settle()
	shown := func() gjson.Result { return gjson.Get(textAt(c.Nodes[1].URL+"/network"), "members.0") }
	before := shown().Get("manifest_version").Uint()
	c.Kill(0)
	c.Kill(2) // so nobody has a manifest to tell of
	c.Kill(1)
	c.Launch(1)
	clustertest.Eventually(t, "the node serves", func() bool { return shown().Exists() })
	if after := shown(); before == 0 || after.Get("manifest_version").Uint() < before {
		t.Errorf("the version was %d, and now the entry is %s", before, after.Raw)
	}
}
