package manifest

import (
	"errors"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/summary"
)

const (
	// Writes of bulkRecords or more are a bulk load, which is summarised once it pauses for minCalm, or has gone
	// on for loadCalms times that. Every member must fetch the result, so each time that the load
	// turns out to go on, the pause that counts doubles, up to maxCalm. In a congested network it is that from the start.
	bulkRecords = 64
	minCalm     = 700 * time.Millisecond
	maxCalm     = 16 * minCalm
	loadCalms   = 16
	// Small writes are a load too while they bring loadRate records a second. At two new keys a record, that many
	// overflow the newest keys before keepers have a fold, so the owner would do nothing but fold and give up.
	// So a load of any kind that is that fast goes unsummarised for loadCalms times maxCalm.
	loadRate = 1000
	// fetchTime is how long keepers get for a new fold, once they have heard of it.
	fetchTime        = 2 * time.Second
	hurriedFetchTime = fetchTime / 8
	// regradeEvery is the least time between two folds that only empty the fresh tiers.
	regradeEvery = time.Minute
	// Writes may bring new keys faster than a fold takes them in, so that they are given up again at once.
	// The next fold then waits restFactor times as long as that one took, up to maxRest.
	restFactor = 7
	maxRest    = time.Minute
	// retryTime is the wait after a job has failed.
	retryTime = 10 * time.Second
	// A start reads the keys of the segments that were written since the last fold, at about 0.2 s for each million
	// records. So a fold is due once merges have written mostRewritten.
	mostRewritten = 12_000_000
	// minGrowth is the fewest new records for which the cells are tightened.
	minGrowth = 64

	forever = time.Duration(math.MaxInt64)
)

// storeSize is what a snapshot says without a scan.
type storeSize struct {
	seq, purged, rewritten uint64
	records                int64
	purges                 int
}

func measure(s Snapshot) storeSize {
	return storeSize{seq: s.Seq(), purged: s.Purged(), rewritten: s.Rewritten(), records: s.Records(), purges: s.Purges()}
}

// built records when the keys or the outline were last built from nothing.
type built struct {
	at    time.Duration
	store storeSize
}

// narrowingDue reports whether enough has been deleted to be worth a rebuild
// and everybody's fetch. The wait falls with the square of the share removed:
// at a pace of 9 s, 72 s for a half and 30 minutes for a tenth.
func (b built) narrowingDue(now, pace time.Duration, store storeSize) bool {
	if store.purged <= b.store.purged {
		return false
	}
	removed := float64(store.purged - b.store.purged)
	share := removed / (removed + float64(store.records))
	return share*share*float64(now-b.at) >= 2*float64(pace)
}

// job is a piece of upkeep.
type job uint8

const (
	adoptDraft   job = iota
	buildOutline     // from the outlines of all the store's parts
	foldKeys         // those that the larger tiers lack, into one new tier
	rebuildKeys      // all of them
)

// load follows the bulk writes.
type load struct {
	writes  int           // unfinished
	ended   bool          // one has, since the last look at the time
	lastAt  time.Duration // when one was last seen
	calm    time.Duration // how long a pause ends the load
	waiting bool          // a job is waiting for that
	since   time.Duration // and has been since then
	folded  bool          // a job has taken the load for ended

	records   int // written since countedAt
	countedAt time.Duration
	fast      bool // they came at loadRate or more up to then
}

// observe is called with the time before each use.
func (l *load) observe(now time.Duration, congested bool) {
	if counted := now - l.countedAt; counted >= minCalm/2 {
		l.fast = float64(l.records) >= loadRate*counted.Seconds()
		l.ended, l.records, l.countedAt = l.ended || l.fast, 0, now
	}
	if !l.ended && l.writes == 0 {
		return
	}
	switch {
	case congested:
		l.calm = maxCalm
	case l.calm == 0 || now-l.lastAt > 2*maxCalm:
		l.calm = minCalm
	case l.folded:
		l.calm = min(2*l.calm, maxCalm)
	}
	l.ended, l.folded, l.lastAt = false, false, now
}

// untilCalm returns how long until the load has paused, or has gone on for too long to wait for.
func (l *load) untilCalm(now time.Duration) time.Duration {
	if !l.waiting {
		l.waiting, l.since = true, now
	}
	longest := loadCalms * l.calm
	if l.fast {
		longest = loadCalms * maxCalm
	}
	return min(l.lastAt+l.calm, l.since+longest) - now
}

// upkeep is the part of a Publisher's state that decides what to rebuild and when. mu guards it.
type upkeep struct {
	outlineBuilt, keysBuilt built
	foldedAt, retryAt       time.Duration
	newestSince             time.Duration // when the snapshot of the last fold was taken
	rewrittenByFold         uint64        // storeSize.rewritten in that snapshot
	unnamed                 uint64        // the records that the start had to read, until the first fold
	load                    load
	restUntil               time.Duration
	retired                 []retiredTier
	keptAt                  time.Duration // when keepers will have had their time for the folded tiers in use, or whenAnnounced
	finishing               bool          // see Finish
}

// nextJobLocked returns the next job and how long until it is due.
func (p *Publisher) nextJobLocked(now time.Duration, store storeSize) (job, time.Duration) {
	p.load.observe(now, p.congested)
	v := p.words
	if d := p.draft; d != nil {
		return adoptDraft, p.adoptionDueLocked(d) - now
	}
	grown := store.records-p.outlineBuilt.store.records >= max(p.outlineBuilt.store.records/4, minGrowth)
	// Each owner has thresholds of its own, or archives that were loaded together would fold together.
	stagger := func(n int) int { return n*3/4 + int(p.phase()*float64(n)/2) }
	switch pace := p.paceLocked(); {
	case now < p.retryAt:
		return buildOutline, p.retryAt - now
	case p.outline.gaps&summary.AnyPlace != 0:
		return buildOutline, 0
	case slices.ContainsFunc(v.folded.stack, (*ownTier).damaged):
		return rebuildKeys, 0
	case store.purges > p.outlineBuilt.store.purges: // it has the names of properties in plain text
		return buildOutline, 0
	case store.purges > p.keysBuilt.store.purges: // they can confirm a guess at a deleted record's words
		return rebuildKeys, p.load.untilCalm(now)
	case v.lost() && p.finishing:
		return foldKeys, 0
	case grown || p.outline.cells.Full():
		return buildOutline, p.load.untilCalm(now)
	case v.lost():
		return foldKeys, max(p.load.untilCalm(now), p.restUntil-now)
	case v.newest.Len() >= stagger(foldAt) && p.outrunsFoldLocked(now):
		return foldKeys, p.load.untilCalm(now)
	case v.newest.Len() >= stagger(foldAt):
		return foldKeys, 0
	case (v.spilled || v.fresh.keys() >= stagger(maxFreshKeys/2)) && (p.foldedAt == 0 || now-p.foldedAt >= regradeEvery):
		return foldKeys, p.load.untilCalm(now)
	case store.rewritten+p.unnamed >= p.rewrittenByFold+mostRewritten:
		return foldKeys, p.load.untilCalm(now)
	case p.outlineBuilt.narrowingDue(now, pace, store):
		return buildOutline, 0
	case p.keysBuilt.narrowingDue(now, pace, store):
		return rebuildKeys, 0
	}
	p.load.waiting = false
	return buildOutline, forever
}

// adoptionDueLocked returns when to adopt a draft. Keepers get less time for it as the newest keys fill up: a tier that
// some still lack rules out more than keys that were given up.
func (p *Publisher) adoptionDueLocked(d *draft) time.Duration {
	switch keys := p.words.newest.Len(); {
	case p.words.lost() || keys >= maxNewest*7/8:
		return 0
	case keys >= maxNewest/2 && d.readyAt != whenAnnounced:
		return d.readyAt - fetchTime + hurriedFetchTime
	}
	return d.readyAt
}

// Finish prepares for a clean stop, after the last write. It reports whether planners would now be unable to rule the
// node out by its words, for want of a fold or of time for the keepers. If so the caller waits, and calls it again.
func (p *Publisher) Finish(now clock.Instant) (wait bool) {
	p.mu.Lock()
	p.finishing = true
	wait = p.words.lost() || now.Mono < p.keptAt
	p.mu.Unlock()
	if wait {
		p.cfg.WakeMaintain()
	}
	return wait
}

// outrunsFoldLocked reports whether the newest keys, coming as fast as they have, would overflow before keepers had another fold.
func (p *Publisher) outrunsFoldLocked(now time.Duration) bool {
	keys := time.Duration(p.words.newest.Len())
	return keys*(minGap+p.spread+fetchTime) > (maxNewest-keys)*min(now-p.newestSince, time.Hour)
}

// Maintain does one step of folding or rebuilding, if one is due, and reports
// whether to call it again. After an error the summary is as safe as before.
func (p *Publisher) Maintain(now clock.Instant) (more bool, err error) {
	snap := p.cfg.Snapshot()
	store := measure(snap)
	snap.Release()
	p.mu.Lock()
	if d := p.draft; d != nil && d.took == 0 {
		d.took = now.Mono - d.built.at
	}
	next, wait := p.nextJobLocked(now.Mono, store)
	signErr := p.signErr
	if wait <= 0 && next == foldKeys {
		p.load.since, p.load.folded = now.Mono, true
	}
	p.mu.Unlock()
	if wait > 0 {
		return false, signErr
	}
	if next == adoptDraft {
		err = p.adopt(now.Mono)
	} else {
		err = p.prepare(next, now)
	}
	if err == nil {
		return true, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.draft, p.backlog, p.retryAt = nil, nil, now.Mono+retryTime
	if errors.Is(err, errUnsummarised) {
		return false, nil
	}
	return false, err
}
