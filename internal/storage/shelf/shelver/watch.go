package shelver

import (
	"errors"
	"slices"
	"time"

	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
	"tidewater/internal/storage/store"
)

const (
	// A shelf is lost once it has been down for leastAbsence, and for as long again as copying its segments at copyRate bytes a
	// second would take. So a restart moves nothing, and waiting at most doubles the time for which there is one copy.
	leastAbsence = 10 * time.Second
	copyRate     = 100 << 20
	// retiredEvery is how often a shelf that was retired with files is looked for, so that it can be emptied.
	retiredEvery = 5 * time.Second
	// balkTime is how long a shelf gets no work that another can do, after it has failed at some.
	balkTime = time.Minute
	// mostMade bounds Shelver.made.
	mostMade = 4096
)

// state is what the last survey of a shelf found.
type state uint8

const (
	unheard state = iota // none has ended yet
	up
	down
)

// watch is what is known of one shelf. Shelver.mu guards it.
type watch struct {
	state   state
	problem error         // why it is down
	heardAt time.Duration // when the last survey that it answered began, or else when the watch did
	askedAt time.Duration // when the last survey that has ended began
	// surveyAt is when the next is due. None is while one is open.
	surveyAt   time.Duration
	sketchAt   time.Duration // likewise, for a sketch
	balksUntil time.Duration // see balkTime

	files  map[layout.Name]shelf.Held
	room   int64
	drafts int
	// kept says when jobs put files on it, which a survey that began earlier may not show.
	kept map[layout.Name]time.Duration
	// surplus says since when each of its files has had its stamp, and no place on this shelf in the table.
	surplus map[layout.Name]time.Duration
	sweep   sweep
}

func (w *watch) hasSound(name layout.Name) bool {
	held, has := w.files[name]
	return w.state == up && has && !held.Damaged
}

// lost reports whether a shelf has been down for so long that its segments need other shelves.
func (p *plan) lost(at int) bool {
	w := p.seen[at]
	return w.state == down && p.now-w.heardAt > leastAbsence+time.Duration(p.loads[at]/copyRate)*time.Second
}

func (p *plan) balks(at int) bool { return p.now < p.seen[at].balksUntil }

// emptied reports whether a shelf is retired, and has been seen to have no file or draft.
func (p *plan) emptied(at int) bool {
	return p.Shelves[at].Service == layout.Retired && p.seen[at].state == up && len(p.seen[at].files)+p.seen[at].drafts == 0
}

// wholeFrom returns the sequence after the last loss. A loss that is about to be logged counts, so the shelves hear of each first.
func (p *plan) wholeFrom() uint64 {
	if _, losing := p.requests[store.LoseSegments]; losing && p.epoch != 0 {
		return p.cfg.Store.Seq() + 2
	}
	return p.cfg.Store.LastLoss() + 1
}

// survey asks each shelf that is due what it has. A leader also tells it who may call it, and what it is to have.
func (p *plan) survey() {
	callers := slices.Clone(p.cfg.Heads)
	for _, known := range p.Shelves {
		if known.Service != layout.Retired {
			callers = append(callers, known.Key)
		}
	}
	for at, w := range p.seen {
		to := &p.Shelves[at]
		if p.emptied(at) || p.now < w.surveyAt {
			continue
		}
		req := &shelf.Request{Op: shelf.OpSurvey, Within: shelf.SurveyWithin, Epoch: p.rank, At: p.wholeFrom()}
		if w.surveyAt = never; p.epoch != 0 {
			req.Keys, req.Names = callers, placedOn(p.Table, at)
			req.Afresh = w.sweep.drafted && p.PurgeDone < p.PurgeBegun && !p.busy(at)
		}
		p.due = append(p.due, func() {
			v, err := p.cfg.Store.Shelves().Survey(to, req, p.closed.Load)
			p.mu.Lock()
			defer p.mu.Unlock()
			before := w.state
			w.askedAt = p.now
			if w.surveyAt, w.state, w.problem = p.now+roundEvery/2, down, err; err == nil {
				w.take(v, p.now, p.cfg.Host.Now(), placedOn(p.table(), at))
			}
			if to.Service == layout.Retired {
				w.surveyAt = p.now + retiredEvery
			} else if w.state != before && !p.closed.Load() {
				p.announce(to, before, err)
			}
		})
	}
}

func (s *Shelver) announce(to *layout.Shelf, before state, err error) {
	if s.wake.Notify(); err != nil {
		s.cfg.Log.Warn("a shelf is down", "error", err)
	} else if before == down {
		s.cfg.Log.Info("a shelf is back", "addr", to.Addr)
	}
}

func placedOn(t *layout.Table, at int) (names []layout.Name) {
	for _, seg := range t.Segments {
		if slices.Contains(seg.Copies, at) {
			names = append(names, seg.Digest.Name())
		}
	}
	return names
}

// take notes the reply to a survey.
func (w *watch) take(v shelf.Inventory, began, now time.Duration, placed []layout.Name) {
	files, surplus := map[layout.Name]shelf.Held{}, map[layout.Name]time.Duration{}
	for _, held := range v.Files {
		name := held.Digest.Name()
		if files[name] = held; slices.Contains(placed, name) {
			continue
		}
		if since, was := w.surplus[name]; was && w.files[name].Stamp == held.Stamp {
			surplus[name] = since
		} else {
			surplus[name] = now
		}
	}
	for name, at := range w.kept {
		if at < began {
			delete(w.kept, name)
		} else {
			files[name] = w.files[name]
			delete(surplus, name)
		}
	}
	w.state, w.heardAt, w.files, w.surplus, w.room, w.drafts = up, began, files, surplus, v.Room, v.Drafts
}

// stopFor returns what says when to give up a call of a shelf.
func (j *job) stopFor(to *layout.Shelf) func() bool {
	return func() bool { return j.isDown(to) || j.stopped() }
}

func (s *Shelver) isDown(known *layout.Shelf) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.watches[known.Key].state == down
}

// noteKept notes that a shelf has just confirmed a sound file.
func (j *job) noteKept(on *layout.Shelf, digest layout.Digest) {
	j.mu.Lock()
	defer j.mu.Unlock()
	w, name := j.watches[on.Key], digest.Name()
	w.files[name], w.kept[name] = shelf.Held{Digest: digest, Load: w.files[name].Load}, j.cfg.Host.Now()
	delete(w.surplus, name)
	j.made = append(j.made[max(len(j.made)-mostMade, 0):], name)
}

// keep returns once a shelf, to which the job is assigned, has a durable and sound copy of a file.
func (j *job) keep(at int, digest layout.Digest, size int64) (shelf.Description, error) {
	j.mu.Lock()
	p := j.newPlan()
	req := &shelf.Request{Op: shelf.OpKeep, Epoch: j.rank, Digest: digest, At: uint64(size)}
	for _, source := range p.holders(digest.Name()) {
		if source != at {
			req.Sources = append(req.Sources, p.Shelves[source])
		}
	}
	j.mu.Unlock()
	to := &p.Shelves[at]
	described, err := shelf.Describe(j.cfg.Host, to, req, j.stopFor(to))
	if err == nil {
		j.noteKept(to, digest)
	}
	return described, err
}

// holders returns the shelves that are up and have a sound copy of a file, whether or not the table says so.
func (p *plan) holders(name layout.Name) (shelves []int) {
	for at, w := range p.seen {
		if p.Shelves[at].Service != layout.Retired && w.hasSound(name) {
			shelves = append(shelves, at)
		}
	}
	return shelves
}

// raised is the rank that this machine has taken in one of its epochs.
type raised struct{ epoch, rank uint64 }

// outrank sets the plan's rank. A restored node can have a lower epoch than its shelves have seen. A write that is
// acknowledged after they have said so shows that this machine leads all the same, so it then goes above theirs.
func (p *plan) outrank() {
	if p.rank = p.epoch; p.raised.epoch == p.epoch {
		p.rank = p.raised.rank
	}
	for _, w := range p.seen {
		if later, _ := errors.AsType[shelf.DeposedBy](w.problem); uint64(later) > p.rank {
			p.start("confirming the lead", nil, func(j *job) error {
				if err := j.logAsIs(layout.Change{Step: layout.Forget}); err != nil {
					return err
				}
				j.mu.Lock()
				defer j.mu.Unlock()
				j.raised = raised{j.epoch, uint64(later) + 1}
				return nil
			})
		}
	}
}
