package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/files/datafile"
)

// mostRereads bounds the further reads of a source that never stands still, and rereadAfter is the pause before each.
const mostRereads, rereadAfter = 3, time.Second

var (
	errUnsteady = errors.New("a second read has rows that the first lacked, so the source changed while it was read; sync it again")
	errCached   = errors.New("a cache answered it with an older copy, which would only repeat a fault of the first. Use the server's own address, or add --whole if that copy is whole")
)

// confirm leaves in p.lacking only what later reads lack too. A file or folder need only stay as it is for a while.
// It stops once two reads have the same ids. An error is a reason to delete nothing. A refused sync only lists its deletes.
func (p *plan) confirm(ctx context.Context, refused bool) error {
	if p.load.Again == nil {
		return p.AwaitRest(ctx)
	}
	for n, before := 0, p.idSum; n < mostRereads && len(p.lacking) > 0; n++ {
		if !clock.Sleep(ctx, rereadAfter) {
			return ctx.Err()
		}
		sum, err := p.reread(ctx, refused)
		if err != nil {
			return fmt.Errorf("a second read must lack them too, but %w", err)
		}
		if sum == before {
			break
		}
		before = sum
	}
	return nil
}

// reread takes out of p.lacking what a new read has, and returns that read's idSum.
func (p *plan) reread(ctx context.Context, refused bool) (uint64, error) {
	im, err := p.load.Again(ctx)
	if err != nil {
		return 0, err
	}
	defer im.Close()
	later := newPlan(im, p.to, p.load)
	defer later.close()
	if err := later.make(ctx); err != nil {
		return 0, err
	}
	slices.Sort(later.lacking)
	p.lacking = slices.DeleteFunc(p.lacking, func(id string) bool {
		_, lacks := slices.BinarySearch(later.lacking, id)
		return !lacks
	})
	if err := later.doubt(); err != nil || refused || len(p.lacking) == 0 {
		return later.idSum, err
	}
	later.lacking = p.lacking
	return later.idSum, later.mayRepeatAGap(ctx)
}

// mayRepeatAGap says why a later read may lack rows that its source has, or returns nil.
func (p *plan) mayRepeatAGap(ctx context.Context) error {
	if p.Fetched.Cached && !p.load.Whole {
		return errCached
	} else if p.isTakenAsUncut() {
		return nil
	}
	if err := p.order.readEarlier(); err != nil {
		return err
	}
	c := p.NewCollector(p.load.Source, datafile.Output{Writers: 1, Reject: func(datafile.BadRow) {}, Progress: func(int64) {}})
	defer c.Close()
	c.Renamed, c.Yields, c.Visit = p.renamed, p.namesakes.mustYield, p.order.note
	if err := p.Collect(ctx, c, func(context.Context, *datafile.Batch) error { return nil }); err != nil {
		return err
	}
	return p.mayBeCut()
}
