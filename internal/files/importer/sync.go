package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"tidewater/internal/client"
	"tidewater/internal/model/sources"
)

// roll is what the rows of a file say about which records it still has, beyond the ids that were loaded.
// A sync deletes only when every row is accounted for by an id.
type roll struct {
	// doubt is about the first bad row that could stand for any record.
	doubt error
	// lastInDoubt is set if the last row so far could be the start of a longer one.
	lastInDoubt bool
	// cells is the most that any row has had.
	cells int
}

func (l *roll) noteRow(r *row, f *feature) {
	l.lastInDoubt = r.cells != nil && (f.err != nil || len(r.cells) < l.cells)
	l.cells = max(l.cells, len(r.cells))
}

// unreadKey is the key in seen of a bad row's id. No id holds its first byte.
func unreadKey(id string) string { return "\xfe" + id }

// standsFor reports whether a row so far, good or bad, may be that of the record with an id.
func (c *collector) standsFor(id string) bool { return c.ids.has(id) || c.ids.has(unreadKey(id)) }

// noteBad protects the record of a bad row.
func (c *collector) noteBad(r *row, f *feature) error {
	var why string
	switch {
	case f.id == "" || f.derived: // a derived id changes with any edit of the row
		why = "has no id that could be read"
	case errors.Is(f.err, errDuplicate):
		why = "repeats an id, perhaps in place of its own"
	case r.cells != nil && r.lastLine > r.line:
		why = "spans lines, which may be other rows"
	}
	if why != "" {
		if c.roll.doubt == nil {
			c.roll.doubt = fmt.Errorf("the bad row on line %d %s", r.line, why)
		}
		return nil
	}
	ids := []string{f.id, f.collection + ":" + f.id}
	if len(r.cells) > 0 && c.prefix+r.cells[0] != f.id { // a stray delimiter before the id may have shifted it
		for _, cell := range r.cells {
			ids = append(ids, c.prefix+cell)
		}
	}
	for _, id := range ids {
		if _, err := c.ids.add(unreadKey(id), 1, 0); err != nil {
			return err
		}
	}
	return nil
}

// isLargeShare holds for over half of a source's records, or for over a quarter if those are more than ten. It never does for one or two.
func isLargeShare(part, whole int) bool {
	return part > 2 && (part*2 > whole || part > 10 && part*4 > whole)
}

// refusal says why a sync must change nothing at all, if it must not.
func (p *plan) refusal(ctx context.Context) (why, err error) {
	if errors.Is(p.changed(), errReplaced) { // its rows would undo newer ones
		return errReplaced, nil
	}
	if err := p.checkLastRow(ctx); err != nil || len(p.lacking) == 0 || p.rows.summary.Records == 0 {
		return nil, err
	}
	difference, err := p.otherLayout(ctx)
	switch {
	case err != nil:
		return nil, err
	case difference != "":
		return fmt.Errorf("the file seems to be another table, since %s. If its layout was meant to change, import it once with --append in place of --sync", difference), nil
	case !p.load.DeleteMany && isLargeShare(len(p.lacking), p.held) && p.doubt() == nil:
		return &LargeDelete{len(p.lacking), p.held}, nil
	}
	return nil, nil
}

// LargeDelete is the refusal of a sync that would delete a large share of its source.
type LargeDelete struct{ Lacking, Held int }

func (d *LargeDelete) Error() string {
	return fmt.Sprintf("it would delete %d of the source's %d records. If the file is whole and that is meant, add --delete-many", d.Lacking, d.Held)
}

// sync deletes the records that the file lacks, if nothing casts doubt on that. It looks at the file again after each
// wait, since only a version of a record that was read while the file was still current is known to be out of date.
func (p *plan) sync(ctx context.Context, report *Report) (err error) {
	outdated := func() error { return cmp.Or(p.changed(), p.load.rivalled()) }
	var leaving []sources.Version
	if len(p.lacking) > 0 {
		if report.Doubt = p.doubt(); report.Doubt == nil && report.Refusal == nil { // a dry run lists a large delete, whose flag answers this too
			report.Doubt = p.mayBeCut()
		}
		if report.Doubt == nil {
			report.Doubt = p.awaitRest(ctx)
		}
		if report.Doubt == nil {
			if leaving, report.Backup, err = p.load.prepareDelete(ctx, p.to, p.lacking); err != nil {
				return err
			}
			report.Doubt = outdated()
		}
		if report.Doubt != nil {
			if report.Backup != "" {
				_ = os.Remove(report.Backup) // one that stays expires
			}
			report.Spared, report.Backup = len(p.lacking), ""
			return ctx.Err()
		}
	}
	if p.load.DryRun {
		report.Deleted = len(leaving)
		return nil
	}
	if report.Deletion, err = p.to.Delete(ctx, leaving); err == nil && len(leaving) > 0 && p.changed() != nil {
		return errors.New("the file changed while records were being deleted, and may have their rows again")
	}
	return err
}

// prepareDelete returns the current versions of some of the source's records, and the path of their backup if one is wanted.
func (l *Load) prepareDelete(ctx context.Context, to *Uploader, ids []string) (versions []sources.Version, path string, err error) {
	var saved *backup
	if !l.DryRun && !l.NoBackup {
		if saved, err = newBackup(l.BackupDir, to.Archive); err != nil {
			return nil, "", notSaved(err)
		}
		defer saved.file.Close()
	}
	err = to.fetch(ctx, client.Selection{Source: l.Source, Whole: saved != nil}, ids, func(part []sources.Listed) {
		for _, held := range part {
			l.Leaving(held)
			if versions = append(versions, held.Version); saved != nil {
				saved.add(held.Record)
			}
		}
	})
	if err != nil || saved == nil {
		return versions, "", err
	}
	if err := saved.finish(); err != nil {
		return nil, "", notSaved(err)
	}
	return versions, saved.file.Name(), nil
}

func notSaved(cause error) error {
	return fmt.Errorf("the records to be deleted could not be saved first (see --backup-dir and --no-backup): %w", cause)
}
