package store

import (
	"errors"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/shelf/layout"
)

// Wish is what an operator wants done on the shelves. It names a file beside the store's own, so it stays with the data
// that it was about. The leader removes that once the log has the outcome.
type Wish string

// The wishes.
const (
	PurgeShelves Wish = "shelves-purge"    // a purge that begins after the request
	LoseSegments Wish = "shelves-lose"     // give up what no shelf has of some segments
	KeepFiles    Wish = "shelves-keep"     // the data may have gone back, so drop nothing that another history could need
	KeepRestored Wish = "shelves-restored" // the data is a backup's, whose segments the shelves have been given; see restored.go
)

var wishes = []Wish{PurgeShelves, LoseSegments, KeepFiles, KeepRestored}

const requestFormat = 1

// Request is the content of a Wish's file, as vfs.SaveCBOR stores it.
type Request struct {
	// At is where the log ended. The request does nothing in a history that has not passed that.
	At       Position
	Segments []layout.Digest
}

// Equal reports whether two requests ask the same.
func (r Request) Equal(other Request) bool {
	return r.At == other.At && slices.Equal(r.Segments, other.Segments)
}

// Ask makes the wish of the store in dir, which another process may be writing.
func (w Wish) Ask(dir vfs.FS, segments ...layout.Digest) error {
	p, err := pinLive(dir)
	defer p.release()
	if err != nil || p.c == nil {
		return err
	}
	end := &Snapshot{seq: p.c.seq, runs: p.c.runs}
	pass := func(e logged) error {
		if e.Seq > end.seq {
			end.pass(&decoded{logged: e})
		}
		return nil
	}
	r, err := p.c.replay(p.logs, pass)
	for i := 0; i < len(r.pending) && err == nil; i++ {
		err = pass(r.pending[i])
	}
	if err != nil {
		return err
	}
	return w.save(dir, Request{end.Position(), segments})
}

func (w Wish) save(dir vfs.FS, r Request) error {
	return vfs.SaveCBOR(dir, string(w), requestFormat, r)
}

// In returns the request that waits in dir, if one can be read.
func (w Wish) In(dir vfs.FS) (r Request, waits bool) {
	err := vfs.LoadCBOR(dir, string(w), requestFormat, &r)
	return r, err == nil
}

// NoteGoingBack is for a store that is to go on in place of a later one. It withdraws what was asked of it before, and wishes KeepFiles.
// That is so even if it is empty or has no shelves, since the later one may have had some.
func NoteGoingBack(dir vfs.FS) error {
	return errors.Join(unlessAbsent(dir.Remove(string(PurgeShelves))), unlessAbsent(dir.Remove(string(LoseSegments))), KeepFiles.save(dir, Request{}))
}

// Requests returns those that were made in the store's present history. It removes those of any other.
func (s *Store) Requests() map[Wish]Request {
	due := map[Wish]Request{}
	for _, w := range wishes {
		r, waits := w.In(s.cfg.FS)
		if snap := s.current.Load(); waits && snap.Has(r.At) {
			due[w] = r
		} else if waits && r.At.Seq <= snap.seq {
			_ = s.Dismiss(w, r) // the next call tries again
		}
	}
	return due
}

// Dismiss durably removes a request, unless a later one has taken its place.
func (s *Store) Dismiss(w Wish, r Request) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.working.RUnlock()
	if now, waits := w.In(s.cfg.FS); waits && !now.Equal(r) {
		return nil
	}
	return w.Withdraw(s.cfg.FS)
}

// Withdraw durably removes any request that waits in dir.
func (w Wish) Withdraw(dir vfs.FS) error {
	return errors.Join(unlessAbsent(dir.Remove(string(w))), dir.SyncDir("."))
}
