package importer

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/model/sources"
)

var errNoGuards = errors.New("the archive has or had hidden records, and the node runs 0.5.0 or earlier, " +
	"which would publish one whose row returns, moves or has got another id. Upgrade it, or use the command of its release")

// askForGuard learns, before anything is written, whether the source holds back new rows. It says why the load is not safe, or returns nil.
func (p *plan) askForGuard(ctx context.Context) (why, _ error) {
	asked := sources.Publication{Source: p.load.Source}
	if !p.load.DryRun {
		asked.Succeeds = p.former
	}
	reply, err := p.to.Publish(ctx, asked)
	if p.unguarded = err == nil && !reply.HoldsBack; !errors.Is(err, client.ErrNoGuards) {
		return nil, err
	}
	// A row may come from any source, and the other machine of a pair may have deleted its record.
	hides, err := p.to.hasAny(ctx, client.Selection{All: true, Search: client.Search{Filter: sources.MayBeHidden}})
	if hides || p.hasNotesOfHidden() {
		why = errNoGuards
	}
	return why, err
}

// hasNotesOfHidden reports whether a sync of 0.5.0 has noted hidden records that it deleted from the archive. Only that release reads those notes.
func (p *plan) hasNotesOfHidden() bool {
	notes, _ := copiesIn(stateDir(), "tidewater-hidden-")
	return slices.ContainsFunc(notes, func(note fs.FileInfo) bool {
		return strings.Contains(note.Name(), sourceKey(p.to.Archive, p.to.Node.Token)) && time.Since(note.ModTime()) <= stateLife
	})
}

// Publish makes a request for any number of ids. After an error, it counts those acknowledged.
func (u *Uploader) Publish(ctx context.Context, asked sources.Publication) (sum sources.Published, err error) {
	parts := slices.Collect(slices.Chunk(asked.IDs, idsPerSearch))
	for i := 0; i < max(len(parts), 1) && err == nil; {
		if len(parts) > 0 {
			asked.IDs = parts[i]
		}
		err = u.retry(ctx, true, func(ctx context.Context) error {
			done, err := u.Node.Publish(ctx, u.Archive, asked)
			if sum.Published, sum.HoldsBack = sum.Published+done.Published, done.HoldsBack; err == nil && !done.More {
				i, asked.NewRows = i+1, ""
			}
			return err
		})
		if most := maxBytes(err); most > 0 && asked.MaxBytes == 0 {
			asked.MaxBytes, err = most/2, nil // which leaves room for what the log adds
		}
	}
	return sum, err
}
