package command

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/model/schema"
	"tidewater/internal/node/config"
	"tidewater/internal/testing/clustertest"
)

func report(id string, year int, properties string) string {
	return fmt.Sprintf(`{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"%d-01-01T00:00:00Z",%s}}`+"\n", id, year, properties)
}

// startWithThesauri starts a pair with shelves. A machine whose terms are empty has no thesaurus.
func startWithThesauri(t *testing.T, ofNode, ofMirror string) *clustertest.Cluster {
	c := clustertest.New(t, cluster.Spec{Nodes: 4, Mirrors: true, Shelving: cluster.Shelving{Shelves: []int{2}, HeadRecords: new(int64(20))}})
	for machine, terms := range map[int]string{0: ofNode, c.MirrorOf(0): ofMirror} {
		if terms != "" {
			check(t, os.WriteFile(filepath.Join(c.Folder(machine), "terms.csv"), []byte(terms), 0o600))
			file := filepath.Join(c.Folder(machine), map[bool]string{true: config.SettingsFile, false: config.MirrorSettingsFile}[machine == 0])
			settings, err := os.ReadFile(file)
			check(t, err)
			check(t, os.WriteFile(file, append([]byte("thesaurus = \"terms.csv\"\n"), settings...), 0o600))
		}
	}
	c.Up()
	clustertest.AwaitStatus(t, c.Nodes[0].MirrorURL, "The node leads a0000")
	return c
}

var listedID = regexp.MustCompile(`\br\d+\b`)

func TestADeleteListsExactlyWhatTheSameSearchShows(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	const shared = "gulfweed,Sargassum\n"
	c := startWithThesauri(t, shared+"nest,rookery\n", shared+"nest,eyrie\n")
	r, n := rand.New(rand.NewPCG(1, 0)), c.Nodes[0]
	words := []string{"gulfweed", "Sargassum", "nest", "nests", "rookery", "eyrie", "18℃", "côte", "salt-marsh"}
	word := func() string { return words[r.IntN(len(words))] }
	var lines string
	for i := range 150 {
		lines += report(fmt.Sprint("r", i), 2000+r.IntN(20), fmt.Sprintf(`"title":"%s %s","keywords":[%q],"depth":%d`, word(), word(), word(), r.IntN(9)))
	}
	clustertest.Write(t, n, []byte(lines))
	clustertest.Eventually(t, "most records are shelved", func() bool {
		var shelves *schema.Shelves
		if network, err := (client.Client{URL: n.URL, Token: n.Token}).Network(t.Context()); err == nil {
			shelves = network.Shelves
		}
		return shelves != nil && shelves.ShelvedRecords > 100
	})
	agreed, refused := 0, 0
	for i := range 120 {
		args := []string{fmt.Sprintf([]string{"%s OR %s", "%s AND NOT %s", `"%s %s"`, "salt-mar* OR %s OR %s"}[r.IntN(4)], word(), word())}
		for _, more := range [][]string{{"--synonyms"}, {"--stem"}, {"--until", "2012"}, {"--where", "depth < 6"}, {"--keyword", word()}} {
			if r.IntN(3) == 0 {
				args = append(args, more...)
			}
		}
		at := []string{n.URL, n.MirrorURL}[i%2]
		args = append(args, "--url", at, "--token", n.Token, "--archive", n.Archive)
		var shown []string
		for _, id := range gjson.Get(clustertest.MustRun(t, append([]string{"search", "--json", "--limit", "1000", clustertest.PatientFlag}, args...)...), "features.#.id").Array() {
			shown = append(shown, id.Str)
		}
		dry := clustertest.Run(t, append([]string{"delete", "--dry-run"}, args...)...)
		if dry.Code != 0 && at == n.MirrorURL && strings.Contains(dry.Stderr, "another thesaurus") {
			refused++
			continue
		}
		listed := listedID.FindAllString(dry.Stdout, -1)
		slices.Sort(listed)
		if slices.Sort(shown); dry.Code != 0 || !slices.Equal(listed, shown) {
			t.Fatalf("%q: the search shows %v, and the delete lists %v: %s", args, shown, listed, dry.Stderr)
		}
		agreed += min(len(shown), 1)
	}
	if agreed < 50 || refused == 0 {
		t.Errorf("%d agreed on some records, and %d were refused", agreed, refused)
	}
}

func TestADeleteBySynonymsNeedsAThesaurus(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := startWithThesauri(t, "gulfweed,Sargassum\n", "")
	o := ownerOf(t, c, 0)
	clustertest.Write(t, c.Nodes[0], []byte(report("gulfweed", 2020, `"title":"gulfweed"`)+report("sargassum", 2020, `"title":"Sargassum"`)))
	wantFailure(t, exitUsage, "has no thesaurus", "delete", "--url", c.Nodes[0].MirrorURL, "--token", o.node.Token, "--synonyms", "gulfweed")
	o.holds("id", "gulfweed,sargassum")
	o.expect(0, "For gulfweed, also searched: Sargassum", "delete", "--synonyms", "gulfweed")
	o.holds("id", "")
}

func TestADeleteRefusesAnUnknownPropertyAndAsksBeforeItTakesMost(t *testing.T) {
	if clustertest.RanVirtually(t) {
		return
	}
	c := clustertest.Start(t, 1)
	o := ownerOf(t, c, 0)
	o.expect(0, "", "import", "--source", "log", o.file("log.csv", "id,date,Latitude,Longitude,depth\na,2020-01-01,37,-76,1\nb,2020-01-01,37,-76,2\nc,2020-01-01,37,-76,3\nd,2020-01-01,37,-76,4\n"))
	clustertest.Write(t, c.Nodes[0], []byte(report("e", 2021, `"tide \"high\"":1`)))
	for _, condition := range []string{"Latitude IS NULL", "depth > 3 OR NOT Depth = 1", "dpeth = 1", "description IS NULL"} {
		o.expect(exitUsage, "has a property named", "delete", "--delete-many", "--where", condition)
		o.expect(exitUsage, "has a property named", "publish", "--source", "log", "--where", condition)
	}
	o.expect(exitUsage, `no record of the source "log"`, "delete", "--source", "log", "--where", `"tide ""high""" IS NULL`)
	o.expect(1, "add --delete-many", "delete", "--where", `"tide ""high""" IS NULL`)
	o.expect(1, "add --delete-many", "delete", "--source", "log", "--until", "2020")
	o.expect(0, "needs --delete-many", "delete", "--dry-run", "--where", "depth > 1")
	o.holds("id", "a,b,c,d,e")
	o.expect(0, "Deleted 3 records", "delete", "--delete-many", "--where", "depth > 1")
	o.holds("id", "a,e")
}

// behind returns the same owner, whose requests pass a proxy. That calls do once, before the first which is such.
func (o *owner) behind(such func(*http.Request) bool, do func()) *owner {
	target, err := url.Parse(o.node.URL)
	check(o.t, err)
	proxied, proxy, once := *o, httputil.NewSingleHostReverseProxy(target), sync.OnceFunc(do)
	proxied.node.URL = clustertest.Serve(o.t, func(w http.ResponseWriter, r *http.Request) {
		if such(r) {
			once()
		}
		proxy.ServeHTTP(w, r)
	})
	return &proxied
}

func TestADeleteTellsOfAMatchThatMovedBetweenItsPages(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	o, n := ownerOf(t, c, 0), c.Nodes[0]
	var lines strings.Builder
	for i := range 20_001 {
		lines.WriteString(report(fmt.Sprint("r", i), 2020, `"title":"x"`))
	}
	clustertest.Write(t, n, []byte(lines.String()+report("old", 1920, `"title":"x"`)))
	listings := 0
	secondPage := func(r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/list") {
			listings++
		}
		return listings == 2
	}
	o.behind(secondPage, func() { clustertest.Write(t, n, []byte(report("old", 2021, `"title":"x"`))) }).expect(1, "still match", "delete", "--all")
	if left := slices.Collect(maps.Keys(clustertest.TitlesOf(t, n.URL, client.Search{}))); len(left) != 1 {
		t.Errorf("%v are left", left)
	}
}

func TestPublishLeavesARowThatWasRewrittenAfterItsListing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 1)
	o, n := ownerOf(t, c, 0), c.Nodes[0]
	load := func(rows string) {
		o.expect(0, "", "import", "--source", "log", o.file("log.csv", "id,date,title\nold,2020-01-01,tern nest\n"+rows))
	}
	load("")
	if status, reply := clustertest.Request(t, http.MethodPatch, n.URL+"/collections/a0000/items/old", n.Token, `{"properties":{"tidewater:visibility":"own"}}`); status >= 300 {
		t.Fatal(reply)
	}
	load("a,2020-01-01,cliff walk\nb,2020-01-01,gauge\n")
	publishing := func(r *http.Request) bool { return strings.HasSuffix(r.URL.Path, "/publish") }
	o.behind(publishing, func() { load("a,2020-01-01,cliff walk and a nest\nb,2020-01-01,gauge\n") }).expect(1, "kept back 1 record", "publish", "--source", "log", "NOT nest")
	if public := slices.Collect(maps.Values(clustertest.TitlesOf(t, n.URL, client.Search{}))); !slices.Equal(public, []string{"gauge"}) {
		t.Errorf("%q are public", public)
	}
}
