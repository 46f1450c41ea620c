package manifest

import (
	"container/list"
	"crypto/ed25519"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/about"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/tier"
)

// Snapshot is what a publisher reads of its store.
type Snapshot interface {
	Hidden
	Seq() uint64
	Records() int64
	// Purged counts the deleted and replaced records that Summaries no longer covers. It only decides when to narrow.
	Purged() uint64
	// Position names the last write, and Has reports whether the store's history has one that it gave before.
	Position() summary.Position
	Has(summary.Position) bool
	Maker() changes.Maker
	// Purges counts the times that the store has been rid of all that was deleted. The outline and the keys must then follow.
	Purges() int
	// Summaries returns sources that together cover every live record that is public, and no hidden one.
	Summaries() []summary.Source
	// CensusOutdated reports whether those may leave out the name of a property without saying so, until they are rebuilt.
	CensusOutdated() bool
	// Unmerged counts the records of a load that the store is about to merge. It only decides when to fold.
	Unmerged() int64
	// MeanWords returns about how many words a public record has, or zero if there are none or stop has ended a wait for the disk.
	MeanWords(stop func() bool) float64
	Release()
}

// Config is what a Publisher needs.
type Config struct {
	FS       vfs.FS // a folder of its own
	Key      ed25519.PrivateKey
	Self     wire.NodeID
	Alliance roster.Digest
	// Ordinal is that of the member's machine whose key Key is.
	Ordinal int
	// Release names the program, for operators to see.
	Release string
	// About must pass its CheckText.
	About about.About
	// Snapshot must be cheap. From OpenPublisher on, every record that enters the
	// store must pass through Widen first.
	Snapshot func() Snapshot
	// Pending, if not nil, reports whether snapshots may lack a write that another process has acknowledged.
	Pending func() bool
	// Entropy seeds the chains of beats. Whoever can guess it can forge them.
	Entropy io.Reader
	// Wake asks for a Tick, and WakeMaintain for a Maintain. Neither may block.
	Wake, WakeMaintain func()
	// WakeLapse, if not nil, says that Until has changed. It must not block.
	WakeLapse func()
	// Clock, if not nil, tells whether the embargo of a record that is being written has ended.
	Clock clock.Clock
	// MayVouch, if not nil, reports whether the node still knows that no other process takes its writes. While it
	// does not, there is no new version or beat.
	MayVouch func(clock.Instant) bool
	// FirstEra, if not nil, gives Head.FirstEra.
	FirstEra func() Era
	// AskPartner, if not nil, passes a request to Share at the archive's other machine. It calls done once, and must not block.
	AskPartner func(request []byte, done func(reply []byte, err error))
}

// Publisher keeps its node's summary wider than its store, and signs and vouches
// for versions of it. It is safe for concurrent use, but for two Maintains at once.
type Publisher struct {
	cfg   Config
	files files
	// thinLine is nil, or as given to SpareLine.
	thinLine func() bool

	// These are written under mu and read without it.
	live    atomic.Pointer[cover]
	served  atomic.Pointer[[]*tier.Slice] // each slice of serving in turn
	version atomic.Uint64

	// mu is never held across the disk.
	mu       sync.Mutex
	outline  *outline
	words    *vocabulary
	writing  list.List // each write that is unfinished
	draft    *draft
	backlog  *backlog     // set from just before a draft's snapshot until its adoption
	wall     record.Time  // when the last version was gossiped
	clock    record.Time  // the latest that was read
	serial   tier.Serial  // of the last tier
	serving  []servedTier // those that are retired first, the oldest first
	standing pledge.Standing
	roster   uint64
	members  int
	keeping  Keeping
	reaching reaching

	conditions Conditions

	nodeRoster uint64 // see StandIn

	signer
	upkeep
	hiding
	sharing
}

// foldAtOpen is the most records among which OpenPublisher seeks those that the checkpoint lacks, before it
// returns. With more, the archive says that it may match any word until Maintain has.
const foldAtOpen = 2_000_000

// OpenPublisher prepares the summary of a store, from its segments' outlines and the checkpoint. What
// it cannot read leaves the summary wide, for Maintain to report. It signs nothing until Start.
func OpenPublisher(cfg Config, now clock.Instant) *Publisher {
	p := &Publisher{cfg: cfg, files: files{FS: cfg.FS}, wall: record.Time(now.Wall)}
	p.askAt = now.Mono + askEvery
	snap := cfg.Snapshot()
	defer snap.Release()
	from, store := snap.Summaries(), measure(snap)
	filed, purged := p.restore(snap)
	_ = p.files.sweep(filed) // the next checkpoint tries again, and reports it
	p.words = &vocabulary{owner: cfg.Self, listing: newListing(filed)}
	p.words.known.restart(filed)
	p.outlineBuilt, p.keysBuilt = built{now.Mono, store}, built{now.Mono, store}
	if len(filed) > 0 {
		p.keysBuilt.store.purged, p.keysBuilt.store.hidings = min(purged, store.purged), filed[len(filed)-1].hidings
	}
	var err error
	if p.outline, p.outlines, err = p.buildOutlines(snap); err != nil {
		p.outline = &outline{owner: cfg.Self, gaps: outlineGaps}
	}
	unread := 0
	for _, source := range append(from, filed.lapsed(snap)...) {
		if source.After(filed.through()) {
			unread += source.Records
			p.words.giveUp()
		}
	}
	p.observeLocked(now.Mono, store)
	p.serveLocked(now.Mono)
	p.showLocked()
	for more := unread <= foldAtOpen; more && p.words.lost; {
		if more, err = p.Maintain(now); err != nil {
			p.retryAt = 0
		}
	}
	cfg.WakeMaintain()
	return p
}

// widenRun is how many records Widen takes at a time, so that a bulk load does not hold up beats.
const widenRun = 256

// Widen makes the summary cover records, and must come before they are applied. The signed version then gets
// no more beats. The caller calls done once snapshots of the store show them, or never will.
func (p *Publisher) Widen(records []*record.Record) (done func()) {
	return p.widen(p.writeOf(records, 0))
}

// WidenBy is Widen for records that are not at hand, such as those of a whole segment. It needs only their outline.
// The archive then matches any word, until a fold has read them from the store.
func (p *Publisher) WidenBy(s *summary.Summary) (done func()) { return p.widen(write{outline: s}) }

// WidenByAll is WidenBy for records of any audience.
func (p *Publisher) WidenByAll(all *summary.Outlines) (done func()) {
	w := write{hidden: all}
	if !all.Of[property.Public].Empty() {
		w.outline = all.Of[property.Public]
	}
	return p.widen(w)
}

// write is what one call of Widen or WidenBy was given.
type write struct {
	records []*record.Record // that are public
	outline *summary.Summary
	hidden  *summary.Outlines // of the others, or nil
	keyed   bool              // its entries are wanted
}

// batches yields the records of a write a few at a time, with their outline.
func (w write) batches(yield func(*summary.Summary, []*record.Record) bool) {
	if w.outline != nil && !yield(w.outline, nil) {
		return
	}
	for records := range summary.Batches(w.records, widenRun) {
		if !yield(summary.OutlineOf(records), records) {
			return
		}
	}
}

func (p *Publisher) widen(w write) (done func()) {
	bulk := w.outline != nil || len(w.records) >= bulkRecords
	p.mu.Lock()
	w.keyed = w.outline == nil && p.load.affords(w.records)
	done = p.trackLocked(w, bulk)
	wake, b := bulk, p.backlog // a backlog that begins later finds this write among the unfinished ones
	if w.hidden != nil {
		wake = p.widenHiddenLocked(w.hidden) || wake
	}
	p.mu.Unlock()
	stop := tier.After(lookUpTime)
	for s, records := range w.batches {
		var passed passedKeys
		if w.keyed {
			passed = p.lookUp(records, stop)
		}
		p.mu.Lock()
		if b == p.backlog {
			b.add(s, records, w.keyed)
		}
		due, lost := widened, p.words.lost
		if w.keyed {
			p.words.widen(records, &s.Cells, passed)
		} else {
			p.words.giveUp()
		}
		if p.words.crowded() {
			due = urgent
		}
		if p.outline.widen(&s.Outline) || !lost {
			p.showLocked()
			wake = p.noteLocked(due) || wake
		}
		p.mu.Unlock()
	}
	if wake {
		p.cfg.Wake()
	}
	return done
}

// trackLocked counts a write as unfinished until done is called.
func (p *Publisher) trackLocked(w write, bulk bool) (done func()) {
	unfinished := p.writing.PushBack(w)
	p.beginWriteLocked()
	if bulk {
		p.load.writes++
	}
	return func() {
		p.mu.Lock()
		p.writing.Remove(unfinished)
		if bulk {
			p.load.writes, p.load.ended = p.load.writes-1, true
		}
		wake := p.endWriteLocked()
		p.mu.Unlock()
		if wake {
			p.cfg.Wake()
		}
	}
}

// showLocked makes the summary as it now stands the one that others read.
func (p *Publisher) showLocked() {
	c, v := p.outline.cover(p.wall), p.words
	c.gaps, c.hidden = c.gaps|v.gaps, p.hiddenLocked()
	c.stack, c.listsAll, c.hasPeriods, c.newest, c.open = v.listed, v.whole, true, v.newest, v.open
	p.live.Store(c)
}

// gradeLocked moves the entries of the writes since the last gossiped version into a tier, for the next to name.
func (p *Publisher) gradeLocked(now clock.Instant) {
	p.wall, p.clock = record.Time(now.Wall), record.Time(now.Wall)
	if v := p.words; v.pending.weight().records > 0 {
		next := v.stack
		o, err := p.optionsLocked(p.seq)
		if o.Sifted, o.AtOnce = next.base() != nil, true; err == nil {
			next, err = next.push(v.pending.take(), o)
		}
		if err != nil { // the fold that follows mends the damage, or meets the error too and reports it
			v.giveUp()
		} else {
			v.restack(next)
			p.serveLocked(now.Mono)
		}
	}
	p.showLocked()
}

// SetStanding changes what the manifest says of pledges. Once it returns, no
// version with the old standing gets another beat.
func (p *Publisher) SetStanding(s pledge.Standing) {
	p.change(func() urgency {
		old := p.standing
		p.standing = s
		switch {
		case (old.Own == nil) != (s.Own == nil):
			return urgent
		case s.Own != nil && s.Own.Number != old.Own.Number:
			return pledged
		case s.ListsMoreThan(old): // the silent member's lease is running out
			return urgent
		case !slices.Equal(old.Held, s.Held) || !old.Absences.Equal(s.Absences) || old.Site != s.Site || old.Region != s.Region:
			return tidied
		}
		return current
	})
}

// SetRoster records the node's newest roster. Once it returns, no version with
// an older one gets another beat.
func (p *Publisher) SetRoster(r *roster.Roster) {
	p.change(func() urgency {
		if r.Version() <= p.roster {
			return current
		}
		p.roster, p.members = r.Version(), len(r.Members)
		return urgent
	})
}

// StandIn is SetRoster for a mirror. It takes the number of members, and the version of the last roster that the node is
// known to have run with.
func (p *Publisher) StandIn(members int, ranWith uint64) {
	p.change(func() urgency {
		if p.members = members; ranWith == p.nodeRoster {
			return current
		}
		p.nodeRoster = ranWith
		return urgent
	})
}

// change runs apply under the lock, and asks for a version as soon as it says.
func (p *Publisher) change(apply func() urgency) {
	p.mu.Lock()
	wake := p.noteLocked(apply())
	p.mu.Unlock()
	if wake {
		p.cfg.Wake()
	}
}

// JudgeSelf judges by the live summary, which covers every write at once.
func (p *Publisher) JudgeSelf(pruner *Pruner) Judgement { return pruner.judge(p.live.Load(), p) }

// Version returns the newest version signed, or 0.
func (p *Publisher) Version() Version { return Version(p.version.Load()) }

// Covering returns the first version that covers every write so far. It may be
// the next to be signed, and never decreases.
func (p *Publisher) Covering() Version {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.due >= widened {
		return p.Version() + 1
	}
	return p.Version()
}
