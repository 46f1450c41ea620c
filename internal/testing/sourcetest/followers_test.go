package sourcetest

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/model/schema"
	"tidewater/internal/search/coverage"
	"tidewater/internal/testing/clustertest"
)

// behind returns the archive as it is reached by a line that carries only the requests that pass. No two calls of passes overlap.
func (a *archive) behind(passes func(body string) bool) *archive {
	node, _ := url.Parse(a.node.URL)
	var mu sync.Mutex
	line := clustertest.Serve(a.t, func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(body))
		mu.Lock()
		ok := passes(string(body))
		if mu.Unlock(); !ok {
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(node).ServeHTTP(w, r)
	})
	far := *a
	far.node.URL = line
	return &far
}

func (a *archive) expect(code int, says string, args ...string) string {
	a.t.Helper()
	got, out := a.run(args...)
	if got != code || !strings.Contains(out, says) {
		a.t.Fatalf("%v: want %q and exit code %d, got %d:\n%.3000s", args, says, code, got, out)
	}
	return out
}

// put may be called from any goroutine.
func (a *archive) put(features string) {
	network, err := a.node.Network(a.t.Context())
	if err == nil {
		_, err = a.node.Bulk(a.t.Context(), network.Archive, []byte(features))
	}
	if err != nil {
		a.t.Error(err)
	}
}

// startMembers starts an alliance whose operators share a folder.
func startMembers(t *testing.T, n int) (members []*archive) {
	c, dir := clustertest.Start(t, n), t.TempDir()
	c.Settle()
	for _, node := range c.Nodes {
		members = append(members, &archive{t, c, client.Client{URL: node.URL, Token: node.Token}, dir})
	}
	return members
}

func TestForwardNoticesAShoreThatLostAPartOfABatch(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	for _, backedUp := range []string{"before", "within"} {
		boat, shore, backup := start(t), start(t), filepath.Join(t.TempDir(), "backup")
		boat.put(numbered(feature, 0, 1))
		boat.forward(shore, 0, "1 record")
		if backedUp == "before" {
			clustertest.MustRun(t, "backup", "--dir", shore.Folder(0), "--to", backup)
		}
		boat.put(numbered(feature, 1, 3))
		boat.expect(0, "", "delete", "--id", "r0")
		boat.forward(shore.behind(func(body string) bool { return !strings.Contains(body, `"deleted"`) }), 1, "2 records", "--retry-for", "0")
		if backedUp == "within" {
			clustertest.MustRun(t, "backup", "--dir", shore.Folder(0), "--to", backup)
			boat.forward(shore, 0, "1 delete")
		}
		shore.Stop(0)
		clustertest.MustRun(t, "restore", "--dir", shore.Folder(0), "--from", backup)
		clustertest.MustRun(t, "accept-loss", "--dir", shore.Folder(0))
		shore.Up()
		boat.forward(shore, 1, "has lost data")
		boat.forward(shore, 0, "2 records", "--from", "start")
		shore.holds("", 2)
	}
}

func TestFromNowIsWhenItIsSaidAndNotWhenTheLinkComes(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	for i, restart := range [][]string{nil, {"--from", "now"}} {
		boat.put(numbered(feature, 10*i, 10*i+1))
		boat.forward(shore.behind(func(string) bool { return false }), 1, "", "--from", "now", "--retry-for", "0")
		boat.put(numbered(feature, 10*i+1, 10*i+4))
		boat.forward(shore, 0, "3 records", restart...)
	}
	shore.holds("", 6)
}

func TestARefusedRecordIsOfferedUntilTheShoreHasIt(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	shore.put(strings.ReplaceAll(numbered(feature, 0, 2), "Tern", "Gull"))
	boat.put(numbered(feature, 0, 3))
	boat.forward(shore, 1, "did not take 2 records")
	boat.forward(shore, 1, "did not take 2 records")
	shore.expect(0, "", "delete", "--id", "r0")
	boat.expect(0, "", "delete", "--id", "r1")
	shore.holds(boat.forward(shore, 0, "1 record"), 2)
	shore.holds("", 3)
}

func TestAPurgeErasesNoDeleteThatIsYetToBeForwarded(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	boat, shore := start(t), start(t)
	purge := []string{"purge", "--dir", boat.Folder(0)}
	refuses := func() {
		t.Helper()
		if r := clustertest.Run(t, purge...); r.Code != 1 || !strings.Contains(r.Stderr, `"r0" has not been forwarded`) {
			t.Fatalf("%+v", r)
		}
	}
	boat.put(numbered(feature, 0, 3))
	boat.forward(shore, 0, "3 records")
	boat.expect(0, "", "delete", "--id", "r0")
	refuses()
	boat.Stop(0)
	refuses()
	boat.Up()
	boat.forward(shore, 0, "1 delete")
	clustertest.MustRun(t, purge...)
	boat.expect(0, "", "delete", "--id", "r1")
	clustertest.MustRun(t, append(purge, "--give-up-deletes")...)
	boat.forward(shore, 1, "purged")
	boat.Stop(0)
	clustertest.MustRun(t, purge...)
}

func TestWatchDoesNotWaitWithNoPlace(t *testing.T) {
	t.Parallel()
	away := newArchive(t).behind(func(string) bool { return false })
	program := clustertest.Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if out, _ := exec.CommandContext(ctx, program, "watch", "--url", away.node.URL).CombinedOutput(); ctx.Err() != nil || !bytes.Contains(out, []byte("has not begun")) {
		t.Errorf("it said: %s", out)
	}
}

func TestACursorServesOnlyAReaderWhoSeesTheSame(t *testing.T) {
	t.Parallel()
	members := startMembers(t, 3)
	readers := []client.Client{members[0].node, members[1].node, {URL: members[0].node.URL}, {URL: members[1].node.URL}}
	for i, first := range readers {
		now, err := first.Changes(t.Context(), client.Search{DeadlineMS: 5000}, "")
		check(t, err)
		for j, next := range readers {
			if _, err := next.Changes(t.Context(), client.Search{}, now.Next); (err == nil) != (first.Token == next.Token) {
				t.Errorf("reader %d with the cursor of reader %d: %v", j, i, err)
			}
		}
	}
}

func TestFollowersLearnOfARemoval(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	members := startMembers(t, 3)
	reader, leaver := members[0], members[2]
	leaver.put(numbered(feature, 0, 2))
	all, own := client.Search{DeadlineMS: 2000}, client.Search{DeadlineMS: 2000, Collections: []string{"a0002"}, After: []string{"0.0.a0002"}}
	cursorAt := func(a *archive, s client.Search) (cursor string) {
		clustertest.Eventually(t, "the records come", func() bool {
			page, err := a.node.Changes(t.Context(), s, schema.FromStart)
			check(t, err)
			cursor = page.Next
			return len(page.Features) == 2
		})
		return cursor
	}
	ofAll, ofOwn := cursorAt(reader, all), cursorAt(leaver, own)
	leaver.expect(0, "", "delete", "--id", "r0")
	clustertest.MustRun(t, "steward", "remove", "--dir", reader.Dir, "a0002", "--url", reader.node.URL)
	clustertest.Eventually(t, "it learns of its removal", func() bool {
		err := leaver.node.Ready(t.Context())
		return err != nil && strings.Contains(err.Error(), "a steward has removed")
	})
	if page, err := leaver.node.Changes(t.Context(), own, ofOwn); err != nil || page.Coverage.Status != coverage.Complete || page.More || len(page.Deleted) != 1 || len(page.Features) > 0 {
		t.Errorf("the removed node gives %+v: %v", page, err)
	}
	_, err := reader.node.Changes(t.Context(), all, ofAll)
	forgotten, ok := errors.AsType[*schema.Forgotten](err)
	if !ok || !slices.Equal(forgotten.Archives, own.Collections) {
		t.Fatalf("a follower of all gets %v", err)
	}
	_, err = reader.node.Changes(t.Context(), all, forgotten.Cursor)
	check(t, err)
}
