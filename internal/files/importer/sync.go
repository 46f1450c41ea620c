package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/sources"
)

// isLargeShare holds for over half of a source's records, or for over a quarter if those are more than ten. It never does for one or two.
func isLargeShare(part, whole int) bool {
	return part > 2 && (part*2 > whole || part > 10 && part*4 > whole)
}

// refusal says why a sync must change nothing at all, if it must not.
func (p *plan) refusal(ctx context.Context) (why, err error) {
	if errors.Is(p.Changed(), datafile.ErrReplaced) { // its rows would undo newer ones
		return datafile.ErrReplaced, nil
	}
	if err := p.checkLastRows(ctx); err != nil || p.rows.Summary.Records == 0 {
		return nil, err
	}
	if why, err = p.otherTable(ctx); why == nil && !p.load.DeleteMany && isLargeShare(len(p.lacking), p.held) && p.doubt() == nil {
		why = &LargeDelete{len(p.lacking), p.held}
	}
	return why, err
}

// otherTable refuses a file that would delete or replace the records of another. One or two that it replaces show no layout.
func (p *plan) otherTable(ctx context.Context) (why, err error) {
	var difference string
	lacks := p.load.Sync && len(p.lacking) > 0
	if p.load.NewLayout {
		return nil, nil
	} else if lacks {
		difference, err = p.otherLayout(ctx, p.examples)
	} else if len(p.sharedExamples) > 2 && (p.load.Sync || !p.load.Replace) {
		difference, err = p.otherLayout(ctx, p.sharedExamples)
	}
	if difference != "" {
		why = &OtherTable{difference, lacks && len(p.derived) > 0}
	}
	return why, err
}

// OtherTable is the refusal of a file whose columns are not those of its source.
type OtherTable struct {
	Difference string
	// changesIDs says that the rows have no ids, so they would be added beside their records.
	changesIDs bool
}

func (o *OtherTable) Error() string {
	if o.changesIDs {
		return fmt.Sprintf("the file seems to be another table, since %s. If its layout was meant to change, sync it once with --new-layout --delete-many", o.Difference)
	}
	return fmt.Sprintf("the file seems to be another table, since %s. If its layout was meant to change, import it once with --append --replace, and without --sync", o.Difference)
}

// LargeDelete is the refusal of a sync that would delete a large share of its source.
type LargeDelete struct{ Lacking, Held int }

func (d *LargeDelete) Error() string {
	return fmt.Sprintf("it would delete %d of the source's %d records. If the file is whole and that is meant, add --delete-many", d.Lacking, d.Held)
}

// sync deletes the records that the file lacks, if nothing casts doubt on that. It looks at the file again after each
// wait, since only a version of a record that was read while the file was still current is known to be out of date.
func (p *plan) sync(ctx context.Context, report *Report) (err error) {
	var leaving []sources.Version
	savedRows := p.saved.path() != "" // whose records may have been replaced, whatever the replies have said
	if lacking := len(p.lacking); lacking == 0 {
		report.Doubt = cmp.Or(p.rows.Roll.Doubt, p.rows.Summary.Part)
	} else {
		if report.Doubt = p.doubt(); report.Doubt == nil && report.Refusal == nil { // a dry run lists a large delete, whose flag answers this too
			report.Doubt = p.mayBeCut()
		}
		if report.Doubt == nil {
			report.Doubt = p.confirm(ctx, report.Refusal != nil)
		}
		if report.Doubt == nil {
			if leaving, err = p.prepareDelete(ctx); err != nil {
				return err
			}
			if p.load.moment != "" {
				if _, err := p.importInTurn(ctx, p.rows.First, sources.Intent{DryRun: true}); err != nil {
					return err
				}
			}
			report.Doubt = cmp.Or(p.Changed(), p.rivalled(), p.stored.Err(), p.rows.Err())
		}
		if report.Doubt != nil {
			if report.Spared = lacking; !savedRows {
				p.saved.discard()
			}
			return ctx.Err()
		}
		if report.Spared = lacking - len(p.lacking); report.Spared > 0 {
			report.Doubt = errUnsteady
		}
	}
	if p.load.DryRun {
		report.Deleted = len(leaving)
		return nil
	}
	report.Deletion, err = p.to.Delete(ctx, leaving)
	return err
}

// prepareDelete returns the current versions of the records that the file lacks, once any copy of them is saved.
func (p *plan) prepareDelete(ctx context.Context) (versions []sources.Version, err error) {
	err = p.save(ctx, &p.saved, client.Selection{Source: p.load.Source}, p.lacking, func(held sources.Listed) {
		p.load.Leaving(held)
		versions = append(versions, held.Version)
	})
	return versions, err
}
