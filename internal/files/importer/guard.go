package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/sources"
)

var errNoGuards = errors.New("the archive has or had hidden records, and the node runs 0.5.0 or earlier, " +
	"which would publish one whose row returns, moves or has got another id. Upgrade it, or use the command of its release")

var errUnsaid = errors.New("this source has no records, and the archive has or had hidden ones, which its rows could repeat. Say who may see them: " +
	"--visibility own, members or public, or --embargo-until")

// guarding is what a plan knows of the archive's hidden records.
type guarding struct {
	// archiveHides says that it has or had any, and othersHide that they may be another source's.
	archiveHides, othersHide bool
	// noGuards says that the node runs 0.5.0.
	noGuards bool
	// unguarded says that the source held back no new rows when the load began.
	unguarded bool
	// formers are the other sources that have some of the file's rows.
	formers []string
}

// learnOfHidden comes before anything is written.
func (p *plan) learnOfHidden(ctx context.Context) error {
	reply, err := p.to.Publish(ctx, sources.Publication{Source: p.load.Source})
	if p.noGuards = errors.Is(err, client.ErrNoGuards); err != nil && !p.noGuards {
		return err
	}
	p.unguarded, p.othersHide, err = !p.noGuards && !reply.HoldsBack, reply.OthersHave, nil
	if !p.othersHide && (p.isFirst || p.noGuards || p.IsFolder()) { // a record with no source adds to no guard
		p.othersHide, err = p.to.hasAny(ctx, client.Selection{All: true, Search: client.Search{Filter: sources.MayBeHidden}})
	}
	p.archiveHides = p.othersHide || reply.HasHidden
	return err
}

// askForGuard says why the load is not safe, or has its source take on the guards of its formers.
func (p *plan) askForGuard(ctx context.Context) (why, _ error) {
	// A row may come from any source, and the other machine of a pair may have deleted its record.
	if p.noGuards && (p.archiveHides || len(p.notesOfHidden()) > 0) {
		return errNoGuards, nil
	}
	if why, err := p.checkOldNotes(ctx); why != nil || err != nil {
		return why, err
	}
	if p.archiveHides && !p.load.DryRun {
		p.noteHidden()
	}
	if p.archiveHides && p.isFirst && !p.IsSavedCopy && p.to.Access.Stricter(p.inherited) == (sources.Access{}) {
		if says, err := p.rowsSayWhoSees(ctx); err != nil {
			return nil, err
		} else if !says {
			return errUnsaid, nil
		}
	}
	for i := 0; i < len(p.formers) && !p.load.DryRun; i++ {
		reply, err := p.to.Publish(ctx, sources.Publication{Source: p.load.Source, Succeeds: p.formers[i]})
		if err != nil {
			return nil, err
		}
		p.unguarded = !reply.HoldsBack
	}
	return nil, nil
}

// rowsSayWhoSees holds for a file whose every row has a visibility or an embargo, and for an export of the source.
func (p *plan) rowsSayWhoSees(ctx context.Context) (bool, error) {
	silent, exported := false, false
	c := p.NewCollector(p.load.Source, datafile.Output{Writers: 1, Reject: func(datafile.BadRow) {}, Progress: p.Scanning()})
	c.Visit = func(_ *datafile.Row, f *datafile.Feature) {
		silent = silent || f.Err == nil && sources.Stated([]byte(f.Parsed().Raw)) == sources.Access{}
	}
	err := p.Collect(ctx, c, func(_ context.Context, b *datafile.Batch) error {
		exported = exported || b.Exported
		return nil
	})
	return !silent || exported, cmp.Or(err, c.Close())
}

// Publish makes a request for any number of ids. After an error, it counts those acknowledged.
func (u *Uploader) Publish(ctx context.Context, asked sources.Publication) (sum sources.Published, err error) {
	parts, etags := slices.Collect(slices.Chunk(asked.IDs, idsPerSearch)), slices.Collect(slices.Chunk(asked.ETags, idsPerSearch))
	changed := 0
	for i := 0; i < max(len(parts), 1) && err == nil; {
		if len(parts) > 0 {
			asked.IDs = parts[i]
		}
		if len(etags) > 0 {
			asked.ETags = etags[i]
		}
		err = u.retry(ctx, true, func(ctx context.Context) error {
			done, err := u.Node.Publish(ctx, u.Archive, asked)
			done.Published += sum.Published
			if sum = done; err == nil && !done.More {
				i, asked.NewRows, changed = i+1, "", changed+done.Changed
				sum.Changed = changed
				u.hasGuards.Store(true)
			}
			return err
		})
		if most := maxBytes(err); most > 0 && asked.MaxBytes == 0 {
			asked.MaxBytes, err = most/2, nil // which leaves room for what the log adds
		}
	}
	return sum, err
}
