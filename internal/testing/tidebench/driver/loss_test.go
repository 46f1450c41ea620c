package driver

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
	"tidewater/internal/testing/tidebench/testbed"
)

// threeArchives has a node on x, a node on x with a mirror on y, and a node on y with shelves on x and z.
func threeArchives(t *testing.T) *testbed.Cluster {
	dir := t.TempDir()
	const list = `{"nodes":[{"url":"http://x:1"},{"url":"http://x:2","mirror_url":"http://y:2"},
		{"url":"http://y:3","shelves":[{"url":"http://x:4"},{"url":"http://z:4"}]}]}`
	if err := os.WriteFile(filepath.Join(dir, "cluster.json"), []byte(list), 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := testbed.Open(dir)
	if err == nil {
		err = c.SetCorpus(corpus.Spec{Name: corpus.Field, Seed: 1, Archives: 3, Records: 300})
	}
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestOnlySearchesThatNeededALostCopyAreSetApart(t *testing.T) {
	c, log := threeArchives(t), NewLog(Plan{Duration: 20 * time.Second})
	log.Searches["any"] = []Outcome{
		{Second: 15, Status: complete},
		{Second: 2, Status: refused, Missing: []uint16{0}}, // before the loss
		{Second: 15, Status: refused, Missing: []uint16{0}},
		{Second: 15, Status: refused, Missing: []uint16{1}}, // its mirror should have answered
		{Second: 15, Status: refused, Missing: []uint16{2}},
		{Second: 15, Status: failed, Planner: 0, Latency: 5 * time.Second},
		{Second: 15, Status: failed, Planner: 2, Latency: 5 * time.Second},
	}
	for copies, want := range map[int]Loss{
		1: {Hosts: 1, Archives: 2, Needed: 2, Sent: 1, Others: 4, Good: 0.25, Late: 1},
		2: {Hosts: 1, Archives: 1, Needed: 1, Sent: 1, Others: 5, Good: 0.2, Late: 1},
	} {
		c.ShelfCopies = copies
		r, err := AssessJudged(c, log, nil, Standard{Limit: time.Second, Lost: map[string]int32{"x": 10}})
		if err != nil || *r.Loss != want || r.All.Good != 1.0/7 || r.All.Late != 2 {
			t.Errorf("with %d copies: %v, %v", copies, r, err)
		}
	}
}

func TestALostLedgerIsWorkedOutFromItsPlan(t *testing.T) {
	c := threeArchives(t)
	plan := Plan{Mix: "field", Seed: 4, Rate: 50, Writes: 5, Warmup: time.Second, Duration: 2 * time.Second, Share: 1, Shares: 2, From: 1.7e15}
	records, _, _ := c.Corpus()
	m, _ := mix.New(records, plan.Mix, plan.Seed)
	var want []oracle.Change
	_ = (&run{Plan: plan, mix: m, from: plan.from()}).drawWrites(t.Context(), func(w mix.Write, due time.Time) {
		for _, v := range w.Versions {
			want = append(want, oracle.Change{Version: v, Delete: w.Delete, Sent: due.UnixMicro(), Acked: oracle.Never})
		}
	})
	if err := Replay(t.Context(), c, plan); err != nil {
		t.Fatal(err)
	}
	got, err := c.Changes()
	if err != nil || len(got) != len(want) || len(want) < 100 {
		t.Fatalf("%d changes for %d, %v", len(got), len(want), err)
	}
	for i := range got {
		if got[i] != want[i] {
			t.Fatalf("got %+v, want %+v", got[i], want[i])
		}
	}
}
