package manifest

import (
	"errors"
	"math"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

const (
	// DeliveryTime is the longest that a version waits, before it is gossiped, for keepers to confirm its new layers.
	DeliveryTime = 600 * time.Millisecond
	// Writes may bring new keys faster than a fold takes them in, so that they are given up again at once.
	// The next fold then waits restFactor times as long as that one took, up to maxRest.
	restFactor = 7
	maxRest    = time.Minute
	// retryTime is the wait after a job has failed, and notYetTime after a fold has been put off.
	retryTime, notYetTime = 10 * time.Second, time.Second
	// minGrowth is the fewest new records for which the cells are tightened.
	minGrowth = 64
	// hiddenNarrowing is the longest that the outline of an archive with hidden records keeps what merges have dropped.
	hiddenNarrowing = 10 * time.Minute

	forever = time.Duration(math.MaxInt64)
)

// storeSize is what a snapshot says without a scan.
type storeSize struct {
	position    summary.Position
	maker       changes.Maker
	seq, purged uint64
	records     int64 // that are public
	unmerged    int64
	purges      int
	oldCensus   bool

	forMembers int64
	anyHidden  bool
	hidings    uint64
	clock      record.Time
	embargoes  property.Embargoes
}

func measure(s Snapshot) storeSize {
	members, own := s.HiddenRecords()
	return storeSize{
		seq: s.Seq(), purged: s.Purged(), position: s.Position(), records: s.Records() - members - own, purges: s.Purges(), unmerged: s.Unmerged(),
		forMembers: members, anyHidden: members+own > 0, hidings: s.Hidings(), clock: s.Clock(), embargoes: s.Embargoes(), oldCensus: s.CensusOutdated(),
	}
}

// built records when the keys or the outline were last built from nothing.
type built struct {
	at    time.Duration
	store storeSize
}

// narrowingDue reports whether enough has been deleted to be worth a rebuild
// and everybody's fetch. The wait falls with the square of the share removed:
// at a pace of 20 s, 160 s for a half and an hour for a tenth.
func (b built) narrowingDue(now, pace time.Duration, store storeSize) bool {
	if store.purged <= b.store.purged {
		return false
	}
	removed := float64(store.purged - b.store.purged)
	share := removed / (removed + float64(store.records))
	return share*share*float64(now-b.at) >= 2*float64(pace)
}

// mayTellOfHidden reports whether it is time to forget dropped records, of which one may have been written again as hidden.
// The store counts that as a hiding only if it remembers the delete.
func (b built) mayTellOfHidden(now time.Duration, store storeSize) bool {
	return store.anyHidden && store.purged > b.store.purged && now-b.at >= hiddenNarrowing
}

// job is a piece of upkeep.
type job uint8

const (
	adoptDraft   job = iota
	buildOutline     // from the outlines of all the store's parts
	foldKeys         // those that the larger tiers lack, into one new tier
	narrowKeys       // the same, from the store, for as many tiers as have deleted records
	coverLapsed      // the records whose embargoes the store's clock has passed
	copyTiers        // from the archive's other machine, a piece at a time
)

// upkeep is the part of a Publisher's state that decides what to rebuild and when. mu guards it.
type upkeep struct {
	outlineBuilt, keysBuilt built
	load                    load
	retryAt, restUntil      time.Duration
	seq                     uint64        // the highest that the store was seen to have
	damageSoughtAt          time.Duration // when the tiers were last found sound
	keptAt, keptIn          time.Duration // when keepers will have had their time for the last fold, or whenAnnounced; and that time
	finishing               bool          // see Finish
}

// observeLocked lets time pass.
func (p *Publisher) observeLocked(now time.Duration, store storeSize) {
	p.load.observe(now, p.conditions.Congested, p.members >= manyMembers, store.records)
	p.setUntilLocked(p.until.With(store.embargoes))
	if p.seq = max(p.seq, store.seq); !p.running {
		p.words.earlier = nil
	}
	p.words.settle(now)
	if len(p.serving) > 0 && p.serving[0].until <= now {
		p.serveLocked(now)
	}
}

// damagedLocked reports whether a tier has been found damaged. It looks only now and then.
func (p *Publisher) damagedLocked(now time.Duration) bool {
	if now < p.damageSoughtAt+time.Second {
		return false
	}
	damaged := slices.ContainsFunc(p.words.stack, func(t *ownTier) bool { return t.Damaged() })
	if !damaged {
		p.damageSoughtAt = now
	}
	return damaged
}

// nextJobLocked returns the next job and how long until it is due.
func (p *Publisher) nextJobLocked(now time.Duration, store storeSize) (job, time.Duration) {
	next, wait := p.nextRebuildLocked(now, store)
	if untilCopy := p.untilCopyLocked(now, store); wait > max(untilCopy, 0) {
		return copyTiers, untilCopy
	}
	return next, wait
}

// nextRebuildLocked is nextJobLocked for the jobs that need no other machine.
func (p *Publisher) nextRebuildLocked(now time.Duration, store storeSize) (job, time.Duration) {
	p.observeLocked(now, store)
	v := p.words
	if p.until.Lapsed(property.Members, store.clock) && now >= max(p.coverAt, p.retryAt) {
		return coverLapsed, 0
	}
	if d := p.draft; d != nil {
		if w := p.backlog.entries.weight(); v.lost || w.plus(w).exceeds(maxBacklog) { // a tier that some keepers lack is better than none
			return adoptDraft, 0
		}
		return adoptDraft, d.readyAt - now
	}
	grown := store.records-p.outlineBuilt.store.records >= max(p.outlineBuilt.store.records/4, minGrowth)
	switch pace := p.paceLocked(); {
	case now < p.retryAt:
		return buildOutline, p.retryAt - now
	case p.outline.gaps&summary.AnyPlace != 0:
		return buildOutline, 0
	case p.damagedLocked(now):
		return foldKeys, 0
	case store.purges > p.outlineBuilt.store.purges: // it has the names of properties in plain text
		return buildOutline, 0
	case store.purges > p.keysBuilt.store.purges: // they can confirm a guess at a deleted record's words
		return narrowKeys, p.load.untilCalm(now)
	case store.hidings != p.outlineBuilt.store.hidings && now >= p.outlineAt:
		return buildOutline, 0
	case store.hidings != p.keysBuilt.store.hidings && now >= p.keysAt:
		return narrowKeys, p.load.untilCalm(now)
	case v.lost && p.finishing:
		return foldKeys, 0
	case grown || p.outline.cells.Full() || p.outlines.full():
		return buildOutline, p.load.untilCalm(now)
	case v.lost:
		return foldKeys, max(p.load.untilMerged(now, store.unmerged), p.restUntil-now)
	case v.stack[p.sharedLocked():].needsFold(largestTier(store.records)):
		return foldKeys, 0
	case p.outlineBuilt.narrowingDue(now, pace, store), p.outlineBuilt.mayTellOfHidden(now, store), store.oldCensus != p.outlineBuilt.store.oldCensus:
		return buildOutline, 0
	case p.keysBuilt.narrowingDue(now, pace, store) && p.sharedLocked() == 0:
		return narrowKeys, 0
	}
	p.load.waiting = false
	return buildOutline, forever
}

// needsFold reports whether the tiers on the heap have outgrown one that no version would merge, or take too much of it.
func (s stack) needsFold(largest weight) bool {
	filed := s.filed()
	heap := s[len(filed):]
	if len(heap) == 0 {
		return false
	}
	last := len(heap) - 1
	return heap.weight().exceeds(maxOnHeap) || heap[:last].survivors(heap[last].weight, largest) < last ||
		filed.foldSurvivors(heap.weight(), largest) < len(filed)
}

// maxOnHeap is the most that the tiers on the heap keep. A start reads those records from the store again.
var maxOnHeap = weight{16 << 10, 4 << 20}

// AwaitsFold reports whether the archive matches any word until a fold has read its words from the store.
func (p *Publisher) AwaitsFold() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.words.lost
}

// Finish prepares for a clean stop, after the last write. It reports whether planners would now be unable to rule the
// node out by its words, for want of a fold or of time for the keepers. If so the caller waits, and calls it again.
func (p *Publisher) Finish(now clock.Instant) (wait bool) {
	p.mu.Lock()
	p.finishing = true
	wait = p.words.lost || now.Mono < p.keptAt || now.Mono < p.words.deliveredAt && p.words.deliveredAt != whenAnnounced
	p.mu.Unlock()
	if wait {
		p.cfg.WakeMaintain()
	}
	return wait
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
	p.clock = record.Time(now.Wall)
	next, wait := p.nextJobLocked(now.Mono, store)
	signErr := p.signErr
	if wait <= 0 && next == foldKeys {
		p.load.since, p.load.folded = now.Mono, true
	}
	p.mu.Unlock()
	if wait > 0 {
		return false, signErr
	}
	switch next {
	case adoptDraft:
		err = p.adopt(now.Mono)
	case coverLapsed:
		err = p.coverLapsed(now.Mono)
	case copyTiers:
		err = p.copyTiers(now, store)
	default:
		err = p.prepare(next, now, store)
	}
	if err == nil {
		return true, nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.draft, p.backlog, p.retryAt = nil, nil, now.Mono+retryTime
	p.serveLocked(now.Mono)
	if !errors.Is(err, summary.ErrNotYet) {
		return false, err
	}
	if next == foldKeys { // it has cost nothing, and keepers nothing, so it is no reason to wait longer
		p.retryAt, p.load.folded = now.Mono+notYetTime, false
	}
	return false, nil
}
