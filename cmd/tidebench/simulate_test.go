package main

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidwall/gjson"
)

func execute(t *testing.T, args ...string) error {
	root := newRootCommand()
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	root.SetArgs(args)
	return root.ExecuteContext(t.Context())
}

func TestSimulateReportsEachStageAndRefusesBadInput(t *testing.T) {
	dir, results := filepath.Join(t.TempDir(), "corpus"), filepath.Join(t.TempDir(), "results")
	for line, want := range map[string]string{"simulate": "tidebench abridge", "simulate --rate 0": "--rate", "simulate --down 60": "--down", "abridge --searches 0": "at least one"} {
		if err := execute(t, append(strings.Fields(line), dir)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", line, err)
		}
	}
	if err := execute(t, "abridge", dir, "--nodes", "8", "--records", "4000", "--searches", "50"); err != nil {
		t.Fatal(err)
	}
	if err := execute(t, "simulate", dir, "--links", "thin,cut=0"); err == nil || !strings.Contains(err.Error(), "cut=FACTOR") {
		t.Errorf("bad links gave %v", err)
	}
	if err := execute(t, "simulate", dir, "--links", "thin", "--rate", "20", "--lead", "1s", "--duration", "2s", "--idle", "3s", "--down", "10", "--json", results); err != nil {
		t.Fatal(err)
	}
	lines, err := os.ReadFile(results)
	if got := gjson.GetBytes(lines, "..#.stage").Raw; err != nil || got != `["set-up","idle","all up","10% down"]` || gjson.GetBytes(lines, "..3.result.readiness.machines").Int() != 7 {
		t.Errorf("%v: %s", err, lines)
	}
}
