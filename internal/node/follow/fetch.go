package follow

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/files/datafile"
	"tidewater/internal/files/remote"
)

// A fetch shows as failing after leastOverdue, and is ended after leastLimit. Each is at least slack times the
// longest fetch so far, so a source that is only slow gets through in the end.
const leastOverdue, leastLimit, slack = 2 * time.Minute, time.Hour, 4

// open fetches the whole source. The sums are those of PostgreSQL.
func (r *reader) open(ctx context.Context, o datafile.Options) (im *datafile.File, sums *remote.Sums, err error) {
	file, err := vfs.ScratchFileIn(r.dir)
	if err != nil {
		return nil, nil, err
	}
	var fetched remote.Fetched
	err = r.timed(ctx, func(ctx context.Context) (err error) {
		switch {
		case r.URL != "":
			fetched, err = remote.Web(ctx, file, r.URL)
		case r.Postgres != "":
			sums, err = r.query().Read(ctx, remote.Bounded(file))
		default:
			err = remote.Command(ctx, remote.Bounded(file), r.dir, r.Command)
		}
		return err
	})
	if err = cmp.Or(err, fetched.CheckSystem(r.AssumeWGS84)); err == nil {
		im, err = datafile.OpenCopy(ctx, file, o)
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	im.Fetched = fetched
	return im, sums, nil
}

func (r *reader) query() remote.Postgres {
	return remote.Postgres{Address: r.Postgres, Query: r.Query, Changed: r.ChangedColumn, ID: r.options().ID}
}

// timed runs a fetch, which may hang.
func (r *reader) timed(ctx context.Context, fetch func(context.Context) error) error {
	began, usual, limit := time.Now(), max(leastOverdue, slack*r.longest), max(leastLimit, slack*r.longestTried)
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	defer time.AfterFunc(usual, func() {
		r.overdue(fmt.Errorf("a read has taken over %v; it is given up after %v", usual.Round(time.Second), limit.Round(time.Second)))
	}).Stop()
	err := fetch(ctx)
	if r.longestTried = max(r.longestTried, time.Since(began)); err == nil {
		r.longest = max(r.longest, time.Since(began))
		r.longestTried = r.longest
	} else if ctx.Err() != nil {
		return fmt.Errorf("a read was given up after %v: %w", limit.Round(time.Second), err)
	}
	return err
}
