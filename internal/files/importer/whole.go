package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"tidewater/internal/files/datafile"
	"tidewater/internal/model/sources"
)

// blockSize divides the size of a file that a full disk, or the death of a program that buffers its writes, has cut.
const blockSize = 4096

var (
	errCutRow  = errors.New("the file seems cut short, since it ends without a line break in a row that the archive does not hold; add a line break if it is whole")
	errCutPage = errors.New("a page seems cut short, since it ends without a line break in a row that the archive does not hold; sync it with --whole if it is whole")
)

// lastRow is the last of a file or a page, and what became of it.
type lastRow struct {
	row     datafile.Row
	feature datafile.Feature
}

// checkLastRows sets cut if a table or one of its pages ends without a line break, in a row that may be the start of a longer one.
func (p *plan) checkLastRows(ctx context.Context) error {
	unfinished := p.mayBeUnfinished()
	if p.rows == nil || p.held == 0 && !unfinished {
		return nil
	}
	p.cutLines = map[int]error{}
	for i := range p.unended {
		if err := p.suspect(ctx, &p.unended[i], errCutPage, false); err != nil {
			return err
		}
	}
	if p.EndsInLineBreak() || p.load.Whole && !p.load.Sync {
		return nil
	}
	return p.suspect(ctx, &p.last, errCutRow, unfinished)
}

// mayBeUnfinished holds for a table that ends without a line break where a writer's buffer does, or while a program has it
// open for writing. It also holds for a part that ends so, since no later import would correct its last row.
func (p *plan) mayBeUnfinished() bool {
	return p.IsTable && !p.load.Whole && !p.EndsInLineBreak() && (p.load.Append || p.Size()%blockSize == 0 || p.IsBeingWritten())
}

// suspect takes a row for cut unless an equal stored record shows that it is whole, or it displaces nothing and its file is finished.
func (p *plan) suspect(ctx context.Context, last *lastRow, why error, unfinished bool) error {
	f := &last.feature
	if last.row.Cells == nil || f.Err != nil {
		return nil
	}
	line := p.rows.AppendLine(nil, cmp.Or(p.renamed[f.ID], f.ID), f.Rest)
	would, err := p.to.Import(ctx, line, sources.Intent{Replace: p.load.Replace, DryRun: true})
	if would.Unchanged == 0 && (unfinished || would.Replaced > 0 || p.load.Sync && len(p.lacking) > 0) {
		p.cut, p.cutLines[last.row.Line] = why, why
		p.derived = slices.DeleteFunc(p.derived, func(hash uint64) bool { return hash == xxh3.HashString(f.ID) })
	}
	return err
}

// doubt says why the text of the file does not prove that it has all its table's rows, or returns nil.
func (p *plan) doubt() error {
	c := p.rows
	open := !p.EndsInLineBreak()
	switch {
	case p.IsSavedCopy:
		return errors.New("it is a saved copy, which has only what one sync replaced or deleted; an undo needs no --sync")
	case p.cut != nil:
		return p.cut
	case slices.ContainsFunc(p.lacking, p.isBehindLink):
		return errors.New("their photographs may be behind a link")
	case c.Roll.Doubt != nil:
		return c.Roll.Doubt
	case p.unmatched > 0 && slices.ContainsFunc(p.lacking, p.mayBeDerived):
		return fmt.Errorf("the bad row on line %d may be stored under a derived id", p.unmatched)
	case c.Summary.Part != nil:
		return c.Summary.Part
	case c.Summary.Worded != "":
		return fmt.Errorf("its member %q may lead to another page; rename that member if the file is whole", c.Summary.Worded)
	case p.Fetched.Anonymous && !p.load.Whole:
		return errors.New("a redirect led to an address that is not given the password or the whole query, or to an empty later page, and so may show fewer rows. If it shows all, add --whole")
	case c.Summary.Records+c.Summary.Bad == 0:
		return errors.New("the file has no rows; 'tidewater delete' empties a source")
	case open && c.Roll.LastInDoubt:
		return errors.New("the file seems cut short, since its last row is incomplete and has no line break")
	case open && p.Size()%blockSize == 0:
		return errors.New("the file seems cut short, since it ends without a line break at a whole number of disk blocks; add a line break if it is whole")
	case open && p.IsTable && isLargeShare(len(p.lacking), p.held):
		return errors.New("the file seems cut short, since it lacks many rows and ends without a line break; add a line break if it is whole")
	}
	return nil
}

func (p *plan) isBehindLink(id string) bool {
	return slices.ContainsFunc(p.Links, func(link string) bool { return strings.HasPrefix(id, p.IDPrefix+link+"/") })
}

// showsItsEnd holds for a folder, for a sheet that is not full, and for JSON whose records are all in one list, or in one for each page that was
// fetched. Neither is valid once it is cut. It also holds for as many rows as their server has said that it has.
func (p *plan) showsItsEnd() bool {
	s := p.rows.Summary
	closed := p.last.row.Ordinal == s.Records+s.Bad || p.last.row.Ordinal > 0 && p.Fetched.Pages > 1
	return p.IsUncutSheet() || p.IsFolder() || closed && s.Strange == "" || p.Fetched.Total == s.Records+s.Bad
}

// isTakenAsUncut holds if the user or the file answers for its end.
func (p *plan) isTakenAsUncut() bool { return p.load.Whole || p.load.DeleteMany || p.showsItsEnd() }

// mayBeCut says why the rows that the file lacks may have been lost with its end, or returns nil. It comes after the load, which notes their order.
func (p *plan) mayBeCut() error {
	switch {
	case p.isTakenAsUncut():
		return nil
	case p.Size()%blockSize == 0: // the rows that are lost may have moved to the end
		return errors.New("it may have been cut short, since it ends at a whole number of disk blocks. If the program that wrote it has finished without an error, add --whole")
	case p.rows.Summary.Strange != "":
		if err := p.order.doubt(p.lacking); err != nil {
			return fmt.Errorf("its member %.60q may lead to another page, so %w", p.rows.Summary.Strange, err)
		}
		return nil
	}
	return p.order.doubt(p.lacking)
}
