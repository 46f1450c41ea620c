package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/clock"
)

// mostRereads bounds the further reads of a source that never stands still.
const mostRereads = 3

var errUnsteady = errors.New("a second read has rows that the first lacked, so the source changed while it was read; sync it again")

// partByHeaders returns how a web server has said that some rows are not all, or nil.
func (im *Import) partByHeaders(rows int) error {
	switch {
	case im.Fetched.Total > rows:
		return fmt.Errorf("the server says that it has sent only %d of %d records", rows, im.Fetched.Total)
	case im.Fetched.Preceded:
		return errors.New("the server says that a page comes before the first")
	case im.Fetched.Continued:
		return errors.New("the server says that another page follows, but gives no link to it")
	}
	return nil
}

// confirm leaves in p.lacking only what later reads lack too, unless the first was one snapshot with a marked end.
// It stops once two reads have the same ids. An error is a reason to delete nothing.
func (p *plan) confirm(ctx context.Context) error {
	if p.load.Again == nil || p.Fetched.Pages == 1 && (p.load.Whole || p.showsItsEnd()) {
		return nil
	}
	for n, before := 0, p.idSum; n < mostRereads && len(p.lacking) > 0; n++ {
		if !clock.Sleep(ctx, restClosed) {
			return ctx.Err()
		}
		sum, err := p.reread(ctx)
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
func (p *plan) reread(ctx context.Context) (uint64, error) {
	im, err := p.load.Again(ctx)
	if err != nil {
		return 0, err
	}
	defer im.Close()
	later := im.newPlan(p.to, p.load)
	defer later.close()
	if err := later.make(ctx); err != nil {
		return 0, err
	}
	slices.Sort(later.lacking)
	p.lacking = slices.DeleteFunc(p.lacking, func(id string) bool {
		_, lacks := slices.BinarySearch(later.lacking, id)
		return !lacks
	})
	return later.idSum, later.doubt()
}
