package command

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// ledger writes to one node of a cluster, and remembers what was acknowledged.
type ledger struct {
	t       *testing.T
	archive string
	node    client.Client
	live    map[string]bool
}

func newLedger(t *testing.T, n cluster.Node) *ledger {
	return &ledger{t, n.Archive, client.Client{URL: n.URL, Token: n.Token}, map[string]bool{}}
}

func (l *ledger) tryWrite(prefix string, n int) error {
	var lines []byte
	for i := range n {
		lines = fmt.Appendf(lines, `{"type":"Feature","id":"%s%d","geometry":{"type":"Point","coordinates":[-76,37]},`+
			`"properties":{"datetime":"2023-04-02T09:30:00Z","title":"erosion"}}`+"\n", prefix, i)
	}
	_, err := l.node.Bulk(l.t.Context(), l.archive, lines)
	return err
}

func (l *ledger) write(prefix string, n int) {
	clustertest.Eventually(l.t, "a write is acknowledged", func() bool { return l.tryWrite(prefix, n) == nil })
	for _, i := range []int{0, n - 1} {
		l.live[fmt.Sprint(prefix, i)] = true
	}
}

// item returns the status of one request about a record. A get has the longest deadline.
func (l *ledger) item(method, id string) int {
	if method == http.MethodGet {
		id += "?" + clustertest.PatientParam
	}
	return l.itemByDefault(method, id)
}

// itemByDefault is item with the default deadline, for a test of how soon an answer comes.
func (l *ledger) itemByDefault(method, id string) int {
	request, err := http.NewRequestWithContext(l.t.Context(), method, l.node.URL+"/collections/"+l.archive+"/items/"+id, nil)
	check(l.t, err)
	request.Header.Set("Authorization", "Bearer "+l.node.Token)
	request.Close = true
	reply, err := http.DefaultClient.Do(request)
	check(l.t, err)
	defer reply.Body.Close()
	_, _ = io.Copy(io.Discard, reply.Body)
	return reply.StatusCode
}

func (l *ledger) delete(id string) {
	if status := l.item(http.MethodDelete, id); status/100 != 2 {
		l.t.Fatalf("deleting %s: status %d", id, status)
	}
	l.live[id] = false
}

func (l *ledger) verify(after string) {
	l.t.Helper()
	for id, live := range l.live {
		want := map[bool]int{true: http.StatusOK, false: http.StatusNotFound}[live]
		if got := l.item(http.MethodGet, id); got != want {
			l.t.Fatalf("after %s, %s has status %d, want %d", after, id, got, want)
		}
	}
}

// outlastWitnesses waits until they have let go of the last write, so that only a copy of files can bring it to a machine.
func (l *ledger) outlastWitnesses() {
	for range 2 { // each write tells the mirror that both have the one before, and the next syncs that
		l.write("later", 1)
	}
}

func (l *ledger) waitsFor(text string) {
	l.t.Helper()
	clustertest.Eventually(l.t, "the node says "+text, func() bool {
		err := l.node.Ready(l.t.Context())
		if err == nil {
			l.t.Fatalf("the node is ready, and should be saying %q", text)
		}
		return strings.Contains(err.Error(), text)
	})
}

func flipByte(t *testing.T, pattern string) {
	names, err := filepath.Glob(pattern)
	check(t, err)
	file, err := os.ReadFile(names[0])
	check(t, err)
	file[600] ^= 1
	check(t, os.WriteFile(names[0], file, 0o600))
}

// removeSpares leaves the store in a node's folder no way to mend its small files.
func removeSpares(t *testing.T, dir string) {
	names, err := filepath.Glob(filepath.Join(dir, config.DataDir, "store", "*.spare"))
	check(t, err)
	for _, name := range names {
		check(t, os.Remove(name))
	}
}

func TestAMirrorBringsEverythingBack(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true})
	c.Up()
	l, mirror := newLedger(t, c.Nodes[0]), c.Mirrors("")[:1]
	data, mirrorData := filepath.Join(c.Folder(0), config.DataDir), filepath.Join(c.NodeDir(mirror[0]), config.DataDir)
	stopMirror := func() {
		_, err := c.Down(mirror)
		check(t, err)
	}
	l.write("bulk", 3000)
	old := filepath.Join(t.TempDir(), "old")
	clustertest.MustRun(t, "backup", "--dir", c.Folder(0), "--to", old)
	l.write("small", 3)
	l.delete("bulk7") // only now: after a restart, deletes wait out the longest search
	l.delete("small0")

	for i, loss := range []struct {
		name string
		do   func()
	}{
		{"wiping the node", func() { check(t, os.RemoveAll(data)) }},
		{"wiping the mirror", func() { stopMirror(); check(t, os.RemoveAll(mirrorData)) }},
		{"rolling the node back", func() { clustertest.MustRun(t, "restore", "--dir", c.Folder(0), "--from", old) }},
		{"rolling the mirror back", func() {
			stopMirror()
			clustertest.MustRun(t, "restore", "--dir", c.NodeDir(mirror[0]), "--from", old)
		}},
		{"damaging the node", func() { flipByte(t, filepath.Join(data, "store", "*.seg")) }},
		{"wiping the node while the mirror is away", func() {
			stopMirror()
			check(t, os.RemoveAll(data))
			c.Launch(0)
			l.waitsFor("mirror is not connected")
		}},
	} {
		l.write(fmt.Sprint("round", i, "-"), 2)
		c.Kill(0)
		loss.do()
		c.Up()
		l.verify(loss.name)
	}

	stopMirror()
	l.write("alone", 1)
	l.verify("stopping the mirror")
	c.Kill(0)
	check(t, os.RemoveAll(filepath.Join(c.Folder(0), config.DataDir)))
	c.Up()
	l.verify("losing the only disk that had a write")
	l.write("resumed", 1)
}

func TestBackupAndRestore(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3)
	l, dir := newLedger(t, c.Nodes[0]), c.Folder(0)
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	l.write("bulk", 3000)
	l.delete("bulk7")
	clustertest.MustRun(t, "backup", "--dir", dir, "--to", first)
	l.write("late", 1)
	clustertest.MustRun(t, "backup", "--dir", dir, "--to", second)
	wantFailure(t, exitFailure, "not empty", "backup", "--dir", dir, "--to", second)
	wantFailure(t, exitFailure, "already running", "restore", "--dir", dir, "--from", second)

	c.Kill(0)
	flipByte(t, filepath.Join(dir, config.DataDir, "store", "*.log"))
	c.Up()
	l.verify("damage to the log")
	c.Kill(0)
	flipByte(t, filepath.Join(dir, config.DataDir, "store", "0*.log"))
	removeSpares(t, dir)
	c.Launch(0)
	l.waitsFor("damaged")
	c.Stop(0)
	clustertest.MustRun(t, "restore", "--dir", dir, "--from", second)
	c.Up()
	l.verify("restoring a current backup")

	c.Stop(0)
	clustertest.MustRun(t, "restore", "--dir", dir, "--from", first)
	c.Launch(0)
	l.waitsFor("accept-loss")
	c.Stop(0)
	clustertest.MustRun(t, "accept-loss", "--dir", dir)
	c.Up()
	l.live["late0"] = false
	l.verify("accepting an old backup")

	c.Stop(0)
	c.Stop(1)
	wantFailure(t, exitFailure, "not of a0001", "restore", "--dir", c.Folder(1), "--from", second)
	flipByte(t, filepath.Join(second, "store", "*.seg"))
	wantFailure(t, exitFailure, "nothing was changed", "restore", "--dir", dir, "--from", second)
}

func TestAMirrorAnswersForItsNode(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 4, Mirrors: true})
	c.Up()
	l, other, mirror := newLedger(t, c.Nodes[0]), client.Client{URL: c.Nodes[1].URL}, c.Mirrors("")[0]
	shows := func(state string) {
		clustertest.Eventually(t, "the mirror is shown as "+state, func() bool {
			network, err := other.Network(t.Context())
			return err == nil && describeMirror(network.Members[0].Mirror) == state
		})
	}
	steward := func(args ...string) {
		clustertest.MustRun(t, append(append([]string{"steward"}, args...), "--dir", c.Dir, "--url", other.URL)...)
	}
	shows("answers")
	steward("remove-mirror", l.archive)
	shows("none")
	clustertest.MustRun(t, "mirror", "card", "--dir", c.NodeDir(mirror), "--addr", mirror.PeerAddr)
	card := filepath.Join(c.NodeDir(mirror), "card.json")
	wantFailure(t, exitFailure, "a mirror's card", "steward", "admit", card, "--dir", c.Dir)
	steward("admit-mirror", card)
	shows("answers")

	l.write("bulk", 3000)
	l.delete("bulk7")
	l.write("small", 2)
	// A write's reply can leave before the mirror hears that it is shown. So only the last may be in doubt, until the take-over.
	last := newLedger(t, c.Nodes[0])
	last.write("last", 1)
	l.node.URL, last.node.URL = other.URL, other.URL
	c.Pause(0)
	paused := time.Now()
	l.verify("pausing the node")
	for status := 0; status != http.StatusOK; time.Sleep(10 * time.Millisecond) {
		asked := time.Since(paused)
		if status = last.itemByDefault(http.MethodGet, "last0"); status != http.StatusOK && (status != http.StatusServiceUnavailable || asked > 2*time.Second) {
			t.Fatalf("%v after pausing the node, its last write has status %d", asked, status)
		}
	}
	l.live["last0"] = true
	c.Kill(0)
	l.verify("killing the node")

	_, err := c.Down([]cluster.Node{mirror})
	check(t, err)
	shows("DOWN")
	if got := l.item(http.MethodGet, "small0"); got != http.StatusServiceUnavailable {
		t.Fatalf("with both machines down, a get has status %d", got)
	}
	check(t, c.Cluster.Up(t.Context(), c.Launcher, []cluster.Node{mirror}, time.Minute))
	clustertest.Eventually(t, "the mirror answers without its node", func() bool { return l.item(http.MethodGet, "small0") == http.StatusOK })
	l.verify("restarting the mirror alone")
}
