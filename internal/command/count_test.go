package command

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/local/cluster"
	"tidewater/internal/search/coverage"
	"tidewater/internal/testing/clustertest"
)

func TestAggregationsAgreeWithAScan(t *testing.T) {
	c := clustertest.New(t, cluster.Spec{Nodes: 4})
	c.Up()
	names := []string{"datetime_frequency", "collection_frequency", "instrument_frequency", "keyword_frequency", "centroid_geotile_grid_frequency"}
	random := rand.New(rand.NewPCG(1, 2))
	var matches [][]string // the keys of each, in the order of names
	var tokens []string
	for _, n := range c.Nodes {
		var lines strings.Builder
		for i := range 6000 {
			at, lon, lat := time.Unix(1.5e9+random.Int64N(1e8), 0).UTC(), random.Float64()*20-80, random.Float64()*20+20
			instrument, keyword, mag := []string{"Lidar", "sonar"}[random.IntN(2)], fmt.Sprint("k", random.IntN(1+i)), random.IntN(9)
			fmt.Fprintf(&lines, `{"type":"Feature","id":"%d","geometry":{"type":"Point","coordinates":[%v,%v]},"properties":`+
				`{"datetime":%q,"instruments":[%q],"keywords":[%q],"mag":%d}}`+"\n", i, lon, lat, at.Format(time.RFC3339), instrument, keyword, mag)
			if y := (1 - math.Log(math.Tan(math.Pi/4+lat*math.Pi/360))/math.Pi) / 2; mag > 1 && lon < -63 {
				matches = append(matches, []string{
					at.Format("2006-01") + "-01T00:00:00Z", n.Archive, strings.ToLower(instrument), keyword, fmt.Sprintf("7/%d/%d", int((lon+180)/360*128), int(y*128)),
				})
			}
		}
		tokens = append(tokens, clustertest.Write(t, n, []byte(lines.String())))
	}
	c.Settle()

	node := client.Client{URL: c.Nodes[0].URL}
	request := client.Aggregate{Names: append(names, "total_count"), Zoom: 7, Search: client.Search{
		Filter: "mag > 1", BBox: []float64{-90, 0, -63, 50}, DeadlineMS: 10_000, After: tokens,
	}}
	compare := func(status coverage.Status) {
		t.Helper()
		found, page, err := node.Aggregate(t.Context(), request)
		check(t, err)
		if page.Coverage.Status != status || found[len(names)].Value != int64(len(matches)) {
			t.Fatalf("want %d matches: %.600s", len(matches), page.JSON)
		}
		for i, name := range names {
			want, sum := map[string]int64{}, found[i].Overflow
			for _, keys := range matches {
				want[keys[i]]++
			}
			least, hidden := int64(len(matches)), maps.Clone(want)
			for _, b := range found[i].Buckets {
				if sum += b.Frequency; b.Frequency != want[b.Key] {
					t.Fatalf("%s: %s has %d, want %d", name, b.Key, b.Frequency, want[b.Key])
				}
				least, hidden[b.Key] = min(least, b.Frequency), 0
			}
			if most := slices.Max(slices.Collect(maps.Values(hidden))); most > max(least, found[i].HiddenUpTo) {
				t.Errorf("%s: a bucket of %d is left out, and one of %d is shown", name, most, least)
			}
			if sum != int64(len(matches)) || len(found[i].Buckets) != min(len(want), 1000) {
				t.Errorf("%s: %d buckets of %d come to %d", name, len(found[i].Buckets), len(want), sum)
			}
		}
	}
	count := func(code int, want string, args ...string) {
		t.Helper()
		r := clustertest.Run(t, append([]string{"count", "--url", node.URL, "--deadline", "10s"}, args...)...)
		if r.Code != code || !strings.Contains(r.Stdout+r.Stderr, want) {
			t.Errorf("%v: want %q and exit code %d, got %d:\n%s%s", args, want, code, r.Code, r.Stdout, r.Stderr)
		}
	}
	compare(coverage.Complete)
	count(0, "a0000       6000  "+strings.Repeat("█", 40)+"\n", "--by", "archive")
	count(0, "YEAR  RECORDS\n2017 ", "--by", "year")
	count(0, "Records: 24000.\nComplete")
	count(exitUsage, "--by takes one of", "--by", "decade")

	c.Kill(2)
	matches = slices.DeleteFunc(matches, func(keys []string) bool { return keys[1] == "a0002" })
	compare(coverage.Partial)
	count(exitPartial, "Records: 18000.\nPARTIAL", "--by", "keyword")
	count(exitFailure, "refused", "--min-coverage", "1")
}
