package command

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/search/coverage"
	"tidewater/internal/testing/clustertest"
)

type sounding struct {
	archive, id, bed string
	lon, lat, depth  float64 // NaN if it has none
	year             int
	access           string
}

// startSoundings runs three archives with mirrors, each of its own places and depths. The first has shelves.
func startSoundings(t *testing.T) (c *clustertest.Cluster, all []sounding) {
	c = clustertest.New(t, cluster.Spec{Nodes: 3, Mirrors: true, Shelving: cluster.Shelving{Shelves: []int{2}, HeadRecords: new(int64(5))}})
	c.Up()
	random := rand.New(rand.NewPCG(3, 4))
	for a, n := range c.Nodes {
		var lines strings.Builder
		for i := range 300 {
			s := sounding{n.Archive, fmt.Sprint("r", i), fmt.Sprint("bed", random.IntN(7)), float64(a*170-175) + random.Float64()*9, random.Float64() * 9,
				float64(a*400-500+random.IntN(99)) / 4, 2000 + random.IntN(9), ""}
			switch i % 25 {
			case 0:
				s.lon = math.NaN()
			case 1:
				s.depth = math.NaN()
			case 2, 3: // beyond the bounds of the public records
				s.access, s.depth, s.lon = []string{clustertest.ForMembers, clustertest.ForOwn}[i%2], float64(1000-a), 179-random.Float64()
			}
			lines.WriteString(strings.NewReplacer(fmt.Sprintf(`{"type":"Point","coordinates":[NaN,%v]}`, s.lat), "null", "NaN", "null").Replace(fmt.Sprintf(
				`{"type":"Feature","id":%q,"geometry":{"type":"Point","coordinates":[%v,%v]},"properties":{"datetime":"%d-01-01T00:00:00Z","checked":"%[4]d-05-01","depth":%v,"bed":%q%s}}`+"\n",
				s.id, s.lon, s.lat, s.year, s.depth, s.bed, s.access)))
			all = append(all, s)
		}
		clustertest.WriteSites(t, n, lines.String())
	}
	clustertest.Eventually(t, "records are shelved", func() bool {
		network, err := client.Client{URL: c.Nodes[0].URL, Token: c.Nodes[0].Token}.Network(t.Context())
		return err == nil && network.Shelves != nil && network.Shelves.ShelvedRecords > 100
	})
	c.Settle()
	return c, all
}

// seenAt returns the soundings that a reader at a node may see.
func seenAt(all []sounding, n cluster.Node, token string) []sounding {
	return slices.DeleteFunc(slices.Clone(all), func(s sounding) bool {
		return s.access != "" && token == "" || s.access == clustertest.ForOwn && s.archive != n.Archive
	})
}

func TestOrdersAndFiguresAgreeWithAScan(t *testing.T) {
	t.Parallel()
	c, all := startSoundings(t)
	n := c.Nodes[1]
	compare := func() {
		for _, token := range []string{"", n.Token} {
			compareOrders(t, client.Client{URL: n.URL, Token: token}, seenAt(all, n, token))
			compareFigures(t, client.Client{URL: n.URL, Token: token}, seenAt(all, n, token))
		}
	}
	compare()
	for args, want := range map[string]string{
		"search --sort=-depth --token " + n.Token: "TITLE\n1000 ", "search --sort distance --near=0,0 --limit 1": "a0001",
		"count --by properties.bed --stats depth": "MEAN\nbed", "count nothing --stats depth": "Numbers in depth: 0. Least -,",
		"export --format ndjson --sort=+depth": "Exported 828", "export --format ndjson --sort distance --near=0,0 --bbox=-9,0,9,9": "Exported 264",
	} {
		if r := clustertest.Run(t, append(strings.Fields(args), "--url", n.URL, "--deadline", "10s")...); r.Code != 0 || !strings.Contains(r.Stdout+r.Stderr, want) {
			t.Errorf("%s: want %q:\n%.900s%s", args, want, r.Stdout, r.Stderr)
		}
	}
	first, err := client.Client{URL: n.URL}.Search(t.Context(), client.Search{SortBy: "-depth", DeadlineMS: 10_000})
	check(t, err)
	for _, bad := range []string{"sortby=-checked&token=" + first.Next, "sortby=distance", "near=1,2", "sortby=distance&near=NaN,2", "sortby=-distance&near=1,2", "sortby=-", "sortby=id"} {
		if status, reply := clustertest.Request(t, "GET", n.URL+"/search?"+bad, "", ""); status != 400 {
			t.Errorf("%s: %d %.200s", bad, status, reply)
		}
	}
	c.Kill(2)
	clustertest.Eventually(t, "the mirror answers", func() bool { return clustertest.MatchesAt(t, n.URL, "", "") == 828 })
	compare()
}

func compareOrders(t *testing.T, node client.Client, want []sounding) {
	for sortBy, key := range map[string]func(sounding) float64{ // the highest first, and NaN last
		"-depth":              func(s sounding) float64 { return s.depth },
		"+depth":              func(s sounding) float64 { return -s.depth },
		"-properties.checked": func(s sounding) float64 { return float64(s.year) },
		"distance":            func(s sounding) float64 { return math.Cos(s.lat*math.Pi/180) * math.Cos((s.lon+179)*math.Pi/180) },
	} {
		slices.SortFunc(want, func(a, b sounding) int {
			return cmp.Or(cmp.Compare(key(b), key(a)), cmp.Compare(a.archive, b.archive), cmp.Compare(a.id, b.id))
		})
		search, left := client.Search{SortBy: sortBy, Limit: 5, DeadlineMS: 10_000}, want
		if sortBy == "distance" {
			search.Near = []float64{-179, 0}
		}
		if node.Token == "" && sortBy != "-properties.checked" { // the archives share their years, and their hidden records' places
			search.MaxFanout = new(1) // so only outranking can make the first page complete
		}
		for first := true; first || search.Cursor != ""; first = false {
			page, err := node.Search(t.Context(), search)
			check(t, err)
			if page.Coverage.Status != coverage.Complete || search.MaxFanout != nil && page.Coverage.Outranked == 0 {
				t.Fatalf("%s: %+v", sortBy, page.Coverage)
			}
			for _, f := range page.Features {
				if got := gjson.GetManyBytes(f, "collection", "id"); len(left) == 0 || got[0].Str != left[0].archive || got[1].Str != left[0].id {
					t.Fatalf("%s: with %d to come, got %s", sortBy, len(left), f)
				}
				left = left[1:]
			}
			search.Cursor, search.Limit, search.MaxFanout = page.Next, 97, nil
		}
		if len(left) > 0 {
			t.Errorf("%s: %d records never came", sortBy, len(left))
		}
	}
}

func compareFigures(t *testing.T, node client.Client, all []sounding) {
	names := []string{"total_count", "collection_frequency", "properties.bed_frequency", "datetime_frequency"}
	found, page, err := node.Aggregate(t.Context(), client.Aggregate{Names: names, StatsOf: "depth", Search: client.Search{DeadlineMS: 10_000}})
	if check(t, err); page.Coverage.Status != coverage.Complete {
		t.Fatalf("%s", page.JSON)
	}
	compare := func(i int, key string, records int64, got client.Stats) {
		var depths []float64
		var sum float64
		for _, s := range all {
			if []string{"", s.archive, s.bed, fmt.Sprint(s.year, "-01-01T00:00:00Z")}[i] != key {
				continue
			}
			if records--; !math.IsNaN(s.depth) {
				depths, sum = append(depths, s.depth), sum+s.depth
			}
		}
		if records != 0 || got.Count != int64(len(depths)) || *got.Min != slices.Min(depths) || *got.Max != slices.Max(depths) || *got.Sum != sum || *got.Mean != sum/float64(len(depths)) {
			t.Fatalf("%s is wrong for %q: %s", names[i], key, page.JSON)
		}
	}
	compare(0, "", found[0].Value, found[0].Stats)
	for i, buckets := range []int{0, 3, 7, 9} {
		if len(found[i].Buckets) != buckets {
			t.Errorf("%s has %d buckets", names[i], len(found[i].Buckets))
		}
		for _, b := range found[i].Buckets {
			compare(i, b.Key, b.Frequency, b.Stats)
		}
	}
}
