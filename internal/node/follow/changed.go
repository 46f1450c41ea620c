package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/importer"
	"tidewater/internal/files/remote"
	"tidewater/internal/model/idset"
	"tidewater/internal/model/record"
	"tidewater/internal/search/coverage"
	"tidewater/internal/transport/ask"
)

const (
	// defaultFullEvery is how often a source with a changed column is read whole even so.
	defaultFullEvery = 24 * time.Hour
	// Columns are judged by their values. So a table is read whole once a tenth of it has changed, and a small one after any change.
	smallTable, changedShare = 1000, 10
)

var errNeedsFull = errors.New("the changed rows do not account for the source")

// table is what is known of a query with a changed column.
type table struct {
	sums *remote.Sums
	// reading and readAt are of the last full read.
	reading *datafile.Reading
	readAt  time.Time
	// unheld counts the bad rows that have no record.
	unheld int
	// mayChange is how many more records may be written before the next full read.
	mayChange int
}

// tableOf follows a full read. It returns nil if the next must be one too.
func (r *reader) tableOf(ctx context.Context, im *datafile.File, to *importer.Uploader, sums *remote.Sums, began time.Time) *table {
	reading, errReading := im.Reading(ctx)
	held, err := r.held(ctx, to)
	t := &table{sums: sums, reading: reading, readAt: began, unheld: sums.Rows() - held}
	if errReading != nil || err != nil || t.unheld < 0 || t.unheld > r.bad.count {
		return nil
	}
	if sums.Rows() > smallTable {
		t.mayChange = sums.Rows() / changedShare
	}
	return t
}

// readChanged loads the rows that have changed. After an error a full read is needed, and t is of no more use.
func (r *reader) readChanged(ctx context.Context, to *importer.Uploader, t *table, done *changes) error {
	if time.Since(t.readAt) >= cmp.Or(r.FullEvery, defaultFullEvery) || !r.accountsFor(ctx, to, t) {
		return errNeedsFull
	}
	file, err := vfs.ScratchFileIn(r.dir)
	if err != nil {
		return err
	}
	defer file.Close()
	otherBad := false
	l := importer.Load{
		Edits: true, DryRun: true,
		Reject: func(row datafile.BadRow) { otherBad = otherBad || !r.bad.known[keyOf(row)] },
		Accept: func(id string) { otherBad = otherBad || r.bad.labels[idset.Hash(id)] },
	}
	if err := l.Greet(ctx, to); err != nil {
		return err
	}
	query := r.query()
	query.Since, query.MostChanged = t.sums, t.mayChange
	if err := r.timed(ctx, func(ctx context.Context) (err error) {
		t.sums, err = query.Read(ctx, remote.Bounded(file))
		return err
	}); err != nil {
		return err
	}
	im, err := t.reading.Open(ctx, file)
	if errors.Is(err, datafile.ErrEmpty) && t.sums.Rows() == query.Since.Rows() {
		return nil
	} else if err != nil {
		return err
	}
	// A new row may be one that has gone, under another id. Only a full read has the guards for that.
	var would changes
	if err := r.load(ctx, im, to, l, &would); err != nil {
		return err
	}
	if would.added > 0 && (otherBad || query.Since.Rows()+would.added != t.sums.Rows()) {
		return errNeedsFull
	}
	l.DryRun = false
	err = r.load(ctx, im, to, l, done)
	if t.mayChange -= done.added + done.replaced; err != nil || otherBad || t.mayChange < 0 || !r.accountsFor(ctx, to, t) {
		return cmp.Or(err, errNeedsFull)
	}
	return nil
}

// accountsFor reports whether the source has as many records as the table gives. It has more once a row has gone,
// and fewer once a record was deleted or lost here.
func (r *reader) accountsFor(ctx context.Context, to *importer.Uploader, t *table) bool {
	held, err := r.held(ctx, to)
	return err == nil && held+t.unheld == t.sums.Rows()
}

// held counts the source's records. A search would hold one of them, which deletes then wait for.
func (r *reader) held(ctx context.Context, to *importer.Uploader) (int, error) {
	totals, page, err := to.Node.Aggregate(ctx, client.Aggregate{Names: []string{"total_count"}, Search: client.Search{
		Collections: []string{to.Archive}, Filter: fmt.Sprintf(`"%s" = '%s'`, record.SourceProperty, strings.ReplaceAll(r.Name, "'", "''")),
		MinCoverage: 1, DeadlineMS: ask.MaxDeadline.Milliseconds(),
	}})
	if err != nil || len(totals) == 0 || page.Coverage.Status != coverage.Complete {
		return 0, cmp.Or(err, errNeedsFull)
	}
	return int(totals[0].Value), nil
}
