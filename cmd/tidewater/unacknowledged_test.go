package main

import (
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/testing/cluster"
	"tidewater/internal/testing/cluster/clustertest"
)

func TestAFailedWriteThatWasReadStaysVisible(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	owner, reader := newLedger(t, c.Nodes[0]), newLedger(t, c.Nodes[1])
	reader.archive = owner.archive
	owner.write("saved", 1)
	clustertest.Eventually(t, "the mirror is named", func() bool {
		return gjson.Get(textAt(c.Nodes[1].URL+"/network"), "members.0.mirror.named").Bool()
	})
	c.Pause(c.MirrorOf(0))
	if owner.tryWrite("failed", 1) == nil {
		t.Fatal("the write was acknowledged without the mirror")
	}
	c.Kill(c.MirrorOf(0))
	read := func() (status int) {
		clustertest.Eventually(t, "the archive answers", func() bool {
			status = reader.item(http.MethodGet, "failed0")
			return status != http.StatusServiceUnavailable
		})
		return status
	}
	first := read()
	c.Kill(0)
	c.Launch(c.MirrorOf(0))
	if second := read(); first != http.StatusOK || second != http.StatusNotFound {
		t.Fatalf("got %d and then %d. If this known bug no longer shows, make this an ordinary test, and take it out of docs/known-issues.md", first, second)
	}
	t.Log("fails as expected: the node gave the record, and then its mirror a 404")
}
