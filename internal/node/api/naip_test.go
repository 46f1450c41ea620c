package api_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/peterstace/simplefeatures/geom"
	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/search/coverage"
	"tidewater/internal/testing/clustertest"
	"tidewater/internal/testing/samples"
)

// scanned is an item as libraries read it, sharing no code with the nodes.
type scanned struct {
	archive, id string
	when        time.Time
	footprint   geom.Geometry
}

// trial is a search, and the same conditions for the scan.
type trial struct {
	name    string
	search  client.Search
	matches func(scanned) bool
}

func readData(t *testing.T, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(samples.Path(t, name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func geometryOf(feature gjson.Result) geom.Geometry {
	return must(geom.UnmarshalGeoJSON([]byte(feature.Get("geometry").Raw), geom.NoValidate{}))
}

func TestRealItemsAgreeWithAScanFromEveryNode(t *testing.T) {
	lines := slices.Collect(bytes.Lines(readData(t, "naip-stac-items.ndjson")))
	bays := gjson.GetBytes(readData(t, "bays-10m.geojson"), "features").Array()
	c := clustertest.Start(t, 4)

	// Runs of the file keep neighbouring images together, so that nodes can be ruled out.
	var items []scanned
	batches := make([][]byte, len(c.Nodes))
	for i, line := range lines {
		n, item := i/50%len(c.Nodes), gjson.ParseBytes(line)
		batches[n] = append(batches[n], line...)
		items = append(items, scanned{c.Nodes[n].Archive, item.Get("id").Str, item.Get("properties.datetime").Time(), geometryOf(item)})
	}
	slices.SortFunc(items, func(a, b scanned) int {
		return cmp.Or(b.when.Compare(a.when), cmp.Compare(a.archive, b.archive), cmp.Compare(a.id, b.id))
	})
	for i, n := range c.Nodes {
		must(client.Client{URL: n.URL, Token: n.Token}.Bulk(t.Context(), n.Archive, batches[i]))
	}
	// No write tokens are sent: they would keep the manifests from ruling anything out.
	c.Settle()

	var found, ruledOut int
	for _, trial := range append(bayTrials(bays), boxTrials(items)...) {
		var want []string
		for _, item := range items {
			if trial.matches(item) {
				want = append(want, item.archive+"/"+item.id)
			}
		}
		for _, n := range c.Nodes {
			got, report := searchAll(t, client.Client{URL: n.URL}, trial.search)
			if !slices.Equal(got, want) {
				t.Fatalf("%s from %s: got %d items, want %d:\n%v\n%v", trial.name, n.Archive, len(got), len(want), got, want)
			}
			found, ruledOut = found+len(got), ruledOut+report.Members-report.Eligible
		}
	}
	if t.Logf("%d items found, %d nodes ruled out", found, ruledOut); found == 0 || ruledOut == 0 {
		t.Error("the searches prove nothing")
	}
}

func bayTrials(bays []gjson.Result) (trials []trial) {
	for _, bay := range bays {
		name, outline, geoJSON := bay.Get("properties.name").Str, geometryOf(bay), json.RawMessage(bay.Get("geometry").Raw)
		box := outline.Envelope()
		touches := func(s scanned) bool {
			return box.Intersects(s.footprint.Envelope()) && geom.Intersects(outline, s.footprint)
		}
		trials = append(trials,
			trial{name, client.Search{Intersects: geoJSON}, touches},
			trial{"within " + name, client.Search{Within: geoJSON}, func(s scanned) bool {
				return touches(s) && must(geom.Covers(outline, s.footprint))
			}})
	}
	return trials
}

// boxTrials put a corner on a vertex and an end on an item's time, since boundaries count.
func boxTrials(items []scanned) (trials []trial) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 40 {
		near, since := items[rng.IntN(len(items))], items[rng.IntN(len(items))].when
		corner, size := near.footprint.DumpCoordinates().GetXY(rng.IntN(4)), rng.Float64()*0.5
		box := geom.NewEnvelope(corner, corner.Add(geom.XY{X: size, Y: size})).AsGeometry()
		search := client.Search{BBox: []float64{corner.X, corner.Y, corner.X + size, corner.Y + size}, Datetime: since.Format(time.RFC3339) + "/.."}
		trials = append(trials, trial{fmt.Sprint(search.BBox, search.Datetime), search, func(s scanned) bool {
			return !s.when.Before(since) && geom.Intersects(box, s.footprint)
		}})
	}
	return append(trials, trial{"everything", client.Search{}, func(scanned) bool { return true }})
}

func searchAll(t *testing.T, node client.Client, search client.Search) (ids []string, report coverage.Report) {
	t.Helper()
	search.Limit, search.Count, search.DeadlineMS = 37, true, 10_000
	for {
		page := must(node.Search(t.Context(), search))
		if page.Coverage.Status != coverage.Complete {
			t.Fatalf("coverage %+v", page.Coverage)
		}
		for _, feature := range page.Features {
			ids = append(ids, gjson.GetBytes(feature, "collection").Str+"/"+gjson.GetBytes(feature, "id").Str)
		}
		if search.Cursor = page.Next; page.Next == "" {
			if *page.Matched != int64(len(ids)) {
				t.Fatalf("counted %d of %d", *page.Matched, len(ids))
			}
			return ids, page.Coverage
		}
	}
}
