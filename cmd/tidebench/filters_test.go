package main

import (
	"testing"

	"tidewater/internal/testing/clustertest"
	"tidewater/internal/testing/tidebench/driver"
)

func TestFiltersAgreeWithAScanOnARealCluster(t *testing.T) {
	const run = "run --rate 200 --settle 0s --warmup 0s --duration 1s --mix where,where-here"
	c := clustertest.Start(t, 5)
	measure[loadResult](t, c.Dir, "load --corpus measured --records 10000 --quiet")
	if got := measure[driver.Report](t, c.Dir, run+" --seed 1"); got.All.Checked < 100 || got.All.Complete == 0 || got.Upserts.Acked == 0 {
		t.Errorf("with every node up:\n%v", &got)
	}
	c.Kill(1)
	if got := measure[driver.Report](t, c.Dir, run+" --seed 2 --faults --avoid a0001"); got.All.Checked < 100 || got.All.Partial == 0 || got.All.Complete == 0 {
		t.Errorf("with a node down:\n%v", &got)
	}
}
