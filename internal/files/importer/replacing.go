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

// mostSaves is how often a sync saves a record that others keep writing.
const mostSaves = 10

// send imports a batch. A part replaces nothing unasked, and a sync only the very versions that it has saved, while no newer import has run.
func (p *plan) send(ctx context.Context, b *datafile.Batch) (result sources.Imported, _ error) {
	l := p.load
	intent := sources.Intent{Replace: l.Replace, DryRun: l.DryRun, Keep: l.saves() || p.rivalled() != nil || l.Append && !l.Replace}
	intent.KeepAll, intent.Restores, intent.Unguarded = !l.Append, p.isFirst && b.Exported, p.unguarded
	copies := &p.saved
	if l.Followed {
		copies = &p.replaced
	}
	lines, rows := b.Lines, b.Rows
	for round := 0; ; round++ {
		reply, err := p.importInTurn(ctx, lines, intent)
		result.Kept = nil
		if result.Add(reply); err != nil || len(reply.Kept) == 0 {
			return result, err
		} else if err := p.rivalled(); err != nil || !l.saves() {
			return result, err
		} else if round == mostSaves {
			return result, fmt.Errorf("the record %.200q is written again each time that it has been saved, and so is not replaced", reply.Kept[0])
		}
		var saved []string // the moment at which each was listed
		if err := p.save(ctx, copies, client.Selection{}, reply.Kept, func(held sources.Listed) { saved = append(saved, held.Listed) }); err != nil {
			return result, err
		}
		if intent.Keep = len(saved) < len(reply.Kept); !intent.Keep { // one that has gone may come back
			intent.Saved = saved[0]
		}
		lines, rows = only(reply.Kept, lines, rows)
	}
}

// only returns those of a batch's lines and rows that have some ids, which are in their order.
func only(ids []string, lines []byte, rows []datafile.BadRow) (someLines []byte, someRows []datafile.BadRow) {
	for line := range bytes.Lines(lines) {
		if len(ids) > 0 && rows[0].Label == ids[0] {
			someLines, someRows, ids = append(someLines, line...), append(someRows, rows[0]), ids[1:]
		}
		rows = rows[1:]
	}
	return someLines, someRows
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
