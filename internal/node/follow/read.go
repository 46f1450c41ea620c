package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"tidewater/internal/base/bug"
	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/files/dates"
	"tidewater/internal/files/importer"
	"tidewater/internal/files/remote"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/config"
)

// defaultFullEvery is how often a source with a changed column is read whole even so.
const defaultFullEvery = 24 * time.Hour

// errUnlikeWhole leads to a full read. An import judges columns by their values, and a few rows may mislead it.
var errUnlikeWhole = errors.New("the changed rows are not read as the whole source was")

// A reader is one source, and what its reads so far have shown.
type reader struct {
	config.Source
	dir string
	// These are of the last full read.
	bad     badRows
	choices []importer.Choice
	forPart importer.Options

	// The rest is for a changed column. Each read begins at the mark of the last but one, so that it overlaps the last.
	since, mark string
	// rows is how many the query has, unless it has lost one that the archive still holds, or gained one unseen.
	rows     int
	lastFull time.Time
}

type badRows struct {
	count int
	first string
}

// changes counts records.
type changes struct{ added, replaced, deleted int }

// catchUp reads what has changed, if that can be told and accounts for the number of rows, and otherwise everything.
func (r *reader) catchUp(ctx context.Context, node client.Client) (done changes, err error) {
	defer bug.Contain(&err)
	to := &importer.Uploader{Node: node, Patience: time.Minute, Access: r.Access(), Waiting: func(error) {}}
	if err := to.Connect(ctx); err != nil {
		return done, err
	}
	if done.replaced, err = to.Restrict(ctx, r.Name); err != nil {
		return done, err
	}
	if r.since != "" && time.Since(r.lastFull) < cmp.Or(r.FullEvery, defaultFullEvery) {
		extent, err := r.read(ctx, to, r.since, &done)
		if r.rows += done.added; err == nil && extent.Rows == r.rows {
			r.since, r.mark = r.mark, extent.Mark
			return done, nil
		}
	}
	began := time.Now()
	extent, err := r.read(ctx, to, "", &done)
	if err != nil {
		r.since = ""
		return done, err
	}
	r.since, r.mark, r.rows, r.lastFull = r.mark, extent.Mark, extent.Rows, began
	return done, nil
}

// read loads the rows that have changed since a mark. With none it loads all, and only then does it delete.
// Nothing is written unless the source has been read to a clean end.
func (r *reader) read(ctx context.Context, to *importer.Uploader, since string, done *changes) (extent remote.Extent, err error) {
	file, err := vfs.ScratchFileIn(r.dir)
	if err != nil {
		return extent, err
	}
	defer file.Close()
	full, whole, bad := since == "", true, badRows{}
	switch {
	case r.URL != "":
		whole, err = remote.Web(ctx, file, r.URL)
	case r.Postgres != "":
		extent, err = remote.Postgres{Address: r.Postgres, Query: r.Query, Changed: r.ChangedColumn, Since: since}.Read(ctx, file)
	default:
		err = remote.Command(ctx, file, r.dir, r.Command)
	}
	if err != nil {
		return extent, err
	}
	options := r.forPart
	if full {
		options = r.options()
	}
	im, err := importer.OpenCopy(ctx, file, options)
	switch {
	case errors.Is(err, importer.ErrEmpty) && full:
		return extent, r.checkEmpty(ctx, to)
	case errors.Is(err, importer.ErrEmpty):
		return extent, nil
	case err != nil:
		return extent, err
	}
	defer im.Close()
	choices := slices.DeleteFunc(im.Choices, func(c importer.Choice) bool { return c.Part == "format" })
	if !full && !slices.Equal(choices, r.choices) {
		return extent, errUnlikeWhole
	}
	saved := filepath.Join(r.dir, config.SavedDir)
	importer.ExpireSaved(saved)
	report, err := im.Load(ctx, to, importer.Load{
		Source: r.Name, Replace: r.Replace, Sync: full, Append: !full, DeleteMany: whole, NoBackup: r.NoBackup, BackupDir: saved,
		Reject:   func(row importer.BadRow) { bad = badRows{bad.count + 1, cmp.Or(bad.first, row.String())} },
		Progress: func(int64) {}, Leaving: func(sources.Listed) {},
	})
	*done = changes{done.added + report.Added, done.replaced + report.Replaced, done.deleted + report.Deleted}
	if full {
		r.bad, r.choices, r.forPart = bad, choices, im.ForPart()
	} else if bad.count > r.bad.count {
		return extent, errUnlikeWhole
	}
	return extent, cmp.Or(err, shortfall(&report, bad))
}

// shortfall says why a load has not made the archive follow its source, or returns nil.
func shortfall(report *importer.Report, bad badRows) error {
	switch {
	case report.Refusal != nil:
		return fmt.Errorf("nothing is loaded or deleted: %w", report.Refusal)
	case report.Spared > 0:
		return fmt.Errorf("%d records that it may still have are kept: %w", report.Spared, report.Doubt)
	case report.Saved() == 0 && bad.count > 0:
		return fmt.Errorf("every row is bad, such as %s", bad.first)
	}
	return nil
}

// checkEmpty accepts a source with no rows only if the archive holds none of it.
func (r *reader) checkEmpty(ctx context.Context, to *importer.Uploader) error {
	held, err := to.Node.List(ctx, to.Archive, client.Selection{Source: r.Name, IDsOnly: true})
	if len(held.Records) > 0 {
		return errors.New("it has no rows, so nothing is deleted; 'tidewater delete' empties a source")
	}
	return err
}

func (r *reader) options() importer.Options {
	o := importer.Options{
		ID: r.ID, IDPrefix: r.IDPrefix, Time: r.Time, End: r.End, Lon: r.Lon, Lat: r.Lat, Title: r.Title, Text: r.Text,
		Keywords: r.Keywords, Instruments: r.Instruments, Zone: r.Timezone, Undated: r.Undated,
		TimeOfDay: r.TimeOfDay, EndTimeOfDay: r.EndTimeOfDay, FirstYear: r.FirstYear, Epoch: r.Epoch, Format: r.DateFormat,
		Lon360: r.Lon360, AssumeWGS84: r.AssumeWGS84, Sheet: r.Sheet, Encoding: r.Encoding, LooseQuotes: r.LooseQuotes, MultilineCells: r.MultilineCells,
	}
	if r.DayFirst {
		o.Order = dates.DayFirst
	} else if r.MonthFirst {
		o.Order = dates.MonthFirst
	}
	if r.ChangedColumn != "" { // an id that is guessed from some of the rows, or made from a row's values, would store an edit twice
		o.ID = cmp.Or(o.ID, "id")
	}
	return o
}
