package recipes

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/base/clock"
	"tidewater/internal/local/cluster"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

// archive is the first of a few paired members, with a client that never stops.
type archive struct {
	*clustertest.Cluster
	t      *testing.T
	node   cluster.Node
	mirror int
	// quiet ends the client, once its requests have their replies.
	quiet func()

	mu    sync.Mutex
	told  map[string]fate
	saves map[string]int // by address
}

// fate is what a client has been told of a record.
type fate uint8

const (
	inDoubt fate = iota
	saved
	deleted
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

const credit = "Harbor office"

func start(t *testing.T) *archive { return startAmong(t, 3) }

func startAmong(t *testing.T, members int) *archive {
	c := clustertest.New(t, cluster.Spec{Nodes: members, Mirrors: true, Adjust: func(_ int, s *config.Settings) { s.Credit = credit }})
	c.Up()
	a := &archive{Cluster: c, t: t, node: c.Nodes[0], mirror: c.MirrorOf(0), told: map[string]fate{}, saves: map[string]int{}}
	a.awaitStatus("its mirror is in step")
	ctx, cancel := context.WithCancel(t.Context())
	var requests sync.WaitGroup
	for i, url := range []string{a.node.URL, a.node.MirrorURL} {
		requests.Go(func() {
			for n := 0; clock.Sleep(ctx, 100*time.Millisecond); n++ {
				if id := fmt.Sprint("r", i, "-", n); a.save(url, id) && n%2 == 0 {
					requests.Go(func() { // by when the other machine may lead
						if clock.Sleep(ctx, 5*time.Second) {
							a.delete(url, id)
						}
					})
				}
			}
		})
	}
	a.quiet = func() { cancel(); requests.Wait() }
	t.Cleanup(a.quiet)
	a.awaitSaves(a.node.URL)
	return a
}

func (a *archive) send(method, url, id, body string) (status int) {
	request, err := http.NewRequestWithContext(a.t.Context(), method, url+"/collections/"+a.node.Archive+"/items"+id, strings.NewReader(body))
	if err != nil {
		return 0
	}
	request.Header.Set("Authorization", "Bearer "+a.node.Token)
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer reply.Body.Close()
	return reply.StatusCode
}

func (a *archive) save(url, id string) bool {
	status := a.send(http.MethodPost, url, "", fmt.Sprintf(`{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2023-04-02T09:30:00Z"}}`, id))
	a.mu.Lock()
	defer a.mu.Unlock()
	if status == http.StatusCreated {
		a.told[id] = saved
		a.saves[url]++
	}
	return status == http.StatusCreated
}

func (a *archive) delete(url, id string) {
	status := a.send(http.MethodDelete, url, "/"+id, "")
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.told[id] = inDoubt; status == http.StatusNoContent {
		a.told[id] = deleted
	} else if status == http.StatusNotFound {
		a.t.Errorf("%s was saved, and its delete did not find it", id)
	}
}

// awaitSaves returns once an address has acknowledged a few more records.
func (a *archive) awaitSaves(url string) {
	a.t.Helper()
	count := func() int {
		a.mu.Lock()
		defer a.mu.Unlock()
		return a.saves[url]
	}
	before := count()
	clustertest.Eventually(a.t, url+" takes writes", func() bool { return count() >= before+5 })
}

func (a *archive) awaitStatus(want string) {
	a.t.Helper()
	clustertest.Eventually(a.t, "the node says: "+want, func() bool {
		r := clustertest.Run(a.t, "status", "--url", a.node.URL)
		return strings.Contains(r.Stdout+r.Stderr, want) || !clock.Sleep(a.t.Context(), 200*time.Millisecond)
	})
}

// failOver stops the node, and has the mirror acknowledge writes without it.
func (a *archive) failOver() {
	a.t.Helper()
	a.Stop(0)
	a.awaitSaves(a.node.MirrorURL)
}

func (a *archive) run(code int, args ...string) clustertest.Result {
	a.t.Helper()
	r := clustertest.Run(a.t, args...)
	if r.Code != code {
		a.t.Fatalf("tidewater %v: exit code %d, want %d: %s", args, r.Code, code, r.Stderr)
	}
	return r
}

func (a *archive) steward(args ...string) {
	a.t.Helper()
	a.run(0, append([]string{"steward", "--dir", a.Dir, "--url", a.Nodes[1].URL}, args...)...)
}

func (a *archive) dropMirror() {
	settings, err := config.LoadSettings(a.Folder(0))
	check(a.t, err)
	settings.Mirror, settings.MirrorKey = "", config.Defaults().MirrorKey
	check(a.t, config.SaveSettings(a.Folder(0), settings))
}

func (a *archive) copyFile(name, from, to string) {
	content, err := os.ReadFile(filepath.Join(from, name))
	check(a.t, err)
	check(a.t, os.WriteFile(filepath.Join(to, name), content, 0o600))
}

// judge ends the client, and holds the first complete export at an address against all that it was told.
func (a *archive) judge(url string) {
	a.t.Helper()
	a.quiet()
	var export clustertest.Result
	clustertest.Eventually(a.t, "an export is complete", func() bool {
		export = clustertest.Run(a.t, "export", "--url", url, "--archive", a.node.Archive, "--format", "ndjson", "--retry-for", "1s")
		return export.Code == 0
	})
	a.judgeExport(export.Stdout)
}

func (a *archive) judgeExport(lines string) {
	a.t.Helper()
	found := map[string]bool{}
	for line := range strings.Lines(lines) {
		found[gjson.Get(line, "id").Str] = true
	}
	for id, told := range a.told {
		if told == saved && !found[id] {
			a.t.Errorf("%s was saved, and is lost", id)
		} else if told == deleted && found[id] {
			a.t.Errorf("%s was deleted, and is back", id)
		}
	}
}
