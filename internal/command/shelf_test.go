package command

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// shelvedArchive is a running archive with 300 records from a file, most of which are on three shelves.
type shelvedArchive struct {
	*clustertest.Cluster
	t    *testing.T
	node client.Client
	file string
	want map[string]string // titles, by id
}

func newShelvedArchive(t *testing.T, spec cluster.Spec) *shelvedArchive {
	spec.Shelves, spec.HeadRecords = []int{3}, new(int64(5))
	a := &shelvedArchive{Cluster: clustertest.New(t, spec), t: t, file: filepath.Join(t.TempDir(), "surveys.csv"), want: map[string]string{}}
	a.node = client.Client{URL: a.Nodes[0].URL, Token: a.Nodes[0].Token}
	a.Up()
	for i := range 300 {
		a.want[fmt.Sprint("r", i)] = "an ordinary survey"
	}
	a.want["r7"] = "statement of zqwitness"
	a.sync()
	a.await("the records are shelved", func(s *schema.Shelves) bool { return s.ShelvedRecords > 290 && s.Short == 0 })
	return a
}

// sync makes the archive's records those that are wanted.
func (a *shelvedArchive) sync() {
	csv := "id,time,title\n"
	for id, title := range a.want {
		csv += fmt.Sprintf("%s,2%03s-01-01,%s\n", id, id[1:], title)
	}
	check(a.t, os.WriteFile(a.file, []byte(csv), 0o600))
	clustertest.MustRun(a.t, "import", "--url", a.node.URL, "--token", a.node.Token, "--id", "id", "--time", "time", "--title", "title", "--sync", "--whole", a.file)
}

func (a *shelvedArchive) await(what string, holds func(*schema.Shelves) bool) {
	a.t.Helper()
	clustertest.Eventually(a.t, what, func() bool {
		network, err := a.node.Network(a.t.Context())
		return err == nil && network.Shelves != nil && holds(network.Shelves)
	})
}

func (a *shelvedArchive) wantRecordsAt(node int) {
	a.t.Helper()
	got := map[string]string{}
	for key, title := range clustertest.TitlesOf(a.t, a.Nodes[node].URL, client.Search{Limit: 1000}) {
		got[key[strings.LastIndex(key, "r"):]] = title
	}
	if !maps.Equal(got, a.want) {
		a.t.Fatalf("the archive has %d records of %d: %v", len(got), len(a.want), got)
	}
}

func (a *shelvedArchive) wipe(processes ...cluster.Node) {
	a.StopProcesses(processes...)
	for _, p := range processes {
		check(a.t, os.RemoveAll(filepath.Join(a.NodeDir(p), config.DataDir)))
	}
}

func TestAShelvedArchiveIsSyncedPurgedAndServedByItsMirror(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := newShelvedArchive(t, cluster.Spec{Nodes: 4, Mirrors: true})
	shelves := a.Shelves("")
	a.wipe(shelves[0])
	delete(a.want, "r7")
	a.want["r8"] = "corrected"
	a.sync()
	a.wantRecordsAt(0)
	a.Up()
	if filesWith(t, a.Dir, "zqwitness") == nil {
		t.Fatal("there is nothing to purge")
	}
	clustertest.MustRun(t, "shelf", "retire", "--dir", a.Folder(0), "--addr", shelves[1].PeerAddr)
	wantFailure(t, exitFailure, "add another first", "shelf", "retire", "--dir", a.Folder(0), "--addr", shelves[2].PeerAddr)
	clustertest.MustRun(t, "purge", "--dir", a.Folder(0))
	clustertest.MustRun(t, "purge", "--dir", a.Folder(a.MirrorOf(0)))
	if names := filesWith(t, a.Dir, "zqwitness"); names != nil {
		t.Errorf("traces are left in %v", names)
	}
	a.await("the shelf is retired", func(s *schema.Shelves) bool { return s.Shelves[1].State == "retired" })
	if status := clustertest.MustRun(t, "status", "--url", a.node.URL); !strings.Contains(status, "retired") {
		t.Errorf("status says:\n%s", status)
	}
	a.StopProcesses(a.Nodes[0], shelves[1], shelves[2])
	clustertest.Eventually(t, "the mirror answers", func() bool {
		page, err := (&client.Client{URL: a.Nodes[1].URL}).Search(t.Context(), client.Search{Limit: 1000})
		return err == nil && len(page.Features) == len(a.want)
	})
	a.wantRecordsAt(1)
}

func TestAShelvedArchiveIsRestoredOntoEmptyMachines(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := newShelvedArchive(t, cluster.Spec{Nodes: 1})
	for _, flag := range []string{"--to", "--into"} {
		saved := filepath.Join(t.TempDir(), "saved")
		a.StopProcesses(a.Shelves("")[0])
		clustertest.MustRun(t, "backup", "--dir", a.Folder(0), flag, saved)
		a.wipe(a.Processes()...)
		wantFailure(t, exitFailure, "none is running", "restore", "--dir", a.Folder(0), "--from", saved)
		for _, shelf := range a.Shelves("") {
			a.LaunchProcess(shelf)
			clustertest.Eventually(t, "the shelf runs", func() bool { return strings.Contains(clustertest.TextAt(shelf.URL+"/readyz"), "waiting to hear") })
		}
		clustertest.MustRun(t, "restore", "--dir", a.Folder(0), "--from", saved)
		clustertest.MustRun(t, "accept-loss", "--dir", a.Folder(0)) // of any entry that has moved a segment since
		a.Up()
		a.await("each segment has two copies", func(s *schema.Shelves) bool { return s.Short == 0 })
		a.wantRecordsAt(0)
	}
	wantFailure(t, exitFailure, "nothing to give up", "shelf", "accept-loss", "--dir", a.Folder(0))
}
