package importer

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater/internal/client"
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
func (p *plan) obey(ctx context.Context, more datafile.Wishes) (hidden int, _ error) {
	if p.load.DryRun {
		return 0, nil
	}
	for id, wish := range more {
		p.unloaded.Add(id, wish)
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
	all, err := p.AllWishes(ctx, p.renamed, p.namesakes.mustYield)
	if err != nil {
		return 0, err
	}
	if p.held > 0 {
		maps.DeleteFunc(all, func(id string, _ sources.Access) bool { return !p.stored.Has(id) })
	}
	return p.obey(ctx, all)
}

// Obey is for datafile.Options.Refused. It returns how many of the source's records the file's rows have hidden.
func (l Load) Obey(ctx context.Context, im *datafile.File, to *Uploader) (hidden int, _ error) {
	if has, err := to.hasAny(ctx, client.Selection{Source: l.Source}); !has {
		return 0, err
	}
	p := newPlan(im, to, &l)
	defer p.close()
	return p.obeyAll(ctx)
}
