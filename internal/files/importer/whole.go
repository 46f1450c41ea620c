package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/clock"
	"tidewater/internal/model/sources"
)

const (
	// A sync deletes only once its file has been unchanged for restClosed, or for restOpen while a program has it open for writing.
	restClosed, restOpen = time.Second, 10 * time.Second
	restPoll             = 50 * time.Millisecond
	// blockSize divides the size of a file that a full disk, or the death of a program that buffers its writes, has cut.
	blockSize = 4096
)

var (
	errCutRow   = errors.New("the file seems cut short, since it ends without a line break in a row that the archive does not hold; add a line break if it is whole")
	errCutPage  = errors.New("a page seems cut short, since it ends without a line break in a row that the archive does not hold; sync it with --whole if it is whole")
	errReplaced = errors.New("the file was replaced or removed after it was opened; sync it again")
)

// lastRow is the last of a file or a page, and what became of it.
type lastRow struct {
	row     row
	feature feature
}

// checkLastRows sets cut if a table or one of its pages ends without a line break, in a row that may be the start of a longer one. An import
// that is no sync suspects only a pipe, which a lost connection cuts anywhere, and a file of whole disk blocks, which a writer that was killed leaves.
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
	if p.endsInLineBreak() || !p.load.Sync && p.original != nil && p.size%blockSize != 0 && !unfinished {
		return nil
	}
	return p.suspect(ctx, &p.last, errCutRow, unfinished)
}

// mayBeUnfinished holds for a table that ends without a line break where a writer's buffer does, or while a program has it open for writing.
func (p *plan) mayBeUnfinished() bool {
	_, isTable := p.format.(*table)
	return isTable && !p.load.Whole && !p.endsInLineBreak() && (p.size%blockSize == 0 || p.original != nil && openForWriting(p.original))
}

// suspect takes a row for cut unless an equal stored record shows that it is whole, or it displaces nothing and its file is finished.
func (p *plan) suspect(ctx context.Context, last *lastRow, why error, unfinished bool) error {
	f := &last.feature
	if last.row.cells == nil || f.err != nil {
		return nil
	}
	line := p.rows.appendLine(nil, cmp.Or(p.renamed[f.id], f.id), f.rest)
	would, err := p.to.Import(ctx, line, sources.Intent{Replace: p.load.Replace, DryRun: true})
	if would.Unchanged == 0 && (unfinished || would.Replaced > 0 || p.load.Sync && len(p.lacking) > 0) {
		p.cut, p.cutLines[last.row.line] = why, why
		p.derived = slices.DeleteFunc(p.derived, func(hash uint64) bool { return hash == xxh3.HashString(f.id) })
	}
	return err
}

// doubt says why the text of the file does not prove that it has all its table's rows, or returns nil.
func (p *plan) doubt() error {
	c := p.rows
	_, isTable := p.format.(*table)
	open := !p.endsInLineBreak()
	switch {
	case p.isBackup:
		return errors.New("it is a saved copy, which has only what one sync replaced or deleted; an undo needs no --sync")
	case p.cut != nil:
		return p.cut
	case c.roll.doubt != nil:
		return c.roll.doubt
	case p.unmatched > 0 && slices.ContainsFunc(p.lacking, p.mayBeDerived):
		return fmt.Errorf("the bad row on line %d may be stored under a derived id", p.unmatched)
	case c.summary.Part != nil:
		return c.summary.Part
	case c.summary.worded != "":
		return fmt.Errorf("its member %q may lead to another page; rename that member if the file is whole", c.summary.worded)
	case p.Fetched.Anonymous && !p.load.Whole:
		return errors.New("a redirect led to an address that is not given the password or the whole query, or to an empty later page, and so may show fewer rows. If it shows all, add --whole")
	case c.summary.Records+c.summary.Bad == 0:
		return errors.New("the file has no rows; 'tidewater delete' empties a source")
	case open && c.roll.lastInDoubt:
		return errors.New("the file seems cut short, since its last row is incomplete and has no line break")
	case open && p.size%blockSize == 0:
		return errors.New("the file seems cut short, since it ends without a line break at a whole number of disk blocks; add a line break if it is whole")
	case open && isTable && isLargeShare(len(p.lacking), p.held):
		return errors.New("the file seems cut short, since it lacks many rows and ends without a line break; add a line break if it is whole")
	}
	return nil
}

// showsItsEnd holds for a sheet that is not full, and for JSON whose records are all in one list, or in one for each page that was
// fetched. Neither is valid once it is cut. It also holds for as many rows as their server has said that it has.
func (p *plan) showsItsEnd() bool {
	s := p.rows.summary
	closed := p.last.row.ordinal == s.Records+s.Bad || p.last.row.ordinal > 0 && p.Fetched.Pages > 1
	return p.worksheet != nil && !p.worksheet.Full() || closed && s.strange == "" || p.Fetched.Total == s.Records+s.Bad
}

// isTakenAsUncut holds if the user or the file answers for its end.
func (p *plan) isTakenAsUncut() bool { return p.load.Whole || p.load.DeleteMany || p.showsItsEnd() }

// mayBeCut says why the rows that the file lacks may have been lost with its end, or returns nil. It comes after the load, which notes their order.
func (p *plan) mayBeCut() error {
	switch {
	case p.isTakenAsUncut():
		return nil
	case p.rows.summary.strange != "":
		if err := p.order.doubt(p.lacking); err != nil {
			return fmt.Errorf("its member %.60q may lead to another page, so %w", p.rows.summary.strange, err)
		}
		return nil
	}
	return p.order.doubt(p.lacking)
}

// changed returns an error if the file at the path is no longer what was opened. A pipe cannot change.
func (im *Import) changed() error {
	if im.original == nil {
		return nil
	}
	switch info, err := im.original.Stat(); {
	case err != nil:
		return err
	case !isAt(im.original, im.original.Name()):
		return errReplaced
	case info.Size() != im.opened.Size() || !info.ModTime().Equal(im.opened.ModTime()):
		return errors.New("the file is still being written; sync it again when it is whole")
	}
	return nil
}

// awaitRest returns once the file's writer seems to have finished, or an error if the file has changed.
func (im *Import) awaitRest(ctx context.Context) error {
	if im.original == nil {
		return nil
	}
	written := im.opened.ModTime()
	if now := time.Now(); written.After(now) { // by the clock of a file server
		written = now
	}
	for {
		rested := time.Since(written)
		done := rested >= restOpen || rested >= restClosed && !openForWriting(im.original)
		if err := im.changed(); err != nil || done {
			return err
		}
		if !clock.Sleep(ctx, restPoll) {
			return ctx.Err()
		}
	}
}

func (im *Import) endsInLineBreak() bool {
	var tail [2]byte // a line break of UTF-16LE ends in a zero
	_, err := im.file.ReadAt(tail[:], im.size-int64(len(tail)))
	if tail[1] == 0 {
		tail[1] = tail[0]
	}
	return err == nil && (tail[1] == '\n' || tail[1] == '\r')
}
