package importer

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/sources"
)

// A sync with Replace saves records of other sources, or of none. The copy names that owner, and an undo gives them back to it.

// isGivenBack holds for a record that equals its saved copy, and that its owner has already.
func (p *plan) isGivenBack(held sources.Conflict) bool {
	o, ok := p.Owners[held.ID]
	return ok && o.Source == held.Source
}

// movers is how many records of a batch are given back at once.
const movers = 8

// giveBack moves the records that a batch has restored to their owners. It changes only their source, and so undoes no other write.
func (p *plan) giveBack(ctx context.Context, b *datafile.Batch, kept []string) error {
	var ids []string
	moving := map[datafile.Owner][]string{} // also has the owners to which an earlier run has moved all
	for _, row := range b.Rows {
		if o, ok := p.Owners[row.Label]; ok && !slices.Contains(kept, row.Label) {
			ids, moving[o] = append(ids, row.Label), nil
		}
	}
	err := p.to.fetch(ctx, client.Selection{Source: p.load.Source, IDsOnly: true}, ids, func(part []sources.Listed) {
		for _, held := range part {
			moving[p.Owners[held.ID]] = append(moving[p.Owners[held.ID]], held.ID)
		}
	})
	for o, ids := range moving {
		if err == nil {
			err = p.giveTo(ctx, o, ids)
		}
	}
	return err
}

// giveTo also restores the setting of a source that lost it with its last record under 0.6.0. A node of that release takes it only beside a record.
func (p *plan) giveTo(ctx context.Context, o datafile.Owner, ids []string) error {
	if emptied, err := p.wasEmptied(ctx, o); err != nil {
		return err
	} else if !emptied {
		return p.move(ctx, ids, o.Source)
	}
	first := min(1, len(ids))
	for _, part := range [][]string{nil, ids[:first], ids[first:]} { // the first may have been deleted meanwhile
		if err := p.move(ctx, part, o.Source); err != nil {
			return err
		}
		if _, err := p.to.restrict(ctx, sources.Restriction{Source: o.Source, Visibility: o.Setting.Visibility, Embargo: o.Setting.Embargo}); err != nil {
			return err
		}
	}
	return nil
}

// wasEmptied holds for an owner with a setting whose source has only records that the saved copy gives back, as after a run that was cut short.
func (p *plan) wasEmptied(ctx context.Context, o datafile.Owner) (bool, error) {
	if o.Source == "" || o.Setting == (sources.Access{}) {
		return false, nil
	}
	answer, _ := p.emptied.LoadOrStore(o.Source, sync.OnceValues(func() (bool, error) {
		hasOthers, err := p.to.hasAnyBut(ctx, client.Selection{Source: o.Source}, func(id string) bool { return p.Owners[id].Source == o.Source })
		return !hasOthers, err
	}))
	return answer.(func() (bool, error))() //nolint:forcetypeassert // it holds nothing else
}

func (p *plan) move(ctx context.Context, ids []string, source string) error {
	moves, unfailed := errgroup.WithContext(ctx)
	moves.SetLimit(movers)
	for _, id := range ids {
		moves.Go(func() error {
			return p.to.retry(unfailed, true, func(ctx context.Context) error { return p.to.Node.Move(ctx, p.to.Archive, id, source) })
		})
	}
	return moves.Wait()
}
