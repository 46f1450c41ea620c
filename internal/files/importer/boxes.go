package importer

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// Whoever moves a line in an export seldom mends its bbox. The row alone does not show that, since publishers write boxes
// that miss their geometry too. The stored record does: its box is exactly its geometry's, as a node supplies it.

// boxOf returns the bbox of a body. One that crosses the antimeridian spans all longitudes.
func boxOf(body []byte) (_ geo.Box, ok bool) {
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
	box, ok := boxOf(rec.JSON)
	return ok && len(rec.Shape) > 0 && !box.Contains(rec.Shape.Bounds())
}

// dropOldBoxes leaves it to the node to supply the box of each such row.
func (p *plan) dropOldBoxes(ctx context.Context, b *batch) error {
	old := map[string]bool{}
	err := p.to.fetch(ctx, client.Selection{Whole: true}, b.outsideBoxes, func(part []sources.Listed) {
		for _, held := range part {
			if rec, err := record.Parse(held.Record); err == nil {
				box, ok := boxOf(rec.JSON)
				old[held.ID] = ok && box == rec.Shape.Bounds()
			}
		}
	})
	if err != nil || len(old) == 0 {
		return err
	}
	lines := slices.Collect(bytes.Lines(b.lines))
	for i, line := range lines {
		if box := gjson.GetBytes(line, "bbox"); old[b.rows[i].Label] {
			lines[i] = slices.Concat(line[:box.Index], []byte("null"), line[box.Index+len(box.Raw):])
		}
	}
	b.lines = slices.Concat(lines...)
	return nil
}
