package command

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tidwall/gjson"

	"tidewater/internal/local/cluster"
	"tidewater/internal/testing/clustertest"
)

func embargoed(d time.Duration) string {
	return fmt.Sprintf(`,"tidewater:embargo_until":%q`, time.Now().Add(d).Format(time.RFC3339))
}

func TestAnAllianceWithHiddenRecordsAnswersAsOneWithoutThem(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	var alliances [3]*clustertest.Cluster // with what the public sees, with what members see too, and with all
	for i := range alliances {
		c := clustertest.Start(t, 3)
		lines := clustertest.Sites("dune", 20, 40, "") + clustertest.Sites("reef", 25, 5, `,"tidewater:embargo_until":"2001-01-01"`)
		if i > 0 {
			lines += clustertest.Sites("wreck", 10, 7, clustertest.ForMembers)
		}
		if i > 1 {
			lines += clustertest.Sites("nest", 100, 2000, clustertest.ForOwn) + clustertest.Sites("core", 0, 9, embargoed(time.Hour))
			clustertest.WriteSites(t, c.Nodes[2], clustertest.Sites("nest", 100, 3, clustertest.ForOwn))
		}
		clustertest.WriteSites(t, c.Nodes[0], lines)
		clustertest.WriteSites(t, c.Nodes[1], clustertest.Sites("pier", 30, 10, ""))
		alliances[i] = c
	}
	paths := []string{"/collections", "/collections/all", "/collections/a0002", "/queryables", "/collections/a0000/queryables", "/collections/a0000/schema", "/network",
		"/aggregate?" + clustertest.PatientParam + "&aggregations=total_count,datetime_frequency,collection_frequency,keyword_frequency,centroid_geotile_grid_frequency&centroid_geotile_grid_frequency_precision=6"}
	for kind, lon := range map[string]int{"dune": 20, "reef": 25, "wreck": 10, "nest": 100, "core": 0} {
		paths = append(paths, "/collections/a0000/items/"+kind+"1?"+clustertest.PatientParam, "/collections/all/items/"+kind+"1?"+clustertest.PatientParam)
		for _, condition := range []string{
			"q=" + kind, "q=" + kind[:3] + "*", "q=survey," + kind + "&sortby=relevance", "ids=" + kind + "1", "keywords=" + kind, "filter=" + kind + "_count%3D1",
			fmt.Sprintf("bbox=%d,9,%d,11", lon-1, lon+1), fmt.Sprintf("datetime=%d-01-01T00:00:00Z", 1900+lon),
		} {
			paths = append(paths, "/search?count=true&explain=true&why=a0000,a0002&"+clustertest.PatientParam+"&"+condition)
		}
	}
	// view leaves out what differs between any two alliances: addresses, times, and the numbers of versions.
	view := func(n cluster.Node, token, path string) string {
		status, reply := clustertest.Request(t, "GET", n.URL+path, token, "")
		if path == "/network" {
			reply = gjson.Get(reply, "members.#.[archive,records,bbox,interval]").Raw
		}
		reply = regexp.MustCompile(`"as_of":"[^"]*"|,"\w+_ms":[\d.]+`).ReplaceAllString(reply, "")
		requests := gjson.Get(reply, "coverage.requests")
		sent := strings.Split(strings.Trim(requests.Raw, "[{}]"), "},{")
		slices.Sort(sent)
		return fmt.Sprint(status, strings.NewReplacer(n.URL, "", cmp.Or(requests.Raw, n.URL), "").Replace(reply), sent)
	}
	all := alliances[2]
	for _, c := range alliances {
		c.Settle()
	}
	var differs string
	defer func() {
		if t.Failed() {
			t.Log(differs)
		}
	}()
	same := func(other *clustertest.Cluster, node int, hasToken bool, path string) bool {
		a, b := all.Nodes[node], other.Nodes[node]
		if !hasToken {
			a.Token, b.Token = "", ""
		}
		got, want := view(a, a.Token, path), view(b, b.Token, path)
		differs = fmt.Sprintf("%s at node %d:\n%s\n%s", path, node, got, want)
		return got == want
	}
	for _, path := range paths {
		for node := range 3 {
			if !same(alliances[0], node, false, path) {
				t.Fatal("a reader with no token can tell")
			}
		}
		if !same(alliances[1], 1, true, path) {
			t.Fatal("a reader of another member can tell")
		}
	}
	for node, want := range []int64{2016, 7, 10} {
		if n := all.Nodes[node]; clustertest.MatchesAt(t, n.URL, n.Token, "wreck,nest,core") != want {
			t.Errorf("a reader with a token of node %d does not find %d hidden records", node, want)
		}
	}
	if own := all.Nodes[0]; !strings.Contains(view(own, own.Token, "/queryables"), "nest_count") || !strings.Contains(view(own, own.Token, "/network"), "2061") {
		t.Error("the archive's own reader is not told of all its records")
	}
}

func TestHiddenRecordsStayAtTheHeadAndAMirrorEndsTheirEmbargo(t *testing.T) {
	t.Parallel()
	c := clustertest.New(t, cluster.Spec{Nodes: 4, Mirrors: true, Shelving: cluster.Shelving{Shelves: []int{2}, HeadRecords: new(int64(5))}})
	c.Up()
	own, other := c.Nodes[0], c.Nodes[1]
	clustertest.WriteSites(t, own, clustertest.Sites("dune", 20, 300, "")+clustertest.Sites("nest", 10, 100, clustertest.ForOwn)+clustertest.Sites("wreck", 5, 10, clustertest.ForMembers))
	clustertest.Eventually(t, "the public records are shelved", func() bool {
		_, reply := clustertest.Request(t, "GET", own.URL+"/network", "", "")
		return gjson.Get(reply, "shelves.shelved_records").Int() > 200
	})
	if status, reply := clustertest.Request(t, "PATCH", own.MirrorURL+"/collections/a0000/items/dune0", own.Token, `{"properties":{`+clustertest.ForOwn[1:]+`}}`); status != http.StatusOK || !strings.Contains(reply, "dune0") {
		t.Fatal(status, reply)
	}
	clustertest.WriteSites(t, own, clustertest.Sites("core", 0, 1, embargoed(8*time.Second)))
	c.Kill(0)
	clustertest.Eventually(t, "the embargo ends", func() bool { return clustertest.MatchesAt(t, other.URL, "", "core") == 1 })
	for _, reader := range []struct {
		url, token string
		want       int64
	}{{own.MirrorURL, own.Token, 411}, {own.MirrorURL, "", 300}, {other.URL, other.Token, 310}, {other.URL, own.Token, 300}} {
		if got := clustertest.MatchesAt(t, reader.url, reader.token, "survey"); got != reader.want {
			t.Errorf("%+v finds %d", reader, got)
		}
	}
	if got := clustertest.MatchesAt(t, own.MirrorURL, own.Token, "nest&keywords=nest"); got != 100 {
		t.Errorf("the mirror finds %d of its own records", got)
	}
}

func TestVisibilitySticksToASource(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 1)
	o := ownerOf(t, c, 0)
	rows := "id,time,title,tidewater:visibility\na,2020-01-01,plover nest,\nb,2020-01-02,tern nest,own\n"
	load := func(code int, says string, public int64, flags ...string) {
		t.Helper()
		if o.expect(code, says, append([]string{"import", "--source", "birds", o.file("nests.csv", rows)}, flags...)...); clustertest.MatchesAt(t, o.node.URL, "", "nest") != public {
			t.Fatalf("after %v, %d records are public", flags, clustertest.MatchesAt(t, o.node.URL, "", "nest"))
		}
	}
	load(0, "2 added", 1)
	o.expect(0, "not held back", "publish", "--source", "birds", "--new-rows", "public")
	load(0, "new setting to 2 records", 0, "--visibility", "members")
	rows = "id,time,title\na,2020-01-01,plover nest\nb,2020-01-02,tern nest\nc,2020-01-03,gull nest\n"
	load(0, "1 added, 0 replaced, 2 unchanged", 0)
	o.holds("properties.tidewater:visibility", "members,members,own")
	load(0, "3 replaced", 0, "--visibility", "public", "--embargo-until", "2999-01-01")
	rows += "d,2020-01-04,skua nest\n"
	load(0, "1 added, 0 replaced, 3 unchanged", 0)

	for _, name := range []string{"all.csv", "all.geojson"} { // an export keeps them hidden wherever it is imported
		path := filepath.Join(o.dir, name)
		o.expect(0, "", "export", "--output", path)
		o.expect(0, "", "delete", "--source", "birds")
		if o.expect(0, "4 added", "import", "--source", "birds", path); clustertest.MatchesAt(t, o.node.URL, "", "nest") != 0 {
			t.Fatal(name, "has made records public")
		}
	}
	o.expect(0, "Published 3 records", "publish", "--source", "birds") // any of them may have been the one that was hidden by itself
	load(0, "4 replaced", 3, "--embargo-until", "none")

	load(2, "--visibility must be public, members or own", 3, "--visibility", "private")
	load(2, "--visibility is blank", 3, "--visibility", "")
	rows = "id,time,title,tidewater:visibility\ne,2020-01-01,auk nest,secret\nf,2020-01-01,eider nest,public\n"
	load(1, `and is "secret"`, 4)
	for path, line := range map[string]string{
		"/bulk": clustertest.Sites("x", 0, 1, `,"tidewater:visibility":"Own"`), "/items": clustertest.Sites("x", 0, 1, `,"tidewater:embargo_until":2031`),
		"/import?visibility=secret": clustertest.Sites("x", 0, 1, `,"tidewater:source":"s"`),
	} {
		if status, reply := clustertest.Request(t, "POST", o.node.URL+"/collections/a0000"+path, o.node.Token, line); status != http.StatusBadRequest || !strings.Contains(reply, "must be") {
			t.Errorf("%s gives %d %s", path, status, reply)
		}
	}
}

func TestHidingARecordWaitsForTheSearchesThatHoldIt(t *testing.T) {
	t.Parallel()
	n := clustertest.Start(t, 1).Nodes[0]
	const source, deadline = `,"tidewater:source":"birds"`, 2 * time.Second
	clustertest.WriteSites(t, n, clustertest.Sites("nest", 0, 1, source))
	for _, attempt := range []string{`"replaced":1`, `"unchanged":1`} {
		began := time.Now()
		clustertest.Request(t, "GET", fmt.Sprint(n.URL, "/search?deadline_ms=", deadline.Milliseconds()), n.Token, "")
		_, reply := clustertest.Request(t, "POST", n.URL+"/collections/a0000/import?visibility=own", n.Token, clustertest.Sites("nest", 0, 1, source))
		if took := time.Since(began); !strings.Contains(reply, attempt) || took < deadline {
			t.Errorf("%s came after %v", reply, took)
		}
	}
}

func TestAFollowedSourceHasTheVisibilityOfItsSettings(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.New(t, cluster.Spec{Nodes: 1})
	path := filepath.Join(c.Folder(0), "tidewater.toml")
	settings, err := os.ReadFile(path)
	settings = fmt.Appendf(settings, "[[source]]\nname = 'birds'\nevery = '1h'\nvisibility = 'own'\ncommand = ['printf', %q]\n", clustertest.Sites("nest", 0, 3, ""))
	check(t, errors.Join(err, os.WriteFile(path, settings, 0o600)))
	c.Up()
	n := c.Nodes[0]
	clustertest.Eventually(t, "the source is read", func() bool { return clustertest.MatchesAt(t, n.URL, n.Token, "nest") == 3 })
	if public := clustertest.MatchesAt(t, n.URL, "", "nest"); public != 0 {
		t.Errorf("%d of its records are public", public)
	}
}
