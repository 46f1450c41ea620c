package datafile

import (
	"github.com/tidwall/gjson"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
)

// BoxOf returns the bbox of a body. One that crosses the antimeridian spans all longitudes.
func BoxOf(body []byte) (_ geo.Box, ok bool) {
	v := gjson.GetBytes(body, "bbox").Array()
	if len(v) < 4 {
		return geo.Box{}, false
	}
	box := geo.Box{West: v[0].Num, South: v[1].Num, East: v[len(v)/2].Num, North: v[len(v)/2+1].Num}
	if box.West > box.East || box.West < -180 || box.East > 180 {
		box.West, box.East = -180, 180
	}
	return box, true
}

func liesOutsideItsBox(rec *record.Record) bool {
	box, ok := BoxOf(rec.JSON)
	return ok && len(rec.Shape) > 0 && !box.Contains(rec.Shape.Bounds())
}
