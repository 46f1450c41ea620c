package command

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/config"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/testing/clustertest"
)

// startPairs returns four archives with mirrors, and a ledger that writes through the first one's mirror.
func startPairs(t *testing.T, adjust func(*config.Settings)) (*clustertest.Cluster, *ledger) {
	c := clustertest.StartPairs(t, adjust)
	l := newLedger(t, c.Nodes[0])
	l.node.URL = c.Nodes[0].MirrorURL
	return c, l
}

func TestAMirrorServesEveryKindOfWriteWithItsNodesToken(t *testing.T) {
	t.Parallel()
	c, l := startPairs(t, func(*config.Settings) {})
	items := l.node.URL + "/collections/a0000/items"
	send := func(method, url, ifMatch, body string) string {
		request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
		check(t, err)
		if request.Header.Set("Authorization", "Bearer "+l.node.Token); ifMatch != "" {
			request.Header.Set("If-Match", ifMatch)
		}
		reply, err := http.DefaultClient.Do(request)
		check(t, err)
		defer reply.Body.Close()
		text, err := io.ReadAll(reply.Body)
		check(t, err)
		return fmt.Sprint(reply.StatusCode, " ", reply.Header.Get("Location"), " ", string(text))
	}
	const record = `{"type":"Feature","id":"a/b","geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z","title":"dune"}}`
	for _, step := range []struct{ method, path, ifMatch, body, status, has string }{
		{"POST", "", "", record, "201 " + items + "/a%2Fb", "dune"},
		{"POST", "", "", record, "409", "exists"},
		{"PATCH", "/a%2Fb", "", `{"properties":{"depth":3}}`, "200", "dune"},
		{"PUT", "/a%2Fb", `"stale"`, record, "412", "ETag"},
		{"DELETE", "/a%2Fb", "", "", "204", ""},
		{"DELETE", "/a%2Fb", "", "", "404", "no record"},
	} {
		if got := send(step.method, items+step.path, step.ifMatch, step.body); !strings.HasPrefix(got, step.status) || !strings.Contains(got, step.has) {
			t.Errorf("%+v got %s", step, got)
		}
	}
	l.write("staged", 20_000)
	l.verify("a large write")

	check(t, os.WriteFile(filepath.Join(c.Folder(0), config.WriteTokenFile), []byte("another-token-that-is-long-enough\n"), 0o600))
	pid, err := config.Running(c.Folder(0))
	check(t, errors.Join(err, syscall.Kill(pid, syscall.SIGHUP)))
	clustertest.Eventually(t, "the mirror refuses the old token by itself", func() bool {
		return strings.HasPrefix(send("GET", l.node.URL+"/debug/pprof/goroutine", "", ""), "401")
	})
	c.Kill(0)
	c.Kill(c.MirrorOf(0))
	c.Launch(c.MirrorOf(0))
	l.node.Token = "another-token-that-is-long-enough"
	l.write("alone", 1)
	l.verify("the mirror's restart without its node")
}

func TestAnImportGoesOnAtAMirrorThatNobodyCanDial(t *testing.T) {
	t.Parallel()
	deaf, err := net.Listen("tcp", "127.0.0.1:0") // which accepts nothing
	check(t, err)
	defer deaf.Close()
	c, l := startPairs(t, func(s *config.Settings) { s.Mirror, s.Title = deaf.Addr().String(), "Harbour surveys" })
	file, rows := filepath.Join(t.TempDir(), "surveys.csv"), []byte("id,date,title\n")
	for i := range 30_000 {
		rows = fmt.Appendf(rows, "survey-of-the-northern-bluff-in-spring-%d,2023-04-02,erosion\n", i)
	}
	check(t, os.WriteFile(file, rows, 0o600))
	both := []string{"--url", c.Nodes[0].URL + "," + c.Nodes[0].MirrorURL, "--token", l.node.Token, "--source", "surveys"}

	c.Kill(0)
	clustertest.MustRun(t, append([]string{"import", file}, both...)...)
	if refusal, ok := errors.AsType[*client.Error](l.tryWrite("large", 20_000)); !ok || refusal.MaxBytes != 1<<20 {
		t.Errorf("a large write to a lone machine: %v", refusal)
	}
	clustertest.AwaitStatus(t, l.node.URL, "This mirror leads a0000 WITHOUT its node")
	if network, err := (client.Client{URL: c.Nodes[1].URL}).Network(t.Context()); err != nil || network.Members[0].About.Title != "Harbour surveys" {
		t.Errorf("while the mirror signs, the members see %+v: %v", network.Members, err)
	}

	check(t, os.RemoveAll(filepath.Join(c.Folder(0), config.DataDir)))
	c.Launch(0)
	clustertest.AwaitStatus(t, c.Nodes[0].URL, "This node leads a0000, and its mirror is in step")
	if out := clustertest.MustRun(t, append([]string{"delete"}, both...)...); !strings.Contains(strings.ReplaceAll(out, ",", ""), "30000") {
		t.Errorf("the refilled node deleted: %s", out)
	}
}

func TestAForwardedListingNamesNoRecordAfterItsDelete(t *testing.T) {
	t.Parallel()
	c, l := startPairs(t, func(*config.Settings) {})
	atMirror := l.node
	l.node.URL = c.Nodes[0].URL
	const records = 30
	send := func(method, url, body string) *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
		check(t, err)
		request.Header = http.Header{"Authorization": {"Bearer " + l.node.Token}, "Accept-Encoding": {"identity"}}
		reply, err := http.DefaultClient.Do(request)
		check(t, err)
		if reply.StatusCode >= 300 {
			t.Fatalf("%s %s: %s", method, url, reply.Status)
		}
		return reply
	}
	for i := range records { // more than the sockets hold, with the last to be listed first
		check(t, send("POST", l.node.URL+"/collections/a0000/items", fmt.Sprintf(
			`{"type":"Feature","id":"dune-%d.","geometry":null,"properties":{"datetime":"%d-01-01T00:00:00Z"},"pad":%q}`, i, 1990+i, strings.Repeat("x", 600_000))).Body.Close())
	}
	listing := send("POST", atMirror.URL+"/collections/a0000/list", `{"all":true,"whole":true}`)
	defer listing.Body.Close()
	l.delete("dune-0.")
	if text, _ := io.ReadAll(listing.Body); strings.Contains(string(text), "dune-0.") || !strings.Contains(string(text), "dune-29.") {
		t.Errorf("after the delete, the listing went on to %d bytes", len(text))
	}
	if page, err := atMirror.List(t.Context(), "a0000", client.Selection{All: true}); err != nil || len(page.Records) != records-1 {
		t.Errorf("the next listing has %d records: %v", len(page.Records), err)
	}
}

func TestAMirrorThatForgotItsVersionsShowsNoLowerOneOfItsArchive(t *testing.T) {
	t.Parallel()
	c, l := startPairs(t, func(*config.Settings) {})
	firstShown := func() uint64 {
		for began := time.Now(); time.Since(began) < time.Minute; time.Sleep(time.Millisecond) {
			if network, err := l.node.Network(t.Context()); err == nil && network.Members[0].ManifestVersion > 0 {
				return network.Members[0].ManifestVersion
			}
		}
		return 0
	}
	before := firstShown()
	c.Kill(c.MirrorOf(0))
	check(t, os.Remove(filepath.Join(c.Folder(c.MirrorOf(0)), datadir.ShownFile)))
	after := make(chan uint64)
	for i := range c.Nodes { // so that the API opens before any gossip comes
		c.Pause(i)
	}
	go func() { after <- firstShown() }()
	c.Launch(c.MirrorOf(0))
	time.Sleep(2 * time.Second)
	for i := range c.Nodes {
		c.Resume(i)
	}
	if got := <-after; got < before || before == 0 {
		t.Errorf("the version went from %d to %d", before, got)
	}
}

func TestANodeSaysWhenItsMirrorMayHaveALaterVersion(t *testing.T) {
	t.Parallel()
	c, _ := startPairs(t, func(*config.Settings) {})
	for _, step := range []struct {
		signal func(int)
		mayLag bool
	}{{c.Pause, true}, {c.Resume, false}} {
		for witness := 1; witness < len(c.Nodes); witness++ {
			step.signal(witness)
		}
		clustertest.Eventually(t, fmt.Sprint("may_lag is ", step.mayLag), func() bool {
			network, err := client.Client{URL: c.Nodes[0].URL}.Network(t.Context())
			return err == nil && network.Members[0].MayLag == step.mayLag && (network.Members[0].ManifestVersion == 0) == step.mayLag
		})
	}
}

func TestADeleteKeepsWhatTheOtherMachineRewroteAfterTheListing(t *testing.T) {
	t.Parallel()
	c, l := startPairs(t, func(*config.Settings) {})
	l.write("dune", 1)
	page, err := l.node.List(t.Context(), "a0000", client.Selection{All: true})
	check(t, err)
	c.Pause(0)
	l.write("dune", 1) // as it was, so that its ETag stays
	c.Resume(0)
	clustertest.Eventually(t, "the node has the lead again", func() bool {
		network, err := l.node.Network(t.Context())
		return err == nil && !network.Pair.Leads && network.Pair.InStep
	})
	l.write("bluff", 1)
	result, err := l.node.Delete(t.Context(), "a0000", []sources.Version{page.Records[0].Version})
	if err != nil || result.Changed != 1 {
		t.Errorf("the delete gave %+v: %v", result, err)
	}
}
