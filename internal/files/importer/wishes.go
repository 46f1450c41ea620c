package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// A row that says that it is hidden hides its record even if it is not loaded: if it is bad or left out, or its file is refused.

// wishes has the values that hide some rows, by id.
type wishes map[string]sources.Access

func (w *wishes) add(id string, wish sources.Access) {
	if id == "" || len(id) > record.MaxIDSize || wish == (sources.Access{}) {
		return
	}
	if *w == nil {
		*w = wishes{}
	}
	(*w)[id] = (*w)[id].Stricter(wish)
}

// surelyPast returns a time that the archive's clock has passed too.
func surelyPast() record.Time {
	const clockError = 24 * time.Hour
	return record.Time(time.Now().Add(-clockError).UnixMicro())
}

// obey gives the wishes of the rows that were not loaded to their records, and returns how many of those it has changed.
func (p *plan) obey(ctx context.Context) (hidden int, _ error) {
	if p.load.DryRun {
		return 0, nil
	}
	alike, now := map[sources.Access][]string{}, surelyPast()
	for id, wish := range p.unloaded {
		if wish = wish.Hiding(now); wish != (sources.Access{}) {
			alike[wish] = append(alike[wish], id)
		}
	}
	for wish, ids := range alike {
		for part := range slices.Chunk(ids, idsPerSearch) {
			n, err := p.to.restrict(ctx, sources.Restriction{Source: p.load.Source, Visibility: wish.Visibility, Embargo: wish.Embargo, IDs: part})
			if hidden += n; err != nil {
				return hidden, fmt.Errorf("hiding the records of rows that are not loaded: %w", err)
			}
		}
	}
	return hidden, nil
}

// obeyAll is obey for a file that is refused.
func (p *plan) obeyAll(ctx context.Context) (hidden int, _ error) {
	if _, isTable := p.format.(*table); p.held == 0 || isTable && !p.layout.hasAccess {
		return 0, nil
	}
	c, err := p.read(ctx, func(_ *row, f *feature) {
		if id := cmp.Or(p.renamed[f.id], f.id); p.stored.has(id) {
			p.unloaded.add(id, f.wish)
		}
	})
	if err = cmp.Or(err, c.ids.close()); err != nil {
		return 0, err
	}
	return p.obey(ctx)
}
