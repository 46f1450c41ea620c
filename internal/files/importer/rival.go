package importer

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"tidewater/internal/client"
	"tidewater/internal/files/datafile"
	"tidewater/internal/model/sources"
)

var errRival = errors.New("another import of this source has run since this one began, perhaps with newer rows")

var errNewReign = errors.New("the node has restarted or the lead has changed since this sync began, so it cannot tell whether another import of the source has run; sync it again")

// Begin is called before the file is opened, and end once the load is over. A sync that has been held up may know
// older rows than an import that began later, and must not take that one's records for rows that are gone. So a sync keeps an empty
// file in the temporary folder, each later import of that source to that node removes it, and the sync deletes or replaces only while it is there.
func (l *Load) Begin(url string) (end func()) {
	if l.DryRun {
		return func() {}
	}
	l.began = time.Now()
	path := filepath.Join(os.TempDir(), fmt.Sprintf("tidewater-sync-%d-%s", os.Getuid(), sourceKey(url, l.Source)))
	_ = os.Remove(path) // there is seldom one
	if !l.Sync {
		return func() {}
	}
	if l.sign, l.errSign = os.OpenFile(path, os.O_RDONLY|os.O_CREATE|os.O_EXCL, 0o600); l.errSign != nil {
		return func() {}
	}
	return func() {
		if datafile.IsAt(l.sign, path) {
			_ = os.Remove(path) // the next import would
		}
		l.sign.Close()
	}
}

// Greet is called for a sync or for edits, before the rows are read. It follows Begin, which a followed source does without.
func (l *Load) Greet(ctx context.Context, to *Uploader) error {
	if l.began.IsZero() {
		l.began = time.Now()
	}
	reply, err := to.Import(ctx, nil, sources.Intent{DryRun: true})
	l.reign, l.moment = reply.Reign, reply.Moment
	return err
}

// askForRivals learns from the node of any import of the source since Begin, such as one from another machine. It comes before this one's own writes.
func (p *plan) askForRivals(ctx context.Context) (err error) {
	if !p.load.Sync && !p.load.Edits || p.load.began.IsZero() || p.load.DryRun {
		return nil
	}
	rows := p.rows
	if rows == nil { // edits are seldom compared first
		rows, err = p.read(ctx, func(*datafile.Row, *datafile.Feature) {})
		err = errors.Join(err, rows.Close())
	}
	if err != nil || rows.First == nil {
		return err
	}
	running := time.Since(p.load.began)
	reply, err := p.importInTurn(ctx, rows.First, sources.Intent{DryRun: true})
	p.overlapped = reply.IdleMS != nil && *reply.IdleMS < running.Milliseconds()
	if reply.Reign != p.load.reign {
		p.overtaken.Store(&errNewReign)
	}
	if err == nil && reply.Overtaken && reply.Reign != p.load.reign && !p.isFirst { // the node cannot bar the rows that a sync of another reign has deleted
		return p.rivalled()
	}
	return err
}

// countLatecomers counts the records that the file lacks, and that an import which overlapped this sync has added since the source was listed.
func (p *plan) countLatecomers(ctx context.Context) (n int, err error) {
	err = p.to.List(ctx, client.Selection{Source: p.load.Source, IDsOnly: true}, func(held sources.Listed) {
		if !p.stored.Has(held.ID) && !p.rows.StandsFor(held.ID) {
			n++
		}
	})
	return n, err
}

// importInTurn is an import for which the node, as it writes, looks for one that began later. It then replaces nothing, and after a later sync adds nothing.
func (p *plan) importInTurn(ctx context.Context, lines []byte, intent sources.Intent) (sources.Imported, error) {
	intent.Since = p.load.moment
	reply, err := p.to.Import(ctx, lines, intent)
	if reply.Overtaken && reply.Reign == p.load.reign {
		p.overtaken.CompareAndSwap(nil, &errRival)
	} else if reply.Overtaken {
		p.overtaken.CompareAndSwap(nil, &errNewReign)
	}
	return reply, err
}

// rivalled returns an error if an import may have begun since Begin. A temporary folder that cannot be written shows nothing.
func (p *plan) rivalled() error {
	if l := p.load; errors.Is(l.errSign, os.ErrExist) || l.sign != nil && !datafile.IsAt(l.sign, l.sign.Name()) {
		return errRival
	}
	if why := p.overtaken.Load(); why != nil {
		return *why
	}
	return nil
}
