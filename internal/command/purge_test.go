package command

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// filesWith returns the files under dir that have a text, in any case.
func filesWith(t *testing.T, dir, text string) (names []string) {
	check(t, filepath.WalkDir(dir, func(name string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(name); bytes.Contains(bytes.ToLower(data), []byte(text)) {
			names = append(names, name)
		}
		return nil // a running node removes files meanwhile
	}))
	return names
}

func TestATakedownLeavesNoTraceInAnyMembersFiles(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	node := client.Client{URL: c.Nodes[0].URL, Token: c.Nodes[0].Token}
	lines := func(prefix string, n int) (ndjson []byte, secretIDs []string) {
		for i := range n {
			id, title, name := fmt.Sprint(prefix, i), "an ordinary survey of the northern shore", "depth"
			if i%50 == 0 {
				id, title, name = id+"-zqwitness", "statement of ZQWITNESS, signed ZQWITNESS", "signed_by_zqinformant"
				secretIDs = append(secretIDs, id)
			}
			ndjson = fmt.Appendf(ndjson, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","title":%q,%q:1}}`+"\n", id, title, name)
		}
		return ndjson, secretIDs
	}
	remove := []string{"delete", "--url", node.URL, "--token", node.Token, "--archive", "a0000"}
	for prefix, n := range map[string]int{"bulk": 2050, "logged": 3} {
		ndjson, ids := lines(prefix, n)
		clustertest.Eventually(t, "a write is acknowledged", func() bool {
			_, err := node.Bulk(t.Context(), "a0000", ndjson)
			return err == nil
		})
		for _, id := range ids {
			remove = append(remove, "--id", id)
		}
	}
	clustertest.MustRun(t, remove...)
	mirror := filepath.Join(c.Dir, c.Nodes[0].MirrorDir)
	clustertest.Eventually(t, "both machines have something to purge", func() bool {
		return filesWith(t, c.Folder(0), "zqwitness") != nil && filesWith(t, mirror, "zqwitness") != nil
	})
	clustertest.MustRun(t, "purge", "--dir", c.Folder(0))
	clustertest.MustRun(t, "purge", "--dir", mirror)
	if names := filesWith(t, c.Dir, "zqwitness"); names != nil {
		t.Errorf("traces are left in %v", names)
	}
	clustertest.Eventually(t, "no witness keeps the name of a property", func() bool { return filesWith(t, c.Dir, "zqinformant") == nil })
	check(t, os.Mkdir(filepath.Join(c.Folder(0), "data"+formerMark+"20270101"), 0o700))
	check(t, os.Mkdir(filepath.Join(c.Folder(0), "data-restoring-17"), 0o700))
	wantFailure(t, exitFailure, "a restore left data-restoring-17, data-until-20270101", "purge", "--dir", c.Folder(0))
	c.Stop(0)
	c.Stop(c.MirrorOf(0))
	wantFailure(t, exitFailure, "at its next start", "purge", "--dir", mirror)
	c.Launch(c.MirrorOf(0))
	clustertest.Eventually(t, "the mirror runs", func() bool { pid, _ := config.Running(mirror); return pid != 0 })
	wantFailure(t, exitFailure, "not in step with its node", "purge", "--dir", mirror)
}

func TestAStoppedNodeIsPurgedUnlessItsDataIsOld(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 1)
	l, dir, old := newLedger(t, c.Nodes[0]), c.Folder(0), filepath.Join(t.TempDir(), "old")
	l.write("kept", 3000)
	l.write("zqwitness", 1)
	clustertest.MustRun(t, "backup", "--dir", dir, "--to", old)
	l.delete("zqwitness0")
	c.Stop(0)
	clustertest.MustRun(t, "purge", "--dir", dir)
	if names := filesWith(t, dir, "zqwitness"); names != nil {
		t.Errorf("traces are left in %v", names)
	}
	c.Up()
	l.verify("a purge of the stopped node")

	c.Stop(0)
	check(t, os.RemoveAll(filepath.Join(dir, config.DataDir)))
	clustertest.MustRun(t, "restore", "--dir", dir, "--from", old)
	wantFailure(t, exitFailure, "has acknowledged", "purge", "--dir", dir)
	c.Launch(0)
	l.waitsFor("accept-loss")
	wantFailure(t, exitFailure, "has acknowledged", "purge", "--dir", dir)
}

func TestAPurgeLeavesNoEarlierSummary(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 1)
	node := client.Client{URL: c.Nodes[0].URL, Token: c.Nodes[0].Token}
	var ndjson []byte
	for i := range 9000 {
		ndjson = fmt.Appendf(ndjson, `{"type":"Feature","id":"r%d","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","title":"plot%[1]d site%[1]d"}}`+"\n", i)
	}
	_, err := node.Bulk(t.Context(), "a0000", ndjson)
	check(t, err)
	var tiers []string
	clustertest.Eventually(t, "hashes of the words are stored", func() bool {
		tiers, _ = filepath.Glob(filepath.Join(c.Folder(0), config.DataDir, "summary", "*.tier"))
		return tiers != nil
	})
	newLedger(t, c.Nodes[0]).delete("r7")
	c.Stop(0)
	clustertest.MustRun(t, "purge", "--dir", c.Folder(0))
	if _, err := os.Stat(tiers[0]); err == nil {
		t.Errorf("%s is still there", tiers[0])
	}
	c.Up()
	if found := clustertest.TitlesOf(t, node.URL, client.Search{Q: "plot7 OR plot8"}); len(found) != 1 {
		t.Errorf("found %v", found)
	}
}
