package forwardtest

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// poorLine passes requests on to a node, keeps those of a sender, and loses the replies that loses picks.
type poorLine struct {
	url    string
	mu     sync.Mutex
	bodies []string
}

func newPoorLine(t *testing.T, to string, loses func(nth int, body []byte) bool) *poorLine {
	l := new(poorLine)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		req, _ := http.NewRequestWithContext(t.Context(), r.Method, to+r.URL.Path, bytes.NewReader(body))
		req.Header.Set("Authorization", r.Header.Get("Authorization"))
		resp, err := http.DefaultClient.Do(req)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer resp.Body.Close()
		l.mu.Lock()
		defer l.mu.Unlock()
		if len(body) > 0 {
			if l.bodies = append(l.bodies, string(body)); loses(len(l.bodies), body) {
				panic(http.ErrAbortHandler)
			}
		}
		w.WriteHeader(resp.StatusCode)
		_, _ = io.Copy(w, resp.Body)
	}))
	t.Cleanup(server.Close)
	l.url = server.URL
	return l
}

func forwardArgs(boat *clustertest.Cluster, url string, shore cluster.Node, flags ...string) []string {
	return append([]string{"forward", "--dir", boat.Folder(0), "--to", url, "--token", shore.Token}, flags...)
}

func TestForwardingUndoesNothingOnShoreAndStopsAfterARestore(t *testing.T) {
	t.Parallel()
	boat, harbor := clustertest.Start(t, 1), clustertest.Start(t, 1)
	aboard, shore := boat.Nodes[0], harbor.Nodes[0]
	holds := func(want map[string]int64) {
		t.Helper()
		for word, n := range want {
			if got := clustertest.MatchesAt(t, shore.URL, shore.Token, word); got != n {
				t.Fatalf("the shore has %d records with %q, not %d", got, word, n)
			}
		}
	}
	clustertest.WriteSites(t, shore, clustertest.Sites("pier", 1, 2, ""))
	clustertest.WriteSites(t, aboard, clustertest.Sites("pier", 2, 1, "")+clustertest.Sites("nest", 3, 2, clustertest.ForOwn))
	clustertest.WantFailure(t, 1, `"pier0" was not taken`, forwardArgs(boat, shore.URL, shore)...)
	if holds(map[string]int64{"nest": 2}); clustertest.MatchesAt(t, shore.URL, "", "nest") != 0 {
		t.Error("hidden records are public on shore")
	}
	boat.Stop(0)
	earlier := clustertest.CopyOfFolder(t, boat.Folder(0))
	boat.Up()

	// The records arrive, and their acknowledgement is lost.
	clustertest.WriteSites(t, aboard, clustertest.Sites("dune", 4, 5, ""))
	clustertest.DeleteSite(t, aboard, "pier0")
	clustertest.DeleteSite(t, aboard, "nest0")
	line := newPoorLine(t, shore.URL, func(_ int, body []byte) bool { return bytes.Contains(body, []byte(`"features"`)) })
	clustertest.WantFailure(t, 1, "no node answered", forwardArgs(boat, line.url, shore, "--retry-for", "0")...)
	clustertest.WriteSites(t, shore, strings.ReplaceAll(clustertest.Sites("dune", 4, 1, ""), "survey", "corrected"))
	clustertest.DeleteSite(t, shore, "dune1")
	if status, reply := clustertest.Request(t, "PATCH", shore.URL+"/collections/a0000/items/dune2", shore.Token, `{"properties":{"title":"corrected"}}`); status/100 != 2 {
		t.Fatal(reply)
	}
	clustertest.DeleteSite(t, aboard, "dune4")
	harbor.Kill(0)
	harbor.Up()
	clustertest.MustRun(t, forwardArgs(boat, shore.URL, shore)...)
	want := map[string]int64{"dune": 3, "corrected": 2, "pier": 2, "nest": 1}
	holds(want)
	for _, late := range line.bodies {
		clustertest.Request(t, "POST", shore.URL+"/collections/a0000/forward", shore.Token, late)
	}
	holds(want)

	clustertest.MustRun(t, "purge", "--dir", harbor.Folder(0)) // so that only the catalogue has the last batch
	harbor.Stop(0)
	harbor.Up()
	clustertest.MustRun(t, forwardArgs(boat, shore.URL, shore)...)
	boat.Stop(0)
	clustertest.Check(t, os.RemoveAll(boat.Folder(0)))
	clustertest.Check(t, os.CopyFS(boat.Folder(0), os.DirFS(earlier)))
	clustertest.MustRun(t, "accept-loss", "--dir", boat.Folder(0))
	boat.Up()
	clustertest.WriteSites(t, aboard, clustertest.Sites("reef", 5, 1, ""))
	clustertest.WantFailure(t, 1, "restored or copied", forwardArgs(boat, shore.URL, shore)...)
	clustertest.MustRun(t, forwardArgs(boat, shore.URL, shore, "--from", "now")...)
	clustertest.WriteSites(t, aboard, clustertest.Sites("core", 5, 1, ""))
	clustertest.MustRun(t, forwardArgs(boat, shore.URL, shore)...)
	want["reef"], want["core"] = 1, 1
	holds(want)
}

func TestForwardingOutlastsKillsDroppedLinksAndATakeOver(t *testing.T) {
	t.Parallel()
	boat := clustertest.Start(t, 1)
	harbor := clustertest.StartPairs(t, func(*config.Settings) {})
	aboard, shore := boat.Nodes[0], harbor.Nodes[0]
	everyFourth := func(nth int, _ []byte) bool { return nth%4 == 3 }
	urls := newPoorLine(t, shore.URL, everyFourth).url + "," + newPoorLine(t, shore.MirrorURL, everyFourth).url
	for round, kind := range []string{"dune", "pier", "reef"} {
		follower := exec.CommandContext(t.Context(), clustertest.Binary(t), forwardArgs(boat, urls, shore, "--follow")...)
		clustertest.Check(t, follower.Start())
		clustertest.WriteSites(t, aboard, clustertest.Sites(kind, round, 2500, ""))
		clustertest.Eventually(t, "some records arrive", func() bool { return clustertest.MatchesAt(t, shore.MirrorURL, "", kind) > 0 })
		clustertest.Check(t, follower.Process.Kill())
		_ = follower.Wait()
		if clustertest.DeleteSite(t, aboard, kind+"1"); round == 0 {
			harbor.Kill(0)
			boat.Kill(0)
			boat.Up()
		}
	}
	clustertest.MustRun(t, forwardArgs(boat, urls, shore)...)
	all := client.Search{Limit: 1000, Collections: []string{"a0000"}, DeadlineMS: 5000}
	if got := clustertest.MatchesAt(t, shore.MirrorURL, "", "survey"); got != 3*2499 || !maps.Equal(clustertest.TitlesOf(t, shore.MirrorURL, all), clustertest.TitlesOf(t, aboard.URL, all)) {
		t.Errorf("the shore has %d records, which are not those of the boat", got)
	}
}
