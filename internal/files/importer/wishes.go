package importer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidewater/internal/client"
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
func (p *plan) obeyAll(ctx context.Context, report *Report) error {
	if _, isTable := p.format.(*table); p.held == 0 || isTable && !p.layout.hasAccess {
		return nil
	}
	c, err := p.read(ctx, func(_ *row, f *feature) {
		if id := cmp.Or(p.renamed[f.id], f.id); p.stored.has(id) {
			p.unloaded.add(id, f.wish)
		}
	})
	if err = cmp.Or(err, c.ids.close()); err != nil {
		return err
	}
	return p.obeyOwnRows(ctx, report)
}

// obeyOwnRows is obey for a file that may only number its rows as the source does. It does if most of the rows with a record's id, and
// more than two, are unlike that record. Then only those that are like theirs are obeyed, and the report names the rest.
func (p *plan) obeyOwnRows(ctx context.Context, report *Report) (err error) {
	if len(p.unloaded) == 0 || p.load.DryRun {
		return nil
	}
	var own wishes
	all, like, unlike := p.unloaded, -report.Added, 0
	c := p.newCollector(Output{Writers: 1, Reject: func(BadRow) {}, Progress: func(int64) {}})
	c.mark, c.renamed, c.namesakes = p.load.mark(), p.renamed, p.namesakes
	errRead := p.run(ctx, c, func(ctx context.Context, b *batch) error {
		return p.judgeRows(ctx, b, func(id string, isLike bool) {
			if isLike {
				like++
				own.add(id, p.unloaded[id])
			} else {
				unlike++
			}
		})
	})
	if errRead = cmp.Or(errRead, c.ids.close()); errRead == nil && unlike > max(like, 2) {
		p.unloaded = own
	}
	if report.Hidden, err = p.obey(ctx); err == nil && len(p.unloaded) < len(all) {
		report.Unobeyed, err = p.unobeyed(ctx, all)
	}
	return cmp.Or(err, errRead)
}

// unobeyed returns the sorted ids of the source's records whose own values are laxer than their rows wish.
func (p *plan) unobeyed(ctx context.Context, wished wishes) (ids []string, _ error) {
	now := surelyPast()
	err := p.to.fetch(ctx, client.Selection{Source: p.load.Source, Whole: true}, slices.Collect(maps.Keys(wished)), func(part []sources.Listed) {
		for _, held := range part {
			if own := sources.Own(held.Record); own.Stricter(wished[held.ID].Hiding(now)).Parsed() != own.Parsed() {
				ids = append(ids, held.ID)
			}
		}
	})
	slices.Sort(ids)
	return ids, err
}

// RefusedWishes returns an error that names up to some number of the Unobeyed, or nil if there are none.
func (r *Report) RefusedWishes(most int) error {
	if len(r.Unobeyed) == 0 {
		return nil
	}
	names := fmt.Sprintf("%q", r.Unobeyed[:min(most, len(r.Unobeyed))])
	if len(r.Unobeyed) > most {
		names += fmt.Sprintf(" and %d more", len(r.Unobeyed)-most)
	}
	return fmt.Errorf("these records are NOT hidden as the rows with their ids ask, since those seem to be another table's: %s. "+
		"If the rows are theirs, load the file or PATCH the records", names)
}

// judgeRows tells, for each row of a batch whose id the source has, whether it is like that record.
func (p *plan) judgeRows(ctx context.Context, b *batch, tell func(id string, isLike bool)) error {
	lines := map[string][]byte{}
	for i, line := range slices.Collect(bytes.Lines(b.lines)) {
		lines[b.rows[i].Label] = line
	}
	return p.to.fetch(ctx, client.Selection{Source: p.load.Source, Whole: true}, slices.Sorted(maps.Keys(lines)), func(part []sources.Listed) {
		stored := make([]sources.Facts, len(part))
		for i, held := range part {
			stored[i] = sources.FactsOf(held.ID, held.Record)
		}
		crowd := sources.NewCrowd(stored, nil)
		for i, held := range part {
			row := sources.FactsOf(held.ID, lines[held.ID])
			tell(held.ID, row.HasInstantOf(stored[i]) || row.Resembles(stored[i], crowd) || crowd.SharesName(row, stored[i]))
		}
	})
}
