package importer

import (
	"bytes"
	"context"
	"slices"

	"github.com/tidwall/gjson"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// Whoever moves a line in an export seldom mends its bbox. The row alone does not show that, since publishers write boxes
// that miss their geometry too. The stored record does: its box is exactly its geometry's, as a node supplies it.

// dropOldBoxes leaves it to the node to supply the box of each such row.
func (p *plan) dropOldBoxes(ctx context.Context, b *datafile.Batch) error {
	old := map[string]bool{}
	err := p.to.fetch(ctx, client.Selection{Whole: true}, b.OutsideBoxes, func(part []sources.Listed) {
		for _, held := range part {
			if rec, err := record.Parse(held.Record); err == nil {
				box, ok := datafile.BoxOf(rec.JSON)
				old[held.ID] = ok && box == rec.Shape.Bounds()
			}
		}
	})
	if err != nil || len(old) == 0 {
		return err
	}
	lines := slices.Collect(bytes.Lines(b.Lines))
	for i, line := range lines {
		if box := gjson.GetBytes(line, "bbox"); old[b.Rows[i].Label] {
			lines[i] = slices.Concat(line[:box.Index], []byte("null"), line[box.Index+len(box.Raw):])
		}
	}
	b.Lines = slices.Concat(lines...)
	return nil
}
