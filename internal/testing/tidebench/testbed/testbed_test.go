package testbed

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"testing"

	"tidewater/internal/local/corpus"
	"tidewater/internal/testing/tidebench/mix"
	"tidewater/internal/testing/tidebench/oracle"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var spec = corpus.Spec{Seed: 1, Archives: 1, Records: 10}

func loaded(t testing.TB) *Cluster {
	dir := t.TempDir()
	must(t, os.WriteFile(filepath.Join(dir, "cluster.json"), []byte(`{"nodes":[{"archive":"a0000","dir":"."}]}`), 0o600))
	c, err := Open(dir)
	must(t, err)
	must(t, c.SetCorpus(spec))
	return c
}

func version(index uint64, stamp int64) corpus.Version {
	return corpus.Version{Key: corpus.Key{Index: index}, Stamp: stamp}
}

// written returns a ledger in which a batch is acknowledged after a delete was sent.
func written(t testing.TB, c *Cluster) []byte {
	ledger, err := c.NewLedger()
	must(t, err)
	batch := mix.Write{Versions: []corpus.Version{version(1, 100), version(2, 101)}}
	must(t, ledger.Sending(batch, 5))
	must(t, ledger.Sending(mix.Write{Versions: []corpus.Version{version(3, 102)}, Delete: true}, 6))
	must(t, ledger.Acknowledged(batch, 7))
	must(t, ledger.Close())
	data, err := os.ReadFile(ledger.file.Name())
	must(t, err)
	return data
}

func TestLedgerSurvivesATornTailAndFindsDamage(t *testing.T) {
	c := loaded(t)
	data := written(t, c)
	changes, err := c.Changes()
	must(t, err)
	if want := []oracle.Change{
		{Version: version(1, 100), Sent: 5, Acked: 7},
		{Version: version(2, 101), Sent: 5, Acked: 7},
		{Version: version(3, 102), Delete: true, Sent: 6, Acked: oracle.Never},
	}; !slices.Equal(changes, want) {
		t.Errorf("got %v, want %v", changes, want)
	}
	if changes, err := appendChanges(nil, data[:len(data)-1], 1); err != nil || changes[0].Acked != oracle.Never {
		t.Errorf("torn: %v, %v", changes, err)
	}
	for i := range data {
		data[i] ^= 1
		if _, err := appendChanges(nil, data, 1); err == nil {
			t.Errorf("damage at byte %d went unseen", i)
		}
		data[i] ^= 1
	}
}

func TestOnlyACheckableLoadIsAllowed(t *testing.T) {
	c := loaded(t)
	must(t, c.SetCorpus(spec))
	if c.SetCorpus(corpus.Spec{Seed: 2, Archives: 1, Records: 10}) == nil {
		t.Error("another corpus was allowed")
	}
	if written(t, c); c.SetCorpus(spec) == nil {
		t.Error("a load over later writes was allowed")
	}
}

func TestProcessesAreFoundByPidFile(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("needs /proc")
	}
	c, pid := loaded(t), strconv.Itoa(os.Getpid())
	must(t, os.WriteFile(filepath.Join(c.dir, "pid"), []byte(pid+"\n"), 0o600))
	if got := c.Processes(); got[pid].AnonMiB <= 0 {
		t.Errorf("got %v", got)
	}
	c.Nodes[0].Dir, c.Nodes[0].MirrorDir = "stopped", "."
	if got := c.Processes(); got[pid].AnonMiB <= 0 {
		t.Errorf("of a mirror, got %v", got)
	}
}

func FuzzLedger(f *testing.F) {
	f.Add(written(f, loaded(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if changes, _ := appendChanges(nil, data, 1); len(changes)*entrySize > len(data) {
			t.Errorf("%d changes in %d bytes", len(changes), len(data))
		}
	})
}
