// Package adopter has an archive without shelves take the finished segments of a load. server.Offer puts them in a folder
// of the node's, so only someone who can write to its disk can offer one. Each becomes one write, and then leaves the folder.
package adopter

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/shelf/server"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
)

const (
	// Folder is where in a node's folder segments are offered.
	Folder = "offered"
	// RefusedSuffix is added to the name of one that can never be taken. The log says why.
	RefusedSuffix = ".refused"

	// patience is how long folds wait for the next piece of a load that names its size, and entriesLife how long entries wait for a fold.
	patience, entriesLife = 4 * time.Minute, time.Hour
	// After a failure that may pass it waits firstRetry, and then ever longer up to lastRetry, since each try copies the file.
	firstRetry, lastRetry = 2 * time.Second, 5 * time.Minute
)

// Config is what an Adopter works with.
type Config struct {
	Store *store.Store
	Dir   vfs.FS
	Host  shelf.Host
	// Write returns once an op is acknowledged, or stop says so.
	Write func(op store.Op, stop func() bool) (seq uint64, err error)
	// Widen makes the archive's summary cover some records, until done is called.
	Widen func(*summary.Summary) (done func())
	Log   *slog.Logger
}

// Adopter is safe for concurrent use. A nil one does nothing.
type Adopter struct {
	cfg Config

	mu              sync.Mutex
	working, closed bool
	wait, retryAt   time.Duration
	expectedUntil   time.Duration                   // more pieces
	awaited         map[layout.Digest]time.Duration // until when a fold may come for a piece's entries
}

// New returns an adopter that does nothing until Look.
func New(cfg Config) *Adopter { return &Adopter{cfg: cfg, awaited: map[layout.Digest]time.Duration{}} }

// Waiting returns how many segments are in the folder.
func (a *Adopter) Waiting() int {
	if a == nil {
		return 0
	}
	segments, _, _ := server.Offers(a.cfg.Dir) // Look reports an error
	return len(segments)
}

// Look starts on the segments that are in the folder. It should be called every few seconds.
func (a *Adopter) Look() {
	if a == nil {
		return
	}
	a.mu.Lock()
	free := !a.working && !a.closed && a.cfg.Host.Now() >= a.retryAt
	a.working = a.working || free
	a.mu.Unlock()
	if !free {
		return
	}
	segments, entries, err := server.Offers(a.cfg.Dir)
	for _, o := range entries {
		if !a.isAwaited(o) {
			err = errors.Join(err, o.RemoveByproducts())
		}
	}
	if len(segments) == 0 {
		a.rest(err)
		return
	}
	a.cfg.Host.Go(func() {
		for ; len(segments) > 0 && err == nil && !a.stopped(); segments = segments[1:] {
			err = a.take(segments[0])
		}
		a.rest(err)
	})
}

func (a *Adopter) rest(err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.working = false; err == nil {
		a.wait = 0
	} else if !a.closed {
		a.wait = min(max(2*a.wait, firstRetry), lastRetry)
		a.retryAt = a.cfg.Host.Now() + a.wait
		a.cfg.Log.Warn("an offered segment was not taken, and will be tried again", "error", err)
	}
}

// Close has all work end soon.
func (a *Adopter) Close() {
	if a != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.closed = true
	}
}

func (a *Adopter) stopped() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.closed
}

func (a *Adopter) isAwaited(o server.Offered) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.cfg.Host.Now() >= a.awaited[o.Digest] {
		delete(a.awaited, o.Digest)
	}
	return a.awaited[o.Digest] != 0
}

// take returns an error if the segment is still in the folder.
func (a *Adopter) take(o server.Offered) error {
	switch err := a.write(o); {
	case err == nil:
	case errors.Is(err, store.ErrOfferTaken): // as when the node has stopped between a write and the removal
		a.cfg.Log.Info("an offered segment is dropped", "file", o.Name(), "reason", err)
	case errors.Is(err, store.ErrOfferUnfit) || errors.Is(err, vfs.ErrCorrupt):
		a.cfg.Log.Error("an offered segment is refused", "file", o.Name(), "reason", err)
		return errors.Join(o.RemoveByproducts(), o.Dir.Rename(o.Name(), o.Name()+RefusedSuffix))
	default:
		return fmt.Errorf("%s: %w", o.Name(), err)
	}
	return o.Remove()
}

func (a *Adopter) write(o server.Offered) error {
	mapping, err := o.Dir.Map(o.Name())
	if err != nil {
		return err
	}
	defer mapping.Close()
	seg, err := index.Open(mapping)
	if err != nil {
		return errors.Join(vfs.ErrCorrupt, err)
	}
	if seg.Restricts() || seg.Outdated() {
		return store.ErrOfferUnfit
	}
	outline, err := index.Part{Source: seg}.Summary().LoadOutline()
	if err != nil {
		return err
	}
	a.expect(o, true)
	defer func() { a.expect(o, a.cfg.Store.OwnRecords() < layout.SizeOfLoad(o.Load)) }()
	defer a.cfg.Widen(outline)()
	_, err = a.cfg.Write(store.OfferOp(store.Offer{
		Fill:    func(w io.Writer) error { return copyFile(w, o) },
		Divided: layout.SizeOfLoad(o.Load) > 0,
		Entries: func(stage summary.Stage) (terms.Run, error) { return a.entries(o, stage) },
	}), a.stopped)
	return err
}

func copyFile(w io.Writer, o server.Offered) error {
	file, err := o.Dir.OpenRead(o.Name())
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.CopyBuffer(w, struct{ io.Reader }{file}, make([]byte, 1<<20))
	return err
}

// expect keeps a piece's entries for a fold, which waits if more pieces are to come.
func (a *Adopter) expect(o server.Offered, more bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	now := a.cfg.Host.Now()
	if a.awaited[o.Digest], a.expectedUntil = now+entriesLife, 0; more {
		a.expectedUntil = now + patience
	}
}

// entries gives those of a piece once.
func (a *Adopter) entries(o server.Offered, stage summary.Stage) (terms.Run, error) {
	a.mu.Lock()
	early := a.cfg.Host.Now() < a.expectedUntil
	a.mu.Unlock()
	if early {
		return nil, summary.ErrNotYet
	}
	defer func() { _ = o.RemoveByproducts() }() // or else Look removes them later
	return stage(o.WriteEntries)
}
