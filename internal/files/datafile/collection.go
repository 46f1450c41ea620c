package datafile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/record"
)

// readCollection makes a Feature of a STAC Collection, whose members the item holds. Its place and time are
// the first box and interval of its extent, which enclose any others.
func (it *item) readCollection() error {
	extent, members := gjson.Parse(it.members.get("extent").json), it.members[:0]
	for _, f := range it.members {
		switch f.name {
		case "type":
		case "id", "stac_version", "stac_extensions", "links", "assets":
			members = append(members, f)
		default:
			it.columns = append(it.columns, f)
		}
	}
	it.members = members
	if box := extent.Get("spatial.bbox.0").Array(); len(box) > 0 {
		if len(box) != 4 && len(box) != 6 || slices.ContainsFunc(box, func(v gjson.Result) bool { return v.Type != gjson.Number }) {
			return errors.New("extent.spatial.bbox must be a list of boxes of 4 or 6 numbers")
		}
		far := len(box) / 2
		geometry, err := boxGeometry(box[0].Num, box[1].Num, box[far].Num, box[far+1].Num)
		if err != nil {
			return fmt.Errorf("extent: %w", err)
		}
		it.members = append(it.members, field{"geometry", geometry, geometry})
	}
	// An open end is as far as a record's time can reach.
	if start, end := extent.Get("temporal.interval.0.0").Str, extent.Get("temporal.interval.0.1").Str; start != "" || end != "" {
		start, end = cmp.Or(start, record.MinTime.String()), cmp.Or(end, record.MaxTime.String())
		it.columns = append(it.columns, field{"start_datetime", start, strconv.Quote(start)}, field{"end_datetime", end, strconv.Quote(end)})
	}
	return nil
}
