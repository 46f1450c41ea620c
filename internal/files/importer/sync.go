package importer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"tidewater/internal/model/sources"
	"tidewater/internal/node/client"
)

// idsPerSearch keeps a list of the longest ids within the 1 MiB that a search allows.
const idsPerSearch = 1000

// roll is what the rows of a file say about which records it still has, beyond the ids that were loaded.
// A sync deletes only when every row is accounted for by an id.
type roll struct {
	// doubt is about the first bad row that could stand for any record.
	doubt error
	// lastInDoubt is set if the last row so far could be the start of a longer one.
	lastInDoubt bool
	// cells is the most that any row has had.
	cells int
	// lastCell ends the last row so far, if that is a table's and gave a record.
	lastCell string
}

func (l *roll) noteRow(r *row, f *feature) {
	l.lastInDoubt = r.cells != nil && (f.err != nil || len(r.cells) < l.cells)
	l.cells = max(l.cells, len(r.cells))
	if l.lastCell = ""; f.err == nil && len(r.cells) > 0 {
		l.lastCell = strings.TrimSpace(r.cells[len(r.cells)-1])
	}
}

var errCutCell = errors.New("the file seems cut short, since it ends without a line break in the middle of a stored value; add a line break if that is meant")

// dropIfCut makes a bad row of the last, which ends b, if the file was cut inside its last cell.
func (c *collector) dropIfCut(ctx context.Context, b *batch) error {
	if c.checkLast == nil || c.roll.lastCell == "" {
		return nil
	}
	start := bytes.LastIndexByte(b.lines[:len(b.lines)-1], '\n') + 1
	err := c.checkLast(ctx, b.lines[start:], c.roll.lastCell)
	if !errors.Is(err, errCutCell) {
		return err
	}
	bad := b.rows[len(b.rows)-1]
	b.lines, b.rows = b.lines[:start], b.rows[:len(b.rows)-1]
	bad.Cause, c.roll.doubt = err, cmp.Or(c.roll.doubt, err)
	c.summary.Records--
	c.summary.Bad++
	c.out.Reject(bad)
	return nil
}

// checkWhole returns errCutCell if the stored record has a longer value, with the same start, where a row has its last cell.
func (u *Uploader) checkWhole(ctx context.Context, line []byte, lastCell string) error {
	row := gjson.ParseBytes(line)
	var stored []byte
	err := u.retry(ctx, true, func(ctx context.Context) (err error) {
		stored, err = u.Node.Get(ctx, u.Archive, row.Get("id").String())
		return err
	})
	if err == nil && cuts(row, gjson.ParseBytes(stored), lastCell) {
		return errCutCell
	}
	return err
}

func cuts(row, stored gjson.Result, cell string) bool {
	if row.Type != gjson.JSON {
		return strings.HasSuffix(row.String(), strings.TrimSuffix(cell, ".")) && stored.String() != row.String() && strings.HasPrefix(stored.String(), row.String())
	}
	for key, value := range row.ForEach {
		if cuts(value, stored.Get(gjson.Escape(key.String())), cell) {
			return true
		}
	}
	return false
}

// unreadKey is the key in seen of a bad row's id. No id holds its first byte.
func unreadKey(id string) string { return "\xfe" + id }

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

// sync deletes the records of the source that no row of the file stands for, unless doubt returns an error.
func (l *Load) sync(ctx context.Context, to *Uploader, ids *seen, doubt func() error, report *Report) error {
	var lacking []string
	err := to.List(ctx, client.Selection{Source: l.Source, IDsOnly: true}, func(held sources.Listed) {
		if !ids.has(held.ID) && !ids.has(unreadKey(held.ID)) {
			lacking = append(lacking, held.ID)
		}
	})
	if err != nil {
		return err
	}
	var leaving []sources.Version
	if len(lacking) > 0 {
		if report.Doubt = doubt(); report.Doubt != nil {
			report.Spared = len(lacking)
			return ctx.Err()
		}
		if leaving, report.Backup, err = l.prepareDelete(ctx, to, lacking); err != nil {
			return err
		}
	}
	if l.DryRun {
		report.Deleted = len(leaving)
		return nil
	}
	report.Deletion, err = to.Delete(ctx, leaving)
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
	for part := range slices.Chunk(ids, idsPerSearch) {
		err := to.List(ctx, client.Selection{Source: l.Source, Search: client.Search{IDs: part}, Whole: saved != nil}, func(held sources.Listed) {
			if slices.Contains(part, held.ID) { // a search takes a blank id for no condition
				l.Leaving(held)
				if versions = append(versions, held.Version); saved != nil {
					saved.add(held.Record)
				}
			}
		})
		if err != nil {
			return nil, "", err
		}
	}
	if saved == nil {
		return versions, "", nil
	}
	if err := saved.finish(); err != nil {
		return nil, "", notSaved(err)
	}
	return versions, saved.file.Name(), nil
}

func notSaved(cause error) error {
	return fmt.Errorf("the records to be deleted could not be saved first (see --backup-dir and --no-backup): %w", cause)
}
