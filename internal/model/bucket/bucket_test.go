package bucket

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/testing/mutate"
)

func TestPeriods(t *testing.T) {
	for moment, want := range map[string][5]string{
		"2024-02-29T23:59:59.999999Z": {"2024-02-29", "2024-02-26", "2024-02-01", "2024-01-01", "2024-01-01"},
		"1969-12-31T23:59:59Z":        {"1969-12-31", "1969-12-29", "1969-12-01", "1969-10-01", "1969-01-01"},
		"0001-01-07T00:00:00Z":        {"0001-01-07", "0001-01-01", "0001-01-01", "0001-01-01", "0001-01-01"},
		"9999-12-31T23:00:00Z":        {"9999-12-31", "9999-12-27", "9999-12-01", "9999-10-01", "9999-01-01"},
	} {
		at, _ := record.ParseTime(moment)
		for i, day := range want {
			g := Grouping{Kind: Day + Kind(i)}
			g.KeysOf(&record.Record{Sort: at}, func(key Key) {
				if got := g.Name(key); got != day+"T00:00:00Z" || !g.canHave(key) {
					t.Errorf("%s by %d: %s", moment, g.Kind, got)
				}
			})
		}
	}
}

func TestTiles(t *testing.T) {
	g := Grouping{Kind: Tile, Zoom: 10}
	for point, want := range map[[2]float64]string{
		{-0.1278, 51.5074}: "10/511/340", {0, 0}: "10/512/512", {180, -90}: "10/1023/1023", {-180, 90}: "10/0/0",
	} {
		if got := g.Name(Key{Number: (&Grid{Zoom: 10}).Tile(point[0], point[1])}); got != want {
			t.Errorf("%v: %s, want %s", point, got, want)
		}
	}
	random, grid := rand.New(rand.NewPCG(1, 2)), Grid{Zoom: 6}
	for range 10_000 {
		lat := []float64{random.Float64()*180 - 90, grid.rows[0].south, grid.rows[1].north, grid.rows[0].north + 1e-10}[random.IntN(4)]
		if grid.Tile(0, lat) != (&Grid{Zoom: 6}).Tile(0, lat) {
			t.Fatalf("the tile of %v depends on the point before", lat)
		}
	}
}

func TestACounterIsBoundedAndKeepsALateCommonKey(t *testing.T) {
	c := Counter{Grouping: &Grouping{Kind: Keyword, Limit: 1}}
	for i := range 3 * MaxDepth {
		if c.Add(Key{Text: fmt.Sprint(i)}, 1); len(c.counts) > MaxDepth {
			t.Fatal("too many buckets are held")
		}
	}
	c.Add(Key{Text: "common"}, 5)
	if got, want := c.Table(), (Table{[]Bucket{{Key{Text: "common"}, 5}}, nil, 3 * MaxDepth, true, 4, 5}); !reflect.DeepEqual(got, want) {
		t.Errorf("%+v", got)
	}
}

func TestACounterBoundsWhatItHasLost(t *testing.T) {
	g, random, truth := &Grouping{Kind: Tile, Zoom: 20, Limit: 100}, rand.New(rand.NewPCG(5, 6)), map[Key]int64{}
	c, other := Counter{Grouping: g}, Counter{Grouping: g}
	var matches int64
	for i := range 6 * MaxDepth {
		key, n := Key{Number: random.Int64N(3 * MaxDepth)}, 1+random.Int64N(3)
		[]*Counter{&c, &other}[i%2].Add(key, n)
		truth[key], matches = truth[key]+n, matches+n
	}
	c.Merge(&other)
	got, err := g.ParseTable(new(c.Table()).Append(nil), matches)
	if err != nil || got.Short == 0 {
		t.Fatal(got.Short, err)
	}
	for _, b := range got.Buckets {
		if truth[b.Key] > b.Count+got.Short {
			t.Errorf("%v has %d, and is short by at most %d", b, truth[b.Key], got.Short)
		}
		delete(truth, b.Key)
	}
	if most := slices.Max(slices.Collect(maps.Values(truth))); most > got.Beyond {
		t.Errorf("a bucket of %d is left out, and the bound is %d", most, got.Beyond)
	}
	got.Short, got.Beyond = 0, 0
	if earlier, err := g.ParseTable(got.Append(nil), matches); err != nil || earlier.Beyond != got.Overflow || earlier.Short != got.Overflow {
		t.Errorf("from an earlier release: %d and %d, %v", earlier.Short, earlier.Beyond, err)
	}
}

func TestATableHasTheLargestBuckets(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 200 {
		counts, limit := map[Key]int64{}, random.IntN(20)
		var all []Bucket
		for i := range int64(random.IntN(200)) {
			all = append(all, Bucket{Key{Number: i}, 1 + random.Int64N(9)})
			counts[all[i].Key] = all[i].Count
		}
		slices.SortFunc(all, BySize)
		want, overflow := all[:min(limit, len(all))], int64(0)
		for _, b := range all[len(want):] {
			overflow += b.Count
		}
		slices.SortFunc(want, ByKey)
		if got := TableOf(counts, limit); !slices.Equal(got.Buckets, want) || got.Overflow != overflow || got.Cut != (overflow > 0) {
			t.Fatalf("%+v, want %v and %d more", got, want, overflow)
		}
	}
}

func FuzzCodec(f *testing.F) {
	g := Grouping{Kind: Day, Limit: 5, Fixed: true, Keys: []Key{{Number: -3}, {Number: 7}}}
	mutate.Add(f, g.Append(nil), (&Table{Buckets: []Bucket{{Key{Number: 7}, 9}}, Overflow: 1}).Append(nil))
	f.Fuzz(func(t *testing.T, grouping, table []byte) {
		list, err := AppendParsed(nil, grouping)
		if err != nil {
			return
		}
		if again, err := AppendParsed(nil, list[0].Append(nil)); err != nil || !reflect.DeepEqual(again, list) {
			t.Fatalf("%+v became %+v: %v", list, again, err)
		}
		if got, err := list[0].ParseTable(table, 10); err == nil && len(got.Buckets) > list[0].room() {
			t.Fatalf("%+v is past its limit", got)
		}
	})
}
