package alonetest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func TestANodeThatOwesTellsWhichWritesItLacksAndWhichItCannotKnow(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p := startPair(t, withHomeLease)
	early, _ := p.queue(200, "POST", "/bulk", clustertest.Sites("dune", 3, 1, ""))
	for range 9 {
		clustertest.WriteSites(t, p.office, clustertest.Sites("dune", 3, 1, ""))
	}
	late, _ := p.queue(200, "POST", "/bulk", clustertest.Sites("dune", 3, 1, ""))
	other := clustertest.Start(t, 1)
	for range 5 {
		clustertest.WriteSites(t, other.Nodes[0], clustertest.Sites("pier", 1, 1, ""))
	}
	p.takeDataOf(other)
	p.queue(202, "DELETE", "/items/pier0", "")
	p.queue(409, "GET", "/writes/"+early.Get("Tidewater-Write"), "")
	p.queue(410, "GET", "/writes/"+late.Get("Tidewater-Write"), "")
}

func TestANewKeyWithNoDataOwesTheEarlierKeysHomeLease(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	deletes := replaceKey(t, "10m")
	if status := deletes("pier0"); status != 503 {
		t.Fatal("at first a delete gets", status)
	}
	time.Sleep(11 * time.Minute)
	if status := deletes("pier1"); status != 204 {
		t.Fatal("in the end a delete gets", status)
	}
}

// This is expected to fail, as docs/known-issues.md says.
func TestKnownNewKeyWithAShorterHomeLease(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	if replaceKey(t, "0s")("pier0") != 204 {
		t.Fatal("this known bug no longer shows: make this an ordinary test, and take it out of docs/known-issues.md")
	}
	t.Log("fails as expected: a delete is acknowledged within the earlier key's home lease")
}

// replaceKey gives an archive with a home lease of ten minutes a new node, which has pier0 and pier1. It returns the status of a delete there.
func replaceKey(t *testing.T, homeLease string) (deletes func(id string) int) {
	c := clustertest.New(t, cluster.Spec{Nodes: 3, Adjust: func(_ int, s *config.Settings) { withHomeLease(s) }})
	c.Up()
	c.Stop(2)
	n, folder := c.Nodes[2], c.Folder(2)
	clustertest.MustRun(t, "steward", "remove", "--dir", c.Dir, n.Archive, "--url", c.Nodes[0].URL)
	clustertest.Check(t, os.RemoveAll(folder))
	clustertest.MustRun(t, "node", "init", "--dir", folder, "--archive", n.Archive, "--addr", n.PeerAddr, "--peer-listen", n.PeerAddr, "--listen", strings.TrimPrefix(n.URL, "http://"))
	clustertest.MustRun(t, "steward", "admit", "--dir", c.Dir, filepath.Join(folder, "card.json"), "--url", c.Nodes[0].URL)
	rewrite(t, filepath.Join(c.Dir, "roster.pem"), filepath.Join(folder, "roster.pem"), "%s")
	settings := filepath.Join(folder, config.SettingsFile)
	rewrite(t, settings, settings, "home_lease = '"+homeLease+"'\n%s")
	token, err := os.ReadFile(filepath.Join(folder, "write.token"))
	clustertest.Check(t, err)
	n.Token = strings.TrimSpace(string(token))
	c.Up()
	clustertest.WriteSites(t, n, clustertest.Sites("pier", 1, 2, ""))
	return func(id string) int {
		status, _ := clustertest.Request(t, "DELETE", n.URL+"/collections/"+n.Archive+"/items/"+id, n.Token, "")
		return status
	}
}

// rewrite puts the text of one file into another, by a format.
func rewrite(t *testing.T, from, to, format string) {
	text, err := os.ReadFile(from)
	clustertest.Check(t, err)
	clustertest.Check(t, os.WriteFile(to, fmt.Appendf(nil, format, text), 0o600))
}

func TestANodeThatOwesAppliesTheDeletesOfAFollowedSourceWithAHiddenRow(t *testing.T) {
	t.Parallel()
	file := filepath.Join(t.TempDir(), "log.csv")
	write := func(rows string) {
		const head = "id,date,title,tidewater:visibility\n1,2024-03-14,erosion,public\n2,2024-03-14,nest,own\n"
		clustertest.Check(t, os.WriteFile(file, []byte(head+rows+"4,2024-03-14,erosion,public\n"), 0o600))
	}
	write("3,2024-03-14,erosion,public\n")
	p := startPair(t, withHomeLease)
	settings := filepath.Join(p.Folder(0), config.SettingsFile)
	rewrite(t, settings, settings, fmt.Sprintf("%%s\n[[source]]\nname = 'log'\nevery = '1s'\ncommand = ['cat', %q]\n", file))
	p.takeOtherData()
	p.partnerFinds(map[string]int64{"erosion": 3})
	write("")
	p.partnerFinds(map[string]int64{"erosion": 2})
	clustertest.Eventually(t, "the source shows as not yet saved", func() bool {
		return strings.Contains(p.read(200, "/network").Get("sources.0.problem").Str, "not yet saved")
	})
}

// The second of each pair of requests finds nothing left to change.
func TestNoRouteAcknowledgesADeleteOrAHidingWhileItsNodeOwes(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	p := startPair(t, withHomeLease)
	p.takeOtherData()
	const ofLog, batch = `,"tidewater:source":"log"`, `{"source":"boat","batch":{"number":1,"name":"1"}`
	p.queue(200, "POST", "/import", clustertest.Sites("nest", 4, 2, ofLog))
	p.queue(200, "POST", "/forward", batch+"}")
	hiding := batch + `,"features":[` + clustertest.Sites("cast", 5, 1, clustertest.ForOwn) + "]}"
	for _, request := range [][3]string{
		{"POST", "/bulk", clustertest.Sites("pier", 1, 1, clustertest.ForOwn)},
		{"PUT", "/items/pier0", clustertest.Sites("pier", 1, 1, clustertest.ForOwn)},
		{"PATCH", "/items/pier1", `{"properties":{"tidewater:visibility":"own"}}`},
		{"POST", "/delete", `{"records":[{"id":"absent","etag":"any"}]}`},
		{"POST", "/delete", `{"records":[]}`},
		{"POST", "/import", clustertest.Sites("nest", 4, 1, ofLog+clustertest.ForOwn)},
		{"POST", "/restrict", `{"source":"log","visibility":"own","ids":["nest1"]}`},
		{"POST", "/restrict", `{"source":"log","visibility":"own"}`},
		{"POST", "/forward", batch + `,"deleted":["absent"]}`},
		{"POST", "/forward", hiding},
	} {
		for range 2 {
			p.queue(202, request[0], request[1], request[2])
		}
	}
	p.queue(202, "PATCH", "/items/cast0", `{"properties":{"title":"edited on shore"}}`)
	if _, reply := p.queue(202, "POST", "/forward", hiding); reply.Get("overtaken.#").Int() != 1 {
		t.Error(reply)
	}
}
