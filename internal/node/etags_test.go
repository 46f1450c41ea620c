package node

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/model/record"
	"tidewater/internal/node/config"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/clustertest"
)

func TestASearchForETagsFetchesNoRecords(t *testing.T) {
	inAlliance(t, 3, func(t *testing.T, a *alliance) {
		var ops []store.Op
		want := map[string]string{}
		for i := range 8 { // several pieces
			r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":"dune","data":"%s"}}`,
				i, strings.Repeat("x", i*100_000)))
			must(t, err)
			op := put("dune", r.ID)[0]
			op.Record = r
			ops, want[r.ID] = append(ops, op), record.ETag(r.JSON)
		}
		req := searchFor("dune", a.machines[0].mustWrite(ops))
		req.ETags = true
		r := a.machines[1].node().Search(t.Context(), req)
		if r.Coverage.Status != coverage.Complete || len(r.Hits) != len(want) {
			t.Fatalf("%d hits, and %+v", len(r.Hits), r.Coverage)
		}
		for _, hit := range r.Hits {
			if string(hit.Body) != want[hit.ID] {
				t.Errorf("%s came as %.60s", hit.ID, hit.Body)
			}
		}
	})
}

func TestAMirrorIsNotAskedWhetherARecordWasDeleted(t *testing.T) {
	t.Parallel()
	ports, err := cluster.ReservePorts(12, 0)
	must(t, err)
	t.Cleanup(ports.Release)
	c, err := cluster.Init(t.TempDir(), cluster.Spec{Nodes: 3, Mirrors: true, BasePort: ports.Base})
	must(t, err)
	for _, m := range c.Mirrors("") {
		cfg, err := config.LoadMirror(c.NodeDir(m))
		must(t, err)
		mirror, err := OpenMirror(c.NodeDir(m), cfg, &config.Config{Dir: c.NodeDir(m), OfMirror: true}, cannotMend, logOf(t, m.Archive))
		must(t, err)
		inBackground(t, func(ctx context.Context) error { return mirror.Run(ctx, func(uint64) {}) })
	}
	nodes := make([]*Node, len(c.Nodes))
	for i, n := range c.Nodes {
		nodes[i], _ = startInFolder(t, c.NodeDir(n))
	}
	var token planner.Token
	clustertest.Eventually(t, "the write is acknowledged", func() bool {
		token, err = write(t.Context(), nodes[0], put("dune", "a"))
		return err == nil
	})
	clustertest.Eventually(t, "the mirror is named", func() bool { m := nodes[1].Members()[0].Mirror; return m != nil && m.Named })
	req, answers := searchFor("dune", token), 0
	req.Undeleted = time.Millisecond
	clustertest.Eventually(t, "many searches are complete", func() bool {
		for ; answers < 200; answers++ {
			if r := nodes[1].Search(t.Context(), req); r.Coverage.Status != coverage.Complete {
				return false
			} else if len(r.Hits) != 1 {
				t.Fatal("a record that nobody deleted is left out")
			}
		}
		return true
	})
}
