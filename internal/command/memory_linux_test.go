package command

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

// peakOf samples the anonymous memory of a process, in MiB, until done is closed.
func peakOf(t *testing.T, pid int, done <-chan struct{}) (peak int) {
	for {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		check(t, err)
		_, line, _ := strings.Cut(string(status), "RssAnon:")
		var kib int
		_, err = fmt.Sscan(line, &kib)
		check(t, err)
		peak = max(peak, kib>>10)
		select {
		case <-done:
			return peak
		case <-time.After(20 * time.Millisecond):
		}
	}
}

func TestABulkOfWordsThatNeverRepeatTakesBoundedMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("takes half a gigabyte")
	}
	t.Parallel()
	const mostMiB = 480 // the bulk has 63 MiB, and is charged 315
	var lines []byte
	dice := rand.New(rand.NewPCG(1, 1))
	for i := range 19_000 {
		lines = fmt.Appendf(lines, `{"type":"Feature","id":"r%d","geometry":{"type":"Point","coordinates":[-76,37]},`+
			`"properties":{"datetime":"2023-04-02T09:30:00Z","description":"`, i)
		for range 100 {
			lines = fmt.Appendf(lines, "%016x%016x ", dice.Uint64(), dice.Uint64())
		}
		lines = append(lines, "\"}}\n"...)
	}
	checkPeakOfBulk(t, lines, 300, mostMiB)
}

func TestABulkOfLongLinesTakesBoundedMemory(t *testing.T) {
	t.Parallel()
	var lines []byte
	dice := rand.New(rand.NewPCG(1, 1))
	for i := range 55_000 { // 8 MiB
		x, y := dice.IntN(301)-150, dice.IntN(121)-60
		lines = fmt.Appendf(lines, `{"type":"Feature","id":"r%d","geometry":{"type":"LineString","coordinates":[[%d,%d],[%d,%d]]},`+
			`"properties":{"datetime":"2023-04-02T09:30:00Z","title":"kelp survey"}}`+"\n", i, x, y, x+10+dice.IntN(11), y+10+dice.IntN(11))
	}
	checkPeakOfBulk(t, lines, 100, 160)
}

// checkPeakOfBulk gives the node a target of memory, so that its peak is not garbage.
func checkPeakOfBulk(t *testing.T, lines []byte, targetMiB, mostMiB int) {
	c := clustertest.New(t, cluster.Spec{Nodes: 1})
	serve := exec.Command(clustertest.Binary(t), "serve", "--dir", c.Folder(0), fmt.Sprint("--memory-mib=", targetMiB))
	serve.Env = append(serve.Environ(), "GOMAXPROCS=3")
	check(t, serve.Start())
	defer func() { _, _ = serve.Process.Kill(), serve.Wait() }()
	owner, done := newLedger(t, c.Nodes[0]), make(chan struct{})
	owner.write("first", 1)
	var err error
	go func() {
		defer close(done)
		_, err = owner.node.Bulk(t.Context(), owner.archive, lines)
		time.Sleep(5 * time.Second) // for what follows in the background
	}()
	peak := peakOf(t, serve.Process.Pid, done)
	check(t, err)
	if t.Logf("the bulk took the node to %d MiB", peak); peak > mostMiB {
		t.Errorf("that is more than %d", mostMiB)
	}
}
