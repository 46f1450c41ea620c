package importer

import (
	"context"
	"fmt"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// A file that moves may get new ids in the same step, as by one more column. Its rows still have their times, positions and titles.

// spot is when and where a record is.
type spot struct {
	span     record.Span
	lon, lat float64
}

// spotOf returns false for a record that is not at a point.
func spotOf(rec gjson.Result) (spot, bool) {
	at := rec.Get("geometry.coordinates").Array()
	if rec.Get("geometry.type").Str != "Point" || len(at) < 2 {
		return spot{}, false
	}
	return spot{datafile.SpanOf(rec), at[0].Float(), at[1].Float()}, true
}

// titledSpot tells a row from those of other tables at its station.
type titledSpot struct {
	spot
	title string
}

func titledSpotOf(rec gjson.Result) (titledSpot, bool) {
	at, ok := spotOf(rec)
	return titledSpot{at, rec.Get("properties.title").Str}, ok
}

// spotSample has spots from all over a file.
type spotSample struct {
	spots      []titledSpot
	seen, step int
}

func (s *spotSample) add(rec gjson.Result) {
	const most = 32
	if s.seen, s.step = s.seen+1, max(s.step, 1); s.seen%s.step != 0 {
		return
	}
	if at, ok := titledSpotOf(rec); ok {
		s.spots = append(s.spots, at)
	}
	if len(s.spots) == most {
		for i := range most / 2 {
			s.spots[i] = s.spots[2*i+1]
		}
		s.spots, s.step = s.spots[:most/2], 2*s.step
	}
}

// findSources adds each source that has records at half of the spots or more.
func (s *spotSample) findSources(ctx context.Context, to *Uploader, found map[string]bool) error {
	const margin = 1e-6 // degrees, for a search that rounds
	shares, asked := map[string]int{}, map[titledSpot]map[string]bool{}
	for _, at := range s.spots {
		if asked[at] == nil {
			there := map[string]bool{}
			box := []float64{max(at.lon-margin, -180), max(at.lat-margin, -90), min(at.lon+margin, 180), min(at.lat+margin, 90)}
			search := client.Search{BBox: box, Datetime: fmt.Sprint(at.span.Start)}
			if err := to.List(ctx, client.Selection{Whole: true, Search: search}, func(held sources.Listed) {
				if is, _ := titledSpotOf(gjson.ParseBytes(held.Record)); is == at && sources.Of(held.Record) != "" {
					there[sources.Of(held.Record)] = true
				}
			}); err != nil {
				return err
			}
			asked[at] = there
		}
		for source := range asked[at] {
			if shares[source]++; 2*shares[source] >= len(s.spots) {
				found[source] = true
			}
		}
	}
	return nil
}
