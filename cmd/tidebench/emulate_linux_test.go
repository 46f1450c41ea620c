package main

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func TestEmulateGivesEachProcessAMachineAndStopsThemAll(t *testing.T) {
	dir, program := filepath.Join(t.TempDir(), "net"), clustertest.Binary(t)
	err := execute(t, "emulate", "--dir", dir, "--program", program, "--nodes", "3", "--mirrors", "--links", "sites",
		"--", program, "cluster", "up", "--dir", dir)
	if errors.Is(err, os.ErrPermission) {
		t.Skip("needs root:", err)
	} else if err != nil {
		t.Fatal(err)
	}
	got := measure[emulated](t, dir, "emulate --program "+program+" --links sites --first true sleep 1")
	if got.Nodes.Mean == 0 || got.Mirrors.Mean == 0 || got.Lateness.Packets == 0 {
		t.Error(got)
	}
	c, err := cluster.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	if left, err := c.Down(c.Processes()); left > 0 || err != nil {
		t.Errorf("%d processes were left: %v", left, err)
	}
}
