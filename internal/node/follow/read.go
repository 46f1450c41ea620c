package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/bug"
	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/dates"
	"tidewater/internal/files/importer"
	"tidewater/internal/model/idset"
	"tidewater/internal/model/sources"
	"tidewater/internal/node/config"
)

// A reader is one source, and what its reads so far have shown.
type reader struct {
	config.Source
	dir string
	// overdue is told of a fetch that is taking far longer than the longest so far.
	overdue func(error)
	// longestTried also counts those that have failed since the last success.
	longest, longestTried time.Duration
	// bad are those of the last full read.
	bad badRows
	// table is set while a read of the changed rows will do.
	table *table
	// rows is as in schema.Source.
	rows *idset.Set
}

type badRows struct {
	count int
	first string
	// known has the key of each.
	known map[uint64]bool
	// labels has a hash of the label of each.
	labels map[uint64]bool
}

func keyOf(row datafile.BadRow) uint64 {
	return xxh3.HashString(row.Label + "\x00" + row.Cause.Error())
}

func (b *badRows) add(row datafile.BadRow) {
	b.count, b.first, b.known[keyOf(row)] = b.count+1, cmp.Or(b.first, row.String()), true
	b.labels[idset.Hash(row.Label)] = true
}

// changes counts records.
type changes struct{ added, replaced, deleted, heldBack int }

// catchUp reads the source once. At a node that owes a home lease, deletes and hidings take effect long before they are acknowledged.
// The read goes on past them, and fails only at its end.
func (r *reader) catchUp(ctx context.Context, node client.Client) (done changes, err error) {
	defer bug.Contain(&err)
	to := &importer.Uploader{Node: node, Patience: time.Minute, Access: r.Access(), Waiting: func(error) {}}
	if err := to.Connect(ctx); err != nil {
		return done, err
	}
	var queue client.Queue
	if network, _ := node.Network(ctx); !network.Local.CutOff { // a debt shows only once the node is ready, so it cannot be asked for
		to.Node = node.Queueing(&queue)
	}
	if done, err = r.read(ctx, to); err == nil {
		err = node.Confirm(ctx, to.Archive, &queue)
	}
	if _, waits := errors.AsType[client.StillQueued](err); waits {
		err = errors.New("its changes have taken effect, and are not yet saved; 'tidewater status' says why")
	}
	return done, err
}

// read reads what has changed, if that is enough, and otherwise everything.
func (r *reader) read(ctx context.Context, to *importer.Uploader) (done changes, err error) {
	r.rows = nil
	if done.replaced, err = to.Restrict(ctx, r.Name); err != nil {
		return done, err
	}
	importer.ExpireSaved(filepath.Join(r.dir, config.SavedDir))
	if t := r.table; t != nil {
		if r.table = nil; r.readChanged(ctx, to, t, &done) == nil {
			r.table = t
			return done, nil
		}
	}
	err = r.readAll(ctx, to, &done)
	return done, err
}

// readAll loads every row, and deletes the records of those that are gone. Nothing is written unless the source has been read to a clean end.
func (r *reader) readAll(ctx context.Context, to *importer.Uploader, done *changes) error {
	began := time.Now()
	l := importer.Load{Sync: true, Whole: r.Whole || r.URL == "", DeleteMany: r.DeleteMany, NewLayout: r.NewLayout, Reject: r.bad.add}
	if err := l.Greet(ctx, to); err != nil {
		return err
	}
	options := r.options()
	options.Refused = func(im *datafile.File) error {
		hidden, err := importer.Load{Source: r.Name}.Obey(ctx, im, to)
		done.replaced += hidden
		return err
	}
	im, sums, err := r.open(ctx, options)
	if errors.Is(err, datafile.ErrEmpty) {
		r.rows = new(idset.Set)
		return r.checkEmpty(ctx, to)
	} else if err != nil {
		return err
	}
	defer im.Close()
	r.bad = badRows{known: map[uint64]bool{}, labels: map[uint64]bool{}}
	l.Again = func(ctx context.Context) (*datafile.File, error) {
		again, sums, err := r.open(ctx, options)
		if err == nil && sums != nil && sums.Empty != "" && !r.Whole {
			return nil, errors.Join(fmt.Errorf("the foreign table %s is empty, as one seems while it is reloaded. If it is meant to be, add --whole", sums.Empty), again.Close())
		}
		return again, err
	}
	if err := r.load(ctx, im, to, l, done); err != nil {
		return err
	}
	if r.ChangedColumn != "" {
		r.table = r.tableOf(ctx, im, to, sums, began)
	}
	return nil
}

// load adds to l what all of the source's loads share.
func (r *reader) load(ctx context.Context, im *datafile.File, to *importer.Uploader, l importer.Load, done *changes) error {
	l.Source, l.Replace, l.NoBackup, l.BackupDir = r.Name, r.Replace, r.NoBackup, filepath.Join(r.dir, config.SavedDir)
	l.Followed, l.Progress, l.Leaving = true, func(int64) {}, func(sources.Listed) {}
	var given []uint64
	if l.Sync {
		l.Accept = func(id string) { given = append(given, idset.Hash(id)) }
	}
	report, err := l.Run(ctx, im, to)
	if err == nil && report.Spared > 0 {
		r.rows = new(idset.Of(slices.AppendSeq(given, maps.Keys(r.bad.labels))))
	}
	*done = changes{done.added + report.Added, done.replaced + report.Replaced + report.Hidden, done.deleted + report.Deleted, done.heldBack + report.HeldBack}
	return cmp.Or(err, shortfall(&report, r.bad))
}

// shortfall says why a load has not made the archive follow its source, or returns nil.
func shortfall(report *importer.Report, bad badRows) error {
	large, isLarge := errors.AsType[*importer.LargeDelete](report.Refusal)
	other, isOther := errors.AsType[*importer.OtherTable](report.Refusal)
	switch {
	case isLarge:
		return fmt.Errorf("nothing is loaded or deleted: it lacks %d of its %d records. If that is meant, set delete_many = true and restart the node", large.Lacking, large.Held)
	case isOther:
		return fmt.Errorf("nothing is loaded or deleted: it seems to be another table, since %s. If that is meant, set new_layout = true and restart the node", other.Difference)
	case report.Refusal != nil:
		return fmt.Errorf("nothing is loaded or deleted: %w", report.Refusal)
	case report.Spared > 0:
		return fmt.Errorf("%d records that it may still have are kept: %w", report.Spared, report.Doubt)
	case report.Saved() == 0 && report.Bad > 0:
		return fmt.Errorf("every row is bad, such as %s", bad.first)
	case report.Doubt != nil:
		return fmt.Errorf("it may have rows that are not loaded: %w", report.Doubt)
	case report.Foreign+report.Conflicts > 0:
		return fmt.Errorf("%d rows are left out, since records of another source or of none have their ids; set id_prefix, or replace", report.Foreign+report.Conflicts)
	case report.Changed > 0:
		return fmt.Errorf("%d records that it lacks were written meanwhile, and are kept until the next read", report.Changed)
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

func (r *reader) options() datafile.Options {
	o := datafile.Options{
		ID: r.ID, IDPrefix: r.IDPrefix, Time: r.Time, End: r.End, Lon: r.Lon, Lat: r.Lat, Title: r.Title, Text: r.Text,
		Keywords: r.Keywords, Instruments: r.Instruments, Zone: r.Timezone, Undated: r.Undated, Changed: r.ChangedColumn,
		TimeOfDay: r.TimeOfDay, EndTimeOfDay: r.EndTimeOfDay, FirstYear: r.FirstYear, Epoch: r.Epoch, Format: r.DateFormat,
		DecimalMark: r.DecimalMark, Lon360: r.Lon360, AssumeWGS84: r.AssumeWGS84, Sheet: r.Sheet, Encoding: r.Encoding, LooseQuotes: r.LooseQuotes, MultilineCells: r.MultilineCells,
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
