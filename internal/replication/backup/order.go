package backup

import (
	"context"
	"crypto/ed25519"
	"errors"
	"io/fs"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/witness"
)

// progress is how far a backup has come, and in which history.
type progress struct {
	contents
	witness.Descent
}

// lags reports whether a backup is of an earlier state of the archive than one which was made before it.
func (p *progress) lags(before *progress) bool {
	paired := p.Epoch != 0
	switch {
	case p.InStep:
		return false
	case p.Began == 0 || before.Began == 0: // only the numbers can tell
		if !p.Stale {
			return false
		}
	case paired && p.Began == before.Began: // a register's entries belong to no era
	case p.WroteBefore(before.Descent): // whatever the numbers: a machine that was replaced may have more entries, which nobody acknowledged
		return true
	case !before.Passed(p.Wrote):
		return false
	case p.Began != before.Began:
		return true
	}
	if paired && before.Epoch != 0 && p.Epoch != before.Epoch {
		return p.Epoch < before.Epoch
	}
	return p.Seq < before.Seq
}

// progressOf leaves out what is damaged or gone.
func (v Vault) progressOf(ctx context.Context, archive, name string) (p progress, err error) {
	p.contents, err = v.load(ctx, contentsPath(archive, name))
	if stored, has := p.Files[datadir.WitnessFile]; has && err == nil {
		data := vfs.NewMem()
		if err = v.fetch(ctx, data, datadir.WitnessFile, stored); err == nil {
			p.Descent, err = witness.DescentOf(data, p.Seq)
		}
	}
	if errors.Is(err, vfs.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return p, err
}

// byProgress is Backups, with each before those that it lags behind. One whose contents are damaged moves before none.
// It leaves out those that were written under another key, since archives of different alliances can have one name.
func (v Vault) byProgress(ctx context.Context, archive string, key ed25519.PublicKey) (names []string, _ error) {
	made, err := v.Backups(ctx, archive)
	var all []*progress
	for _, name := range made {
		p, err := v.progressOf(ctx, archive, name)
		if err != nil {
			return nil, err
		}
		if p.Writer != nil && !p.Writer.Equal(key) {
			continue
		}
		at := len(all)
		for i, before := range slices.Backward(all) {
			if p.lags(before) {
				at = i
			} else if before.isOf(archive) == nil {
				break
			}
		}
		names, all = slices.Insert(names, at, name), slices.Insert(all, at, &p)
	}
	return names, err
}
