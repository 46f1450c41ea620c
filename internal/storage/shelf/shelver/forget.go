package shelver

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

// A shelf drops a file only if no entry can ever name it there:
//
//  1. A survey shows the file's stamp. Every job that had begun by then has ended, so each has logged its change or never will.
//  2. The leader logs a Forget, at which the table does not place the file on that shelf, and waits until that is below the floor.
//  3. The shelf refuses if the stamp has changed. A later job, of any leader, changes it before it names the file.
//
// So that the searches and backups which have an earlier table can finish, a file also stays for shelf.HoldTime after it has
// left the table, and after it was last read.

// strayTime is how long a shelf keeps a file that the log does not explain. Mostly a job left it. But the head may have
// gone back to an old backup by mistake, and the file may be all that is left of its records.
const strayTime = 24 * time.Hour

// unused is a file that a shelf may drop.
type unused struct {
	shelf int
	shelf.Held
}

// forget has the shelves drop the files that they no longer need.
func (p *plan) forget() {
	const name = "removing unused files"
	if !p.may(name) {
		return
	}
	whole := !slices.ContainsFunc(p.Segments, func(seg layout.Segment) bool { return len(p.confirmed(seg)) == 0 })
	var files []unused
	for at, w := range p.seen {
		for _, name := range slices.Sorted(maps.Keys(w.surplus)) {
			since := w.surplus[name]
			settled := !p.running(func(j *job) bool { _, writes := j.writes[at]; return writes && j.began <= since })
			if w.state == up && settled && whole && p.now-since >= shelf.HoldTime && p.needless(at, w.files[name], since) {
				files = append(files, unused{at, w.files[name]})
			}
		}
	}
	if files != nil {
		p.start(name, nil, func(j *job) error { return j.forget(files) })
	}
}

// keepFiles logs that the head may have gone back. The history that it has left may name any file, even one that this
// history replaces. The log tells the other machine too, which may come to lead.
func (p *plan) keepFiles() {
	if _, asked := p.requests[store.KeepRestored]; asked { // a leader takes no other's entries
		p.dismiss(store.KeepRestored)
	}
	switch _, asked := p.requests[store.KeepFiles]; {
	case !asked || len(p.Shelves) == 0: // the day begins with the first shelf
	case p.KeepUntil > p.after(strayTime-time.Minute):
		p.dismiss(store.KeepFiles)
	default:
		p.start("keeping earlier files", nil, func(j *job) error {
			return j.logAsIs(layout.Change{Step: layout.Forget, KeepUntil: j.after(strayTime)})
		})
	}
}

// endKeepingWithNoShelves removes the wish to keep files once the archive has run for a day with no shelves.
func (s *Shelver) endKeepingWithNoShelves() {
	if s.cfg.Host.Now()-s.began < strayTime {
		return
	}
	s.dayOver.Do(func() {
		if r, asked := s.cfg.Store.Requests()[store.KeepFiles]; asked {
			_ = s.cfg.Store.Dismiss(store.KeepFiles, r) // if it stays, files are only kept for longer
		}
	})
}

func (p *plan) keepsFiles() bool {
	_, asked := p.requests[store.KeepFiles]
	return asked || p.cfg.Store.Wall() < p.KeepUntil
}

func (p *plan) activeHolders(name layout.Name) []int {
	return slices.DeleteFunc(p.holders(name), func(at int) bool { return p.Shelves[at].Service != layout.Active })
}

// passOnKept has other shelves copy the files for whose sake alone a shelf is still retiring.
func (p *plan) passOnKept() {
	for at, w := range p.seen {
		if p.Shelves[at].Service != layout.Retiring || p.loads[at] > 0 || !p.keepsFiles() {
			continue
		}
		var files []layout.Digest
		for _, name := range slices.Sorted(maps.Keys(w.files)) {
			if _, placed := p.Find(name); !placed && w.hasSound(name) && !p.offered(w.files[name]) && len(p.activeHolders(name)) < p.Copies {
				files = append(files, w.files[name].Digest)
			}
		}
		if files != nil && p.canPlace() {
			p.assign(p.start("passing on earlier files", nil, func(j *job) error { return j.passOn(at, files) }), at, 0)
		}
	}
}

func (j *job) passOn(from int, files []layout.Digest) error {
	for _, digest := range files {
		described, err := j.keep(from, digest, 0) // for its size
		if err != nil {
			return err
		}
		j.mu.Lock()
		holders := j.newPlan().activeHolders(digest.Name())
		j.mu.Unlock()
		if _, err := j.spread(described.File, holders...); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shelver) after(d time.Duration) record.Time {
	return s.cfg.Store.Wall() + record.Time(d.Microseconds())
}

// needless reports whether nothing is lost with a file that has had no place on a shelf since some time.
func (p *plan) needless(at int, held shelf.Held, since time.Duration) bool {
	name := held.Digest.Name()
	if segment, ok := p.Find(name); ok {
		return len(p.confirmed(p.Segments[segment])) >= p.Copies
	}
	if p.keepsFiles() {
		return p.Shelves[at].Service == layout.Retiring && len(p.activeHolders(name)) >= p.Copies
	}
	return !p.offered(held) && (slices.Contains(p.Replaced, name) || slices.Contains(p.made, name) || p.now-since >= strayTime ||
		p.PurgeDone < p.PurgeBegun || p.Shelves[at].Service == layout.Retiring)
}

func (j *job) forget(files []unused) (err error) {
	seq, err := j.log(layout.Forget, func(snap *store.Snapshot) (*layout.Change, error) {
		for _, f := range files {
			if slices.Contains(placedOn(snap.Shelved(), f.shelf), f.Digest.Name()) {
				return nil, store.ErrMovedOn
			}
		}
		return &layout.Change{}, nil
	})
	if err == nil {
		err = j.await(func() bool { _, _, floor := j.cfg.Authority(); return floor >= seq })
	}
	if err != nil {
		return err
	}
	for _, f := range files {
		from := &j.base.Shelves[f.shelf]
		_, failure := shelf.Do(j.cfg.Host, from, &shelf.Request{Op: shelf.OpDrop, Epoch: j.rank, Digest: f.Digest, At: f.Stamp}, j.stopFor(from))
		err = errors.Join(err, failure)
	}
	// A file that is held stays. This keeps the next entry for it some way off.
	until := j.cfg.Host.Now() + shelf.HoldTime/3
	return errors.Join(err, j.await(func() bool { return j.cfg.Host.Now() >= until }))
}
