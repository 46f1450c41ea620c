// Package entrytest makes random records for the tests of entries and tiers.
package entrytest

import (
	"fmt"
	"math/rand/v2"
	"strings"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
)

// Now is the second by which most of the records end.
const Now = 1_800_000_000

// Box returns one of any size, mostly near the others.
func Box(rng *rand.Rand) geo.Box {
	lon, lat, size := rng.NormFloat64()*4, rng.NormFloat64()*4, 0.01*float64(int(1)<<rng.IntN(1+rng.IntN(13)))
	switch rng.IntN(10) {
	case 0:
		lon, lat = rng.Float64()*360-180, rng.Float64()*180-90
	case 1: // on the lines of the grid
		lon, lat, size = float64(rng.IntN(9))/4, float64(rng.IntN(9))/4, float64(rng.IntN(3))/4
	}
	return geo.Box{West: max(lon-size, -180), South: max(lat-size, -90), East: min(lon+size, 180), North: min(lat+size, 90)}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func shapeOf(b geo.Box) geo.Shape { return must(geo.BoxShape(b.West, b.South, b.East, b.North)) }

// Area returns that of a search for a box.
func Area(b geo.Box) cells.Area { return cells.AreaOf(must(geo.NewRegion(shapeOf(b)))) }

// Records returns some whose footprints are boxes, and in which a few words are common and most are rare.
func Records(rng *rand.Rand, n int) (records []*record.Record) {
	for range n {
		end := record.Time(Now*1e6 - rng.Int64N(1e6<<rng.IntN(33)))
		if rng.IntN(30) == 0 {
			end = record.Time(Now*1e6 + rng.Int64N(1e6<<rng.IntN(38)))
		}
		words := make([]string, rng.IntN(6))
		for i := range words {
			words[i] = fmt.Sprint("w", rng.IntN(1<<rng.IntN(12)), "tail"[:i%2*4])
		}
		r := &record.Record{ID: fmt.Sprint("r", rng.Uint32()), Text: strings.Join(words, " "), Span: record.Span{Start: end, End: end}, Sort: end}
		if rng.IntN(4) == 0 {
			r.Span.Start -= record.Time(rng.Int64N(1e6 << rng.IntN(28)))
		}
		if rng.IntN(20) > 0 {
			r.Shape = shapeOf(Box(rng))
		}
		records = append(records, r)
	}
	return records
}

// Run returns the entries of some records.
func Run(records []*record.Record) entry.Run {
	var b entry.Builder
	for _, r := range records {
		b.Add(r)
	}
	return b.Run()
}

// Entries decodes a run.
func Entries(run entry.Run) map[entry.Key]*entry.Entry {
	all := map[entry.Key]*entry.Entry{}
	for slice := range entry.Slices {
		for c := must(run.Slice(slice)); c.Next(); {
			all[c.Key] = new(entry.Entry)
			c.Read(all[c.Key])
		}
	}
	return all
}
