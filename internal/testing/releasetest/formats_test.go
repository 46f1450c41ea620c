package releasetest

import (
	"archive/zip"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// Each file in releases is a cluster as that version left it after a
// crash, with a backup of its first node. None may ever be changed or removed.
// The keys and tokens in them were made for this test, and guard nothing.
const releases = "../../../cmd/tidewater/testdata/releases"

// crashedElsewhere lists those whose folders name the machine of their last processes. The others must start unaided.
var crashedElsewhere = []string{"0.3.0-dev.2.zip", "0.3.0-dev.3.zip", "0.4.0.zip", "0.5.0.zip", "0.6.0.zip"}

var newRelease = flag.String("release", "", "first add a cluster written by this checkout to "+releases+", under this version")

// releasedSpec has fixed ports, since they are in the signed roster.
var releasedSpec = cluster.Spec{Nodes: 3, Mirrors: true, Hosts: []string{"127.0.0.1"}, BasePort: 7900}

// batch is one write of the records numbered from first up to end, or their deletion if it has no title.
type batch struct {
	node, first, end int
	title            string
}

var releasedBatches = []batch{
	{0, 0, 19_000, "Bluff érosion"}, // a segment, with a word filter for the others to keep
	{0, 0, 4100, "oil sheen"},       // a list of deletions from it
	{1, 20_000, 20_005, "oil boom"},
	{0, 5000, 5002, ""}, // from here on, only in the logs
	{0, 19_000, 19_003, "eelgrass"},
	{0, 19_001, 19_002, ""},
	{1, 20_004, 20_005, ""},
}

func (b batch) write(t *testing.T, c *clustertest.Cluster) {
	n := c.Nodes[b.node]
	var lines []byte
	for i := b.first; i < b.end; i++ {
		if b.title == "" {
			clustertest.DeleteSite(t, n, fmt.Sprint("r", i))
			continue
		}
		lines = fmt.Appendf(lines, `{"type":"Feature","id":"r%d","geometry":{"type":"Point","coordinates":[%d,37]},`+
			`"properties":{"datetime":"%d-04-02T09:30:00Z","title":%q,"description":"plot%d sample%d","keywords":["survey"]}}`+"\n",
			i, -76+i/5000, 2000+i/4000, b.title, i/16, i)
	}
	if lines != nil {
		clustertest.Eventually(t, "a write is acknowledged", func() bool {
			_, err := client.Client{URL: n.URL, Token: n.Token}.Bulk(t.Context(), n.Archive, lines)
			return err == nil
		})
	}
}

// wipeFirstMirror keeps it from making up for what its node cannot read.
func wipeFirstMirror(t *testing.T, c *clustertest.Cluster) {
	clustertest.Check(t, os.RemoveAll(filepath.Join(c.NodeDir(c.Mirrors("")[0]), config.DataDir)))
}

func addRelease(t *testing.T, path string) {
	c := clustertest.NewOnPorts(t, releasedSpec)
	c.Up()
	c.Settle()
	clustertest.MustRun(t, "steward", "reset-witnesses", "--dir", c.Dir, "a0002", "--url", c.Nodes[0].URL)
	for _, b := range releasedBatches {
		b.write(t, c)
	}
	clustertest.Eventually(t, "each kind of file is there", func() bool {
		for _, pattern := range []string{
			"a0000/data/store/*.del", "a0000/data/summary/*.tier", "a0000/data/summary/checkpoint", "a0001/data/kept/*.layers",
		} {
			if names, _ := filepath.Glob(filepath.Join(c.Dir, pattern)); len(names) == 0 {
				return false
			}
		}
		return true
	})
	for i := range c.Nodes {
		c.Kill(i)
	}
	_, err := c.Down(c.Processes())
	clustertest.Check(t, err)
	clustertest.MustRun(t, "backup", "--allow-stale", "--dir", c.Folder(0), "--to", filepath.Join(c.Dir, "backup"))
	wipeFirstMirror(t, c)
	for _, n := range c.Processes() {
		clustertest.Check(t, os.Remove(filepath.Join(c.NodeDir(n), config.LogFile)))
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	clustertest.Check(t, err)
	archive := zip.NewWriter(file)
	clustertest.Check(t, archive.AddFS(os.DirFS(c.Dir)))
	clustertest.Check(t, archive.Close())
	clustertest.Check(t, file.Close())
}

func TestFoldersOfEveryReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	if *newRelease != "" {
		t.Run("add", func(t *testing.T) { addRelease(t, filepath.Join(releases, *newRelease+".zip")) })
	}
	entries, err := os.ReadDir(releases)
	clustertest.Check(t, err)
	for _, entry := range entries {
		t.Run(entry.Name(), func(t *testing.T) {
			archive, err := zip.OpenReader(filepath.Join(releases, entry.Name()))
			clustertest.Check(t, err)
			defer archive.Close()
			c := clustertest.Copy(t, archive, releasedSpec)
			if slices.Contains(crashedElsewhere, entry.Name()) {
				upAfterCrashElsewhere(t, c)
			} else {
				c.Up()
			}
			wantReleasedRecords(t, c)

			_, err = c.Down([]cluster.Node{c.Nodes[0], c.Mirrors("")[0]})
			clustertest.Check(t, err)
			wipeFirstMirror(t, c)
			clustertest.MustRun(t, "restore", "--dir", c.Folder(0), "--from", filepath.Join(c.Dir, "backup"))
			c.Up()
			wantReleasedRecords(t, c)
			batch{0, 30_000, 30_001, "new"}.write(t, c)
		})
	}
}

// upAfterCrashElsewhere starts a cluster, and vouches for each node that cannot see that its last process has ended.
func upAfterCrashElsewhere(t *testing.T, c *clustertest.Cluster) {
	ctx, cancel := context.WithCancel(t.Context())
	var operator sync.WaitGroup
	defer operator.Wait()
	defer cancel()
	operator.Go(func() {
		for clock.Sleep(ctx, 100*time.Millisecond) {
			for i, n := range c.Nodes {
				if strings.Contains(clustertest.TextAt(n.URL+"/readyz"), "may still be running") {
					clustertest.Run(t, "vouch", "--dir", c.Folder(i))
				}
			}
		}
	})
	c.Up()
}

func wantReleasedRecords(t *testing.T, c *clustertest.Cluster) {
	titles := map[int]string{}
	for _, b := range releasedBatches {
		for i := b.first; i < b.end; i++ {
			titles[i] = b.title
		}
	}
	for _, probe := range []struct {
		client.Search
		matches func(i int, title string) bool
	}{
		{client.Search{Keywords: []string{"survey"}}, func(int, string) bool { return true }},
		{client.Search{Q: "oil"}, func(_ int, title string) bool { return strings.HasPrefix(title, "oil") }},
		{client.Search{Q: "plot777"}, func(i int, _ string) bool { return i/16 == 777 }},
		{client.Search{Q: "eelg*"}, func(_ int, title string) bool { return title == "eelgrass" }},
		{client.Search{Q: `"bluff erosion"`, BBox: []float64{-75.5, 36, -74.5, 38}, Datetime: "2002-01-01T00:00:00Z/.."},
			func(i int, _ string) bool { return 8000 <= i && i < 10_000 }},
	} {
		want := map[string]string{}
		for i, title := range titles {
			if title != "" && probe.matches(i, title) {
				want[fmt.Sprint("r", i)] = title
			}
		}
		if got := clustertest.TitlesOf(t, c.Nodes[2].URL, probe.Search); !maps.Equal(got, want) {
			t.Errorf("%+v finds %d records that are not the %d written", probe.Search, len(got), len(want))
		}
	}
}
