package remedies

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/sockets"
	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/search/coverage"
	"tidewater/internal/search/planner"
	"tidewater/internal/storage/store"
	"tidewater/internal/testing/clustertest"
)

// archive is a running one with two shelves, and the titles that its records should have, by id.
type archive struct {
	*clustertest.Cluster
	*rand.Rand
	t           *testing.T
	node        client.Client
	mirrored    bool
	token       string // of the last write
	vault       string
	want, saved map[string]string
}

func newArchive(t *testing.T, seed uint64, mirrored bool) *archive {
	spec := cluster.Spec{Nodes: 1}
	spec.Shelves, spec.HeadRecords = []int{2}, new(int64(8))
	if mirrored {
		spec.Nodes, spec.Mirrors = 3, true
	}
	a := &archive{Cluster: clustertest.New(t, spec), Rand: rand.New(rand.NewPCG(seed, 0)), t: t, mirrored: mirrored, vault: t.TempDir(), want: map[string]string{}}
	a.node = client.Client{URL: a.Nodes[0].URL, Token: a.Nodes[0].Token}
	a.Up()
	a.write()
	return a
}

func (a *archive) must(err error) {
	if a.t.Helper(); err != nil {
		a.t.Fatal(err)
	}
}

func (a *archive) run(args ...string) string {
	a.t.Helper()
	return clustertest.MustRun(a.t, append(args, "--dir", a.Folder(0))...)
}

// send repeats a write until the node takes it.
func (a *archive) send(method, path, body string) {
	a.t.Helper()
	clustertest.Eventually(a.t, method+" "+path, func() bool {
		req, err := http.NewRequestWithContext(a.t.Context(), method, a.node.URL+"/collections/"+a.Nodes[0].Archive+path, strings.NewReader(body))
		a.must(err)
		req.Header.Set("Authorization", "Bearer "+a.node.Token)
		reply, err := http.DefaultClient.Do(req)
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		a.token = reply.Header.Get("Tidewater-Write")
		return reply.StatusCode < 300 || reply.StatusCode == http.StatusNotFound && method == http.MethodDelete
	})
}

// write replaces so many records that their segments are written anew.
func (a *archive) write() {
	for range 5 {
		id := fmt.Sprint("r", a.IntN(200))
		a.send(http.MethodDelete, "/items/"+id, "")
		delete(a.want, id)
	}
	var rows strings.Builder
	for _, n := range a.Perm(200)[:120] {
		id := fmt.Sprint("r", n)
		a.want[id] = fmt.Sprint("survey ", a.Uint32())
		fmt.Fprintf(&rows, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"%d-01-01T00:00:00Z","title":%q,"name":%[1]q}}`+"\n", id, 1800+n, a.want[id])
	}
	a.send(http.MethodPost, "/bulk", rows.String())
	a.right()
}

// read asks the archive whatever its manifest says, and returns nil if it refuses.
func (a *archive) read(after ...string) map[string]string {
	page, err := a.node.Search(a.t.Context(), client.Search{Limit: 1000, After: append(after, planner.Token{Archive: a.Nodes[0].Archive}.String()), DeadlineMS: 5000})
	if err != nil || page.Coverage.Status != coverage.Complete {
		return nil
	}
	titles := map[string]string{}
	for _, feature := range page.Features {
		var item struct{ Properties struct{ Name, Title string } }
		a.must(json.Unmarshal(feature, &item))
		titles[item.Properties.Name] += item.Properties.Title
	}
	return titles
}

// settled returns the records once each segment has had its copies for a while, with no job running.
func (a *archive) settled() (titles map[string]string) {
	a.t.Helper()
	since := time.Now()
	clustertest.Eventually(a.t, "the shelves settle", func() bool {
		network, err := a.node.Network(a.t.Context())
		if s := network.Shelves; err != nil || s == nil || s.Short+len(s.Work) > 0 || s.HeadRecords > 10 {
			since = time.Now()
		} else if time.Since(since) > 2*time.Second {
			titles = a.read()
		}
		return titles != nil
	})
	return titles
}

func (a *archive) right() {
	a.t.Helper()
	if got := a.settled(); !maps.Equal(got, a.want) {
		a.t.Fatalf("the archive's %d records are not the model's %d", len(got), len(a.want))
	}
}

func (a *archive) backUp() {
	a.run("backup", "--into", a.vault, "--keep", "1", "--verify")
	a.saved = maps.Clone(a.want)
}

func (a *archive) startShelf(shelf cluster.Node) {
	a.LaunchProcess(shelf)
	clustertest.Eventually(a.t, "the shelf runs", func() bool {
		conn, err := sockets.Dial(a.t.Context(), new(net.Dialer), shelf.PeerAddr)
		return err == nil && conn.Close() == nil
	})
}

func (a *archive) loseShelves() {
	a.StopProcesses(a.Shelves("")...)
	for _, shelf := range a.Shelves("") {
		a.must(os.RemoveAll(filepath.Join(a.NodeDir(shelf), config.DataDir)))
		a.startShelf(shelf)
	}
	if got := a.read(); got != nil && !maps.Equal(got, a.want) {
		a.t.Fatalf("without its shelves, the archive gives %d of %d records", len(got), len(a.want))
	}
}

func (a *archive) giveUp() {
	a.write()
	a.loseShelves()
	a.run("shelf", "accept-loss")
	left := a.settled()
	maps.DeleteFunc(a.want, func(id, _ string) bool { return left[id] == "" })
	if len(left) == 0 || !maps.Equal(left, a.want) || a.read(a.token) != nil {
		a.t.Fatalf("%v is left, and the token of a lost write gives %v", left, a.read(a.token))
	}
}

func (a *archive) restore() {
	a.write()
	a.loseShelves()
	if a.Stop(0); a.IntN(2) == 0 {
		a.run("shelf", "accept-loss", "--despite-restore")
	}
	if a.mirrored {
		if r := clustertest.Run(a.t, "restore", "--dir", a.Folder(0), "--from", a.vault); r.Code == 0 || !strings.Contains(r.Stderr, "move the data folder of each away") {
			a.t.Fatalf("beside a mirror, restore gave %+v", r)
		}
		a.must(store.NoteGoingBack(vfs.OS(filepath.Join(a.Folder(0), config.DataDir, datadir.StoreDir)))) // as if it had succeeded
		if r := clustertest.Run(a.t, "shelf", "accept-loss", "--dir", a.Folder(0)); r.Code == 0 || !strings.Contains(r.Stderr, "--despite-restore") {
			a.t.Fatalf("beside restored segments, shelf accept-loss gave %+v", r)
		}
		a.Stop(a.MirrorOf(0))
		a.must(errors.Join(os.RemoveAll(filepath.Join(a.Folder(0), config.DataDir)), os.RemoveAll(filepath.Join(a.Folder(a.MirrorOf(0)), config.DataDir))))
	}
	a.run("restore", "--from", a.vault)
	a.run("accept-loss")
	a.Up()
	a.want = maps.Clone(a.saved)
	a.right()
}

func TestRandomRemediesLoseOnlyWhatTheOperatorNames(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			a := newArchive(t, seed, seed == 0)
			a.backUp()
			steps := []func(){a.backUp, a.giveUp, a.restore, func() { a.run("purge") }}
			for _, i := range a.Perm(len(steps)) {
				steps[i]()
				former, _ := filepath.Glob(filepath.Join(a.Folder(0), "data-until-*"))
				for _, dir := range former {
					a.must(os.RemoveAll(dir))
				}
			}
			a.write()
		})
	}
}

func TestADeadShelfOfTwoIsReplacedAtItsAddress(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := newArchive(t, 1, false)
	dead := a.Shelves("")[0]
	settings, err := config.LoadShelf(a.NodeDir(dead))
	a.must(err)
	a.StopProcesses(dead)
	a.must(os.RemoveAll(a.NodeDir(dead)))
	key, err := config.CreateShelf(a.NodeDir(dead), *settings)
	a.must(err)
	a.startShelf(dead)
	a.run("shelf", "retire", "--addr", dead.PeerAddr)
	a.run("shelf", "add", "--addr", dead.PeerAddr, "--key", key.String())
	a.right()
}

func TestAPurgeThatFailsOnTheFormerDataSparesItsFiles(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	a := newArchive(t, 1, false)
	a.must(os.Mkdir(filepath.Join(a.Folder(0), "data-until-20270101"), 0o700))
	clustertest.WantFailure(t, 1, "a restore left data-until-20270101", "purge", "--dir", a.Folder(0))
	all, err := store.Placements(vfs.OS(filepath.Join(a.Folder(0), config.DataDir, datadir.StoreDir)))
	if a.must(err); all[len(all)-1].PurgeBegun != 0 {
		t.Error("the shelves have begun to drop their earlier files")
	}
}
