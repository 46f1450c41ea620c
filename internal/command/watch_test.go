package command

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/model/schema"
	"tidewater/internal/testing/clustertest"
)

// feed follows /changes.
type feed struct {
	t                     *testing.T
	params, token, cursor string
	missing               string // at the last page
}

// read returns the changes so far, as "+archive/id" and "-archive/id". It waits out refusals.
func (f *feed) read(url string) (changes []string) {
	f.t.Helper()
	for more := true; more; {
		var status int
		var reply string
		clustertest.Eventually(f.t, "a page of changes", func() bool {
			status, reply = clustertest.Request(f.t, "GET", url+"/changes?deadline_ms=3000&cursor="+f.cursor+f.params, f.token, "")
			return status != http.StatusServiceUnavailable
		})
		if status != http.StatusOK {
			f.t.Fatal(reply)
		}
		for sign, list := range map[string]string{"+": "features", "-": "deleted"} {
			for _, r := range gjson.Get(reply, list).Array() {
				changes = append(changes, sign+r.Get("collection").Str+"/"+r.Get("id").Str)
			}
		}
		f.cursor, f.missing, more = gjson.Get(reply, "cursor").Str, gjson.Get(reply, "coverage.missing.#.archive").Raw, gjson.Get(reply, "more").Bool()
	}
	return changes
}

// want reads until it has as many changes as are wanted, and those must be the ones, each once.
func (f *feed) want(url string, want ...string) {
	f.t.Helper()
	var got []string
	clustertest.Eventually(f.t, fmt.Sprintf("the changes %.200s", fmt.Sprint(want)), func() bool {
		got = append(got, f.read(url)...)
		return len(got) >= len(want)
	})
	if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
		f.t.Fatalf("the changes are %v, not %v", got, want)
	}
}

func series(prefix string, n int) (names []string) {
	for i := range n {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

func TestChangesSkipNothingOfAnArchiveThatWasDown(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 4)
	n := c.Nodes
	clustertest.WriteSites(t, n[0], clustertest.Sites("old", 1, 3, ""))
	public, member := feed{t: t, params: "&q=survey&limit=7&min_coverage=0"}, feed{t: t, token: n[1].Token}
	public.want(n[1].URL)
	member.want(n[1].URL)

	clustertest.WriteSites(t, n[0], clustertest.Sites("dune", 2, 30, "")+clustertest.Sites("nest", 3, 2, clustertest.ForOwn)+clustertest.Sites("old", 1, 1, clustertest.ForMembers))
	clustertest.WriteSites(t, n[0], strings.ReplaceAll(strings.SplitAfter(clustertest.Sites("old", 1, 2, ""), "\n")[1], "survey", "note"))
	clustertest.DeleteSite(t, n[0], "old2")
	clustertest.DeleteSite(t, n[0], "nest0")
	clustertest.WriteSites(t, n[2], clustertest.Sites("pier", 4, 20, ""))
	clustertest.WriteSites(t, n[3], clustertest.Sites("reef", 5, 9, ""))
	c.Kill(0)
	others := slices.Concat(series("+a0002/pier", 20), series("+a0003/reef", 9))
	public.want(n[2].URL, others...)
	clustertest.Eventually(t, "the archive is missing", func() bool { return public.read(n[3].URL) == nil && public.missing == `["a0000"]` })
	c.Up()
	public.want(n[3].URL, append(series("+a0000/dune", 30), "-a0000/old0", "-a0000/old1", "-a0000/old2")...)
	member.want(n[1].URL, slices.Concat(others, series("+a0000/dune", 30), []string{"+a0000/old0", "+a0000/old1", "-a0000/old2"})...)

	clustertest.Eventually(t, "archives with no write are not asked", func() bool {
		_, reply := clustertest.Request(t, "POST", n[1].URL+"/changes", "", `{"explain":true,"cursor":"`+public.cursor+`"}`)
		return public.read(n[1].URL) == nil && gjson.Get(reply, "coverage.[status,asked,ruled_out.unchanged]").Raw == `["complete",1,3]`
	})
	if status, reply := clustertest.Request(t, "GET", n[1].URL+"/changes?cursor="+member.cursor, "replaced", ""); status != http.StatusUnauthorized {
		t.Error("a wrong token was taken for none:", reply)
	}
	for _, bad := range []string{"/changes?cursor=" + public.cursor[:20], "/changes?sortby=datetime", "/search?cursor=start"} {
		if status, reply := clustertest.Request(t, "GET", n[1].URL+bad, "", ""); status != http.StatusBadRequest {
			t.Error(bad, reply)
		}
	}
}

func TestChangesGoOnFromShelvesAndAfterATakeOver(t *testing.T) {
	t.Parallel()
	a := newShelvedArchive(t, cluster.Spec{Nodes: 4, Mirrors: true})
	head, url := a.Nodes[0], a.Nodes[1].URL
	clustertest.AwaitStatus(t, head.MirrorURL, "The node leads a0000")
	clustertest.WriteSites(t, head, clustertest.Sites("core", 0, 3, embargoed(20*time.Second)))
	f, all := feed{t: t, params: "&limit=40"}, feed{t: t, params: "&limit=40", cursor: schema.FromStart}
	f.want(url)

	delete(a.want, "r5")
	a.want["r6"] = "corrected"
	a.sync()
	clustertest.Eventually(t, "the embargo ends", func() bool { return clustertest.MatchesAt(t, url, "", "core") == 3 })
	clustertest.WriteSites(t, head, clustertest.Sites("dune", 20, 200, ""))
	a.await("the changes are shelved", func(s *schema.Shelves) bool { return s.ShelvedRecords > 490 })
	f.want(url, slices.Concat(series("+a0000/dune", 200), series("+a0000/core", 3), []string{"-a0000/r5", "+a0000/r6"})...)

	clustertest.DeleteSite(t, head, "dune0")
	a.Kill(0)
	head.URL = head.MirrorURL
	clustertest.Eventually(t, "the mirror takes over", func() bool {
		status, _ := clustertest.Request(t, "POST", head.URL+"/collections/a0000/bulk", head.Token, clustertest.Sites("pier", 30, 2, ""))
		return status == http.StatusOK
	})
	f.want(url, "-a0000/dune0", "+a0000/pier0", "+a0000/pier1")
	live := map[string]bool{}
	for _, change := range all.read(head.URL) {
		live[change] = change[0] == '+'
	}
	if maps.DeleteFunc(live, func(_ string, written bool) bool { return !written }); len(live) != 299+199+3+2 {
		t.Errorf("from the start there are %d records", len(live))
	}
}

func TestWatchRepeatsWhatItsCommandFailedAndStopsAtAPurgeOrALoss(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c, dir := clustertest.Start(t, 1), t.TempDir()
	n, state := c.Nodes[0], filepath.Join(dir, "cursor")
	watch := func(flags ...string) []string {
		return append([]string{"watch", "survey", "--url", n.URL, "--once", "--state", state}, flags...)
	}
	prints := func(want string, flags ...string) {
		t.Helper()
		if got := clustertest.Run(t, watch(flags...)...); got.Code != 0 || strings.Join(strings.Fields(got.Stdout), " ") != want {
			t.Fatalf("watch gave %+v, not %q", got, want)
		}
	}
	prints("")
	clustertest.WriteSites(t, n, clustertest.Sites("zqdune", 2, 2, ""))
	wantFailure(t, exitFailure, "the command failed", watch("--exec", "false")...)
	prints("2", "--exec", `grep -c '"change":"written"'`)
	prints("")

	clustertest.DeleteSite(t, n, "zqdune1")
	clustertest.MustRun(t, "purge", "--dir", c.Folder(0))
	if left := filesWith(t, c.Folder(0), "zqdune1"); left != nil {
		t.Error("the id is still in", left)
	}
	wantFailure(t, exitFailure, "a0000 cannot tell what has changed", watch()...)
	prints("", "--skip-forgotten")

	c.Stop(0)
	data := filepath.Join(c.Folder(0), "data")
	earlier := clustertest.CopyOfFolder(t, data)
	c.Up()
	clustertest.WriteSites(t, n, clustertest.Sites("lost", 3, 1, ""))
	prints("written a0000 lost0 lost survey")
	c.Stop(0)
	check(t, os.RemoveAll(data))
	check(t, os.CopyFS(data, os.DirFS(earlier)))
	clustertest.MustRun(t, "accept-loss", "--dir", c.Folder(0))
	c.Up()
	for range 3 { // past the sequence that was lost
		clustertest.WriteSites(t, n, clustertest.Sites("reef", 4, 1, ""))
	}
	wantFailure(t, exitFailure, "loss of data", watch()...)
}
