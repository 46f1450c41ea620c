package importer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/sources"
)

var (
	errNoSource  = errors.New("it would change a record that has no source, written through the API or by an earlier release")
	errOtherPart = errors.New("it would change a record of this source, which may be from another part")
)

// write sends a batch, and gives the records of a saved copy back to their owners.
func (p *plan) write(ctx context.Context, b *datafile.Batch) (sources.Imported, error) {
	result, err := p.send(ctx, b)
	left := len(result.Left)
	result.Left = slices.DeleteFunc(result.Left, p.isGivenBack)
	result.Foreign -= left - len(result.Left)
	if err == nil && len(p.Owners) > 0 && !p.load.DryRun {
		err = p.giveBack(ctx, b, result.Kept)
	}
	return result, err
}

// send imports a batch. A part replaces nothing unasked, and a sync only what it has saved, while no newer import has run.
func (p *plan) send(ctx context.Context, b *datafile.Batch) (sources.Imported, error) {
	l := p.load
	intent := sources.Intent{Replace: l.Replace, DryRun: l.DryRun, Keep: l.saves() || p.rivalled() != nil || l.Append && !l.Replace}
	intent.KeepAll, intent.Restores, intent.Unguarded = !l.Append, p.isFirst && b.Exported, p.unguarded
	result, err := p.importInTurn(ctx, b.Lines, intent)
	if err != nil || len(result.Kept) == 0 {
		return result, err
	}
	if err := p.rivalled(); err != nil || !l.saves() {
		return result, err
	}
	copies := &p.saved
	if l.Followed {
		copies = &p.replaced
	}
	if err := p.save(ctx, copies, client.Selection{}, result.Kept, func(sources.Listed) {}); err != nil {
		return result, err
	}
	var edits []byte
	at := 0
	for line := range bytes.Lines(b.Lines) {
		if len(result.Kept) > 0 && b.Rows[at].Label == result.Kept[0] {
			edits, result.Kept = append(edits, line...), result.Kept[1:]
		}
		at++
	}
	intent.Keep = false
	edited, err := p.importInTurn(ctx, edits, intent)
	if result.Add(edited); err == nil && len(edited.Kept) > 0 {
		err = p.rivalled()
	}
	return result, err
}

// rejectLeftOut lists the rows that their source does not hold, and tells Accept of the rest.
func (l *Load) rejectLeftOut(b *datafile.Batch, result *sources.Imported) {
	causes := map[string]error{}
	for _, c := range result.Conflicts {
		if causes[c.ID] = errNoSource; c.Source != "" {
			causes[c.ID] = fmt.Errorf("it would change a record of another source, %.80q", c.Source)
		}
	}
	for _, c := range result.Left {
		causes[c.ID] = fmt.Errorf("an equal record is left with another source, %.80q, which may delete it", c.Source)
	}
	for _, id := range result.Kept {
		causes[id] = errOtherPart
	}
	for _, row := range b.Rows {
		if row.Cause = causes[row.Label]; row.Cause != nil {
			l.Reject(row)
		} else if l.Accept != nil {
			l.Accept(row.Label)
		}
	}
}
