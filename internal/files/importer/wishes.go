package importer

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/files/datafile"
	"tidewater/internal/model/record"
	"tidewater/internal/model/sources"
)

// A row that says that it is hidden hides its record even if it is not loaded: if it is bad or left out, or its file is refused.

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
	if p.held == 0 || p.IsTable && !p.HasAccess {
		return 0, nil
	}
	c, err := p.read(ctx, func(_ *datafile.Row, f *datafile.Feature) {
		if id := cmp.Or(p.renamed[f.ID], f.ID); p.stored.Has(id) {
			p.unloaded.Add(id, f.Wish)
		}
	})
	if err = cmp.Or(err, c.Close()); err != nil {
		return 0, err
	}
	return p.obey(ctx)
}
