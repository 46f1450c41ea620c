package command

import (
	"net/http"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func TestAFailedWriteThatWasReadStaysVisible(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	owner, reader := newLedger(t, c.Nodes[0]), newLedger(t, c.Nodes[1])
	reader.archive = owner.archive
	owner.write("saved", 1)
	clustertest.Eventually(t, "the mirror is named", func() bool {
		return gjson.Get(clustertest.TextAt(c.Nodes[1].URL+"/network"), "members.0.mirror.named").Bool()
	})
	c.Pause(c.MirrorOf(0))
	c.Pause(1)
	c.Pause(2)
	if owner.tryWrite("failed", 1) == nil {
		t.Fatal("the write was acknowledged without the mirror or a witness")
	}
	c.Kill(c.MirrorOf(0))
	c.Resume(1)
	c.Resume(2)
	read := func() (status int) {
		clustertest.Eventually(t, "the archive answers", func() bool {
			status = reader.item(http.MethodGet, "failed0")
			return status != http.StatusServiceUnavailable
		})
		return status
	}
	clustertest.Eventually(t, "the write shows", func() bool { return read() == http.StatusOK })
	c.Kill(0)
	c.Launch(c.MirrorOf(0))
	if status := read(); status != http.StatusOK {
		t.Errorf("the node gave the record, and then its mirror a %d", status)
	}
}
