package cells

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/testing/mutate"
)

const year = 365 * 24 * 3600e6

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func drawn(t *Table) *Raster {
	raster := new(Raster)
	raster.Draw(5, nil, t)
	return raster
}

func finds(t *Table, raster *Raster, west, south, side float64, span record.Span) bool {
	s := NewSearch(must(geo.NewRegion(must(geo.BoxShape(west, south, min(west+side, 180), min(south+side, 90))))), span)
	return s.Find(t, Latest).Then && raster.Then(&s, raster.There(&s)) != 0
}

// both returns a table built at once, and one widened a record at a time.
func both(shapes []geo.Shape, span func(i int) record.Span) map[string]*Table {
	var all Set
	var widened Table
	for i, shape := range shapes {
		one := setOf(shape, span(i))
		all.Merge(one)
		widened.Widen(one)
	}
	all.Normalize()
	return map[string]*Table{"built": new(NewTable(all.List(MaxBase))), "widened": &widened}
}

func setOf(shape geo.Shape, span record.Span) *Set {
	s := new(Set)
	shape.Boxes(func(b geo.Box) bool {
		s.Add(b, span)
		return true
	})
	if shape == nil {
		s.AddUnplaced(span)
	}
	s.Normalize()
	return s
}

func TestAUnionIsTheSameInAnyOrder(t *testing.T) {
	rng := rand.New(rand.NewPCG(3, 3))
	var parts [8]Set
	var whole Set
	for range 30_000 { // enough for the grid to lose a level
		west, south, side := 300*rng.Float64()-180, 120*rng.Float64()-90, rng.ExpFloat64()/4
		box, at := geo.Box{West: west, South: south, East: west + side, North: south + side}, record.Time(rng.Int64N(1e15))
		whole.Add(box, record.Span{Start: at, End: at})
		parts[rng.IntN(len(parts))].Add(box, record.Span{Start: at, End: at})
	}
	var merged Set
	for i := range parts {
		parts[i].Normalize()
		r := wire.NewReader(parts[i].Append(nil))
		merged.Merge(new(ReadSet(&r)))
	}
	whole.Normalize()
	if merged.Normalize(); !slices.Equal(merged.squares, whole.squares) || whole.coarser == 0 {
		t.Errorf("%d squares against %d, %d levels up", len(merged.squares), len(whole.squares), whole.coarser)
	}
}

func TestScatteredRecordsAreAllFoundInABoundedTable(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	var shapes []geo.Shape
	for range 20_000 { // more places than a builder keeps open
		shapes = append(shapes, geo.Point(360*rng.Float64()-180, 180*rng.Float64()-90))
	}
	instant := func(i int) record.Span { return record.Span{Start: record.Time(i) * 1e11, End: record.Time(i) * 1e11} }
	for name, table := range both(shapes, instant) {
		raster := drawn(table)
		if len(table.Base()) > MaxBase*Size || len(table.Log()) > MaxLog*Size {
			t.Errorf("%s: %d bytes of base and %d of log", name, len(table.Base()), len(table.Log()))
		}
		for i, shape := range shapes {
			if lon, lat, _ := shape.AsPoint(); !finds(table, raster, lon, lat, 0, instant(i)) {
				t.Fatalf("%s: lost the record at %v, %v", name, lon, lat)
			}
		}
	}
}

func TestOddFootprintsCostOnlyTheirOwnPlaceAndTime(t *testing.T) {
	recent, old := record.Span{Start: 50 * year, End: 51 * year}, record.Span{Start: 10 * year, End: 10 * year}
	track := must(geo.ParseGeoJSON([]byte(`{"type":"LineString","coordinates":[[-70,-50],[20,40]]}`)))
	ocean := must(geo.BoxShape(-80, 0, -10, 60))
	shapes := []geo.Shape{ocean, track, nil, geo.Point(0, 0), geo.Point(150, -30)}
	for i := range 1000 {
		shapes = append(shapes, geo.Point(-76+float64(i%30)/100, 37+float64(i/30)/100))
	}
	for name, table := range both(shapes, func(i int) record.Span { return []record.Span{old, recent}[min(i, 1)] }) {
		raster := drawn(table)
		for _, c := range []struct {
			where       string
			west, south float64
			span        record.Span
			want        bool
		}{
			{"home", -76, 37, recent, true},
			{"home, in a year without records", -76, 37, record.Span{Start: 30 * year, End: 31 * year}, false},
			{"a stray", 150, -30, recent, true},
			{"between home and the stray", 60, 0, record.AllTime, false},
			{"on the track", -25, -5, recent, true},
			{"in the track's box, off the track", 10, -40, record.AllTime, false},
			{"the ocean in its year", -40, 40, old, true},
			{"the ocean in other years", -40, 40, recent, false},
		} {
			if got := finds(table, raster, c.west, c.south, 0.3, c.span); got != c.want {
				t.Errorf("%s, %s: found is %v", name, c.where, got)
			}
		}
		if size := len(table.Base()) + len(table.Log()); size > 2048 {
			t.Errorf("%s: %d bytes", name, size)
		}
	}
}

func TestTheClockAloneSeldomWidens(t *testing.T) {
	var table Table
	changes := 0
	for now := record.Time(55 * year); now < 56*year; now += 3600e6 {
		if table.Widen(setOf(geo.Point(4, 52), record.Span{Start: now, End: now})) {
			changes++
		}
	}
	if changes > 8 {
		t.Errorf("a year of hourly records widened %d times", changes)
	}
}

func TestARasterAgreesWithOneSpotAtATime(t *testing.T) {
	rng := rand.New(rand.NewPCG(2, 2))
	var got Raster
	var old *Table
	for range 500 {
		c := cell{x0: uint16(rng.IntN(40_000)), y0: uint16(rng.IntN(18_000))}
		c.x1, c.y1 = c.x0+uint16(rng.IntN(5500)), c.y0+uint16(rng.IntN(4700))
		table := NewTable(c.append(nil))
		got.Draw(3, old, &table) // which must leave nothing of the table before
		old = &table
		want := Raster{filled: 1 << 3}
		for x := c.x0 >> spotBits; x <= c.x1>>spotBits; x++ {
			for y := c.y0 >> spotBits; y <= c.y1>>spotBits; y++ {
				want.tiles[y/8*tileColumns+x/8] = 1 << 3
				want.spots[(x/8+19*(y/8))%64][y%8*8+x%8] = 1 << 3
			}
		}
		if got != want {
			t.Fatalf("marks of %+v differ", c)
		}
	}
}

// A member may sign any bytes as its cells.
func FuzzTable(f *testing.F) {
	mutate.Add(f, slices.Repeat([]byte(fmt.Sprint(uint64(1)<<53)), 40), []byte("\xff\xff\xff\xff\x00\x00\x00\x00\xff\xff\xff\x7f\x00\x00\x00\x80"))
	f.Fuzz(func(t *testing.T, base, log []byte) {
		table := NewTable(base[:len(base)/Size*Size])
		table.ExtendLog(log[:len(log)/Size*Size])
		if finds(&table, drawn(&table), -180, -90, 360, record.AllTime) && table.Empty() {
			t.Error("found a record in an empty table")
		}
	})
}
