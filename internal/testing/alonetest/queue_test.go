package alonetest

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// pair is an office and its only partner. The office has the records pier0 to pier2.
type pair struct {
	*clustertest.Cluster
	t      *testing.T
	office cluster.Node
}

func startPair(t *testing.T, adjust func(*config.Settings)) *pair {
	c := clustertest.New(t, cluster.Spec{Nodes: 2, Adjust: func(_ int, s *config.Settings) { adjust(s) }})
	c.Up()
	clustertest.WriteSites(t, c.Nodes[0], clustertest.Sites("pier", 1, 3, ""))
	return &pair{c, t, c.Nodes[0]}
}

func noHomeLease(s *config.Settings) { s.HomeLease = new(time.Duration) }

// cutOff stops the partner, and waits out the office's lease.
func (p *pair) cutOff() {
	p.Stop(1)
	time.Sleep(11 * time.Second)
}

// queue sends a request that may be queued, and requires a status.
func (p *pair) queue(want int, method, path, body string) (http.Header, gjson.Result) {
	p.t.Helper()
	if strings.HasPrefix(path, "/") {
		path = p.office.URL + "/collections/a0000" + path
	}
	req, err := http.NewRequestWithContext(p.t.Context(), method, path, strings.NewReader(body))
	clustertest.Check(p.t, err)
	req.Header = http.Header{"Authorization": {"Bearer " + p.office.Token}, "Prefer": {"wait=5, Respond-Async"}}
	resp, err := http.DefaultClient.Do(req)
	clustertest.Check(p.t, err)
	defer resp.Body.Close()
	reply, _ := io.ReadAll(resp.Body)
	if resp.StatusCode != want || (resp.Header.Get("Tidewater-Write") != "") != (want/100 == 2) {
		p.t.Fatalf("%s %s: got %d, %v and %s; want %d", method, path, resp.StatusCode, resp.Header, reply, want)
	}
	return resp.Header, gjson.ParseBytes(reply)
}

// run runs a command at the office, and requires an exit code and some words.
func (p *pair) run(code int, words string, args ...string) {
	p.t.Helper()
	r := clustertest.Run(p.t, append(args, "--url", p.office.URL, "--token", p.office.Token)...)
	if r.Code != code || !strings.Contains(r.Stdout+r.Stderr, words) {
		p.t.Fatalf("%q: got %+v, want code %d and %q", args, r, code, words)
	}
}

func (p *pair) partnerFinds(matches map[string]int64) {
	p.t.Helper()
	for word, n := range matches {
		clustertest.Eventually(p.t, "the partner finds all of "+word, func() bool { return clustertest.MatchesAt(p.t, p.Nodes[1].URL, "", word) == n })
	}
}

func table(t *testing.T, rows string) string {
	path := filepath.Join(t.TempDir(), "log.csv")
	clustertest.Check(t, os.WriteFile(path, []byte("id,date,title\n"+rows), 0o600))
	return path
}

func TestAQueuedWriteIsAcknowledgedOnlyOnceTheWitnessesAreBack(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p := startPair(t, noHomeLease)
	p.queue(200, "POST", "/bulk", clustertest.Sites("quay", 2, 1, ""))
	p.cutOff()
	if status, reply := clustertest.Request(t, "POST", p.office.URL+"/collections/a0000/bulk", p.office.Token, clustertest.Sites("reef", 2, 1, "")); status != 503 {
		t.Fatalf("a write that does not allow it got %d: %s", status, reply)
	}
	p.queue(202, "POST", "/bulk", clustertest.Sites("dune", 3, 2, ""))
	p.queue(202, "POST", "/items", clustertest.Sites("nest", 4, 1, `,"tidewater:source":"log"`+clustertest.ForOwn))
	p.queue(503, "POST", "/items", clustertest.Sites("dune", 3, 1, ""))
	p.queue(503, "DELETE", "/items/none", "")
	p.queue(503, "POST", "/list", `{"all":true}`)
	if _, reply := p.queue(202, "PATCH", "/items/pier0", `{"properties":{"title":"wharf"}}`); reply.Get("properties").Exists() || reply.Get("queued").Int() != 1 {
		t.Errorf("a queued patch got %s", reply)
	}
	header, _ := p.queue(202, "DELETE", "/items/pier1", "")
	fate := header.Get("Location")
	if _, reply := p.queue(202, "GET", fate, ""); reply.Get("acknowledged").Raw != "false" {
		t.Errorf("its fate is %s", reply)
	}
	p.run(1, "NOT YET SAVED: 7 changes", "status")

	p.Up()
	clustertest.Eventually(t, "the queue is empty", func() bool { return !strings.Contains(clustertest.TextAt(p.office.URL+"/network"), "local") })
	p.partnerFinds(map[string]int64{"dune": 2, "wharf": 1, "pier": 2, "reef": 0})
	p.queue(200, "GET", fate, "")
	p.queue(400, "GET", "/writes/1.2", "")
}

func TestAQueuedWriteOutlastsARestartAndItsLossIsTold(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p := startPair(t, noHomeLease)
	p.Stop(0)
	earlier := clustertest.CopyOfFolder(t, p.Folder(0))
	p.Up()
	p.cutOff()
	header, _ := p.queue(202, "POST", "/bulk", clustertest.Sites("dune", 3, 2, ""))
	p.Stop(0)
	p.Up()
	p.queue(200, "GET", header.Get("Location"), "")

	p.Stop(0)
	p.putBack(earlier)
	clustertest.MustRun(t, "accept-loss", "--dir", p.Folder(0))
	p.Up()
	clustertest.WriteSites(t, p.office, clustertest.Sites("reef", 5, 3, ""))
	p.queue(410, "GET", header.Get("Location"), "")
}

func (p *pair) putBack(folder string) {
	data := filepath.Join(p.Folder(0), config.DataDir)
	clustertest.Check(p.t, os.RemoveAll(data))
	clustertest.Check(p.t, os.CopyFS(data, os.DirFS(filepath.Join(folder, config.DataDir))))
}

func TestImportAndForwardCountNothingQueuedAsSaved(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p, boat := startPair(t, noHomeLease), clustertest.Start(t, 1)
	forward := []string{"forward", "--dir", boat.Folder(0), "--to", p.office.URL, "--token", p.office.Token, "--retry-for", "2s"}
	clustertest.WriteSites(t, boat.Nodes[0], clustertest.Sites("cast", 6, 2, ""))
	clustertest.MustRun(t, forward...)
	p.cutOff()

	load := []string{"import", "--retry-for", "2s", table(t, "1,2024-03-14,erosion\n2,2024-03-15,erosion\n")}
	p.run(4, "NOT YET SAVED: queued 2 records into a0000", load...)
	clustertest.WriteSites(t, boat.Nodes[0], clustertest.Sites("haul", 7, 3, ""))
	clustertest.DeleteSite(t, boat.Nodes[0], "cast0")
	for range 2 {
		r := clustertest.Run(t, forward...)
		if r.Code != 4 || !strings.Contains(r.Stdout, "Forwarded 0 records and 0 deletes") || !strings.Contains(r.Stdout, "NOT YET SAVED: 3 records and 1 delete") {
			t.Fatalf("%+v", r)
		}
	}

	p.Up()
	p.partnerFinds(map[string]int64{"erosion": 2, "haul": 3, "cast": 1})
	p.run(0, "Loaded 2 records into a0000: 0 added, 0 replaced, 2 unchanged", load...)
	if out := clustertest.MustRun(t, forward...); !strings.Contains(out, "Forwarded 3 records and 1 delete") || strings.Contains(out, "NOT YET") {
		t.Error(out)
	}
}

func TestAnImportThatOutlastsAShortCutIsSaved(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p := startPair(t, noHomeLease)
	p.cutOff()
	back := time.AfterFunc(5*time.Second, func() { p.Launch(1) })
	defer back.Stop()
	p.run(0, "\nLoaded 1 record into a0000: 1 added", "import", table(t, "1,2024-03-14,erosion\n"))
}

func TestForwardSendsAgainWhatTheShoreHadQueuedAndLost(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p, boat := startPair(t, noHomeLease), clustertest.Start(t, 1)
	forward := []string{"forward", "--dir", boat.Folder(0), "--to", p.office.URL, "--token", p.office.Token, "--retry-for", "2s"}
	clustertest.WriteSites(t, boat.Nodes[0], clustertest.Sites("cast", 6, 2, ""))
	clustertest.MustRun(t, forward...)
	p.cutOff()
	earlier := clustertest.CopyOfFolder(t, p.Folder(0))
	clustertest.WriteSites(t, boat.Nodes[0], clustertest.Sites("haul", 7, 3, ""))
	clustertest.DeleteSite(t, boat.Nodes[0], "cast0")
	if r := clustertest.Run(t, forward...); r.Code != 4 {
		t.Fatalf("%+v", r)
	}

	p.Stop(0)
	p.putBack(earlier)
	clustertest.MustRun(t, "accept-loss", "--dir", p.Folder(0))
	p.Up()
	clustertest.WriteSites(t, p.office, clustertest.Sites("reef", 5, 1, ""))
	if r := clustertest.Run(t, forward...); r.Code != 1 || !strings.Contains(r.Stderr, "lost changes that it had only queued") || strings.Contains(r.Stdout, "NOT YET SAVED") {
		t.Fatalf("%+v", r)
	}
	clustertest.MustRun(t, append(forward, "--from", "start")...)
	p.partnerFinds(map[string]int64{"haul": 3, "cast": 1})
}

func TestAChangeOfAGuardIsQueuedLikeAnyWrite(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p := startPair(t, withHomeLease)
	p.cutOff()
	p.queue(202, "POST", "/publish", `{"source":"log","new_rows":"public"}`)
}
