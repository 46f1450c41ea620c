package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/testing/clustertest"
	"tidewater/internal/testing/tidebench/driver"
)

func tidebench(t *testing.T, dir, line string) (output string, err error) {
	t.Helper()
	var out bytes.Buffer
	root := newRootCommand()
	root.SetOut(&out)
	root.SetErr(&out)
	root.SetArgs(append(strings.Fields(line), "--dir", dir))
	err = root.ExecuteContext(t.Context())
	return out.String(), err
}

// measure runs a command that must succeed, and returns its one result.
func measure[Result any](t *testing.T, dir, line string) (result Result) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "result.json")
	if output, err := tidebench(t, dir, line+" --json "+path); err != nil {
		t.Fatalf("%s: %v\n%s", line, err, output)
	}
	data, err := os.ReadFile(path)
	if err := errors.Join(err, json.Unmarshal(data, &result)); err != nil {
		t.Fatal(err)
	}
	return result
}

func TestKitMeasuresAndChecksARealCluster(t *testing.T) {
	const run = "run --rate 100 --settle 0s --warmup 0s --duration 1s --mix field:7,bay,ids,common-phrase,everything"
	c := clustertest.Start(t, 4)
	if _, err := tidebench(t, c.Dir, run); err == nil || !strings.Contains(err.Error(), "tidebench load") {
		t.Errorf("a run before the load gave %v", err)
	}
	if got := measure[loadResult](t, c.Dir, "load --records 4000 --batch 300 --quiet"); got.Records != 4000 {
		t.Errorf("loaded %+v", got)
	}
	if got := measure[driver.Report](t, c.Dir, run+" --seed 1"); got.All.Checked < 50 || got.All.Complete == 0 || got.Upserts.Acked == 0 {
		t.Errorf("first run:\n%v", &got)
	}
	if got := measure[driver.Freshness](t, c.Dir, "fresh --words 2 --gap 0s --after"); got.Waits != 8 {
		t.Errorf("freshness: %v", &got)
	}
	if got := measure[driver.Freshness](t, c.Dir, "fresh --words 2 --gap 0s --after --first --among a0000"); got.Waits != 4 {
		t.Errorf("freshness of the first record: %v", &got)
	}

	// Two drivers share a run with a node down, over the writes of the runs before.
	baseline := filepath.Join(t.TempDir(), "baseline")
	if got := measure[driver.Report](t, c.Dir, run+" --seed 2 --save "+baseline); got.Counted["all"].Sent+got.Uncounted["all"].Sent != got.All.Sent {
		t.Errorf("baseline:\n%v", &got)
	}
	c.Kill(3)
	for _, line := range []string{run, "load --records 4000", "fresh"} {
		if _, err := tidebench(t, c.Dir, line); err == nil || !strings.Contains(err.Error(), "a0003 is not running") {
			t.Errorf("%s with a node down gave %v", line, err)
		}
	}
	logs := filepath.Join(c.Dir, "bench", "log-2-")
	for _, share := range []string{"0/2", "1/2"} {
		if output, err := tidebench(t, c.Dir, run+" --faults --avoid a0003 --seed 2 --share "+share); err != nil {
			t.Fatal(err, output)
		}
	}
	if got := measure[driver.Report](t, c.Dir, "report --faults "+logs+"0 "+logs+"1"); got.All.Checked < 50 || got.All.Partial == 0 {
		t.Errorf("shared run:\n%v", &got)
	}
	got := measure[driver.Report](t, c.Dir, "report --faults --down a0003 --baseline "+baseline+" "+logs+"0 "+logs+"1")
	if o := got.Outage; o.Compared == 0 || o.Ideal == 0 || o.Ideal == 1 {
		t.Errorf("outage:\n%v", &got)
	}
	if _, err := tidebench(t, c.Dir, "report "+logs+"0"); err == nil {
		t.Error("half a run was reported")
	}

	// Without its ledgers the oracle must object to the records that the runs wrote.
	ledgers, _ := filepath.Glob(filepath.Join(c.Dir, "bench", "writes-*"))
	for _, path := range ledgers {
		if err := os.Remove(path); err != nil {
			t.Fatal(err)
		}
	}
	if output, err := tidebench(t, c.Dir, "report "+logs+"0 "+logs+"1"); !errors.Is(err, errBroken) || !strings.Contains(output, "WRONG") {
		t.Errorf("unaccounted records gave %v\n%s", err, output)
	}
}

func TestBadFlagsAreNamed(t *testing.T) {
	for line, want := range map[string]string{
		"run --rate 0":     "--rate",
		"run --share 2/2":  "--share",
		"run --share 0/2":  "--seed",
		"load --batch 0":   "--batch",
		"fresh --words 0":  "--words",
		"load --records 5": "cluster.json",
	} {
		if _, err := tidebench(t, t.TempDir(), line); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want a mention of %s", line, err, want)
		}
	}
}

func TestClimbFindsTheHighestPassingRate(t *testing.T) {
	var out bytes.Buffer
	cmd := newRunCommand()
	cmd.SetOut(&out)
	o := runOptions{rates: []float64{100, 200, 400, 800}, refine: 2}
	err := o.climb(cmd, func(rate float64) (bool, error) { return rate <= 270 || rate == 800, nil })
	if err != nil || out.String() != "highest passing rate: 250\n" {
		t.Errorf("got %q, %v", &out, err)
	}
}
