package manifest

import (
	"container/list"
	"crypto/ed25519"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/about"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/vfs"
	"tidewater/internal/summary"
	"tidewater/internal/transport/wire"
)

// Snapshot is what a publisher reads of its store.
type Snapshot interface {
	Seq() uint64
	Records() int64
	// Purged counts the deleted and replaced records that Summaries no longer covers. It only decides when to narrow.
	Purged() uint64
	// Rewritten counts the records that merges have written since the store was opened. It only decides when to fold.
	Rewritten() uint64
	// Purges counts the times that the store has been rid of all that was deleted. The outline and the keys must then follow.
	Purges() int
	// Summaries returns sources that together cover every live record.
	Summaries() []summary.Source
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
	// Entropy seeds the chains of beats. Whoever can guess it can forge them.
	Entropy io.Reader
	// Wake asks for a Tick, and WakeMaintain for a Maintain. Neither may block.
	Wake, WakeMaintain func()
	// MayVouch, if not nil, reports whether the node still knows that no other process takes its writes. While it
	// does not, there is no new version or beat.
	MayVouch func(clock.Instant) bool
	// FirstEra, if not nil, gives Head.FirstEra.
	FirstEra func() Era
}

// Publisher keeps its node's summary wider than its store, and signs and vouches
// for versions of it. It is safe for concurrent use, but for two Maintains at once.
type Publisher struct {
	cfg Config

	// These are written under mu and read without it.
	live    atomic.Pointer[cover]
	served  atomic.Pointer[stack]
	version atomic.Uint64

	// mu is never held across the disk.
	mu        sync.Mutex
	outline   *outline
	words     *vocabulary
	writing   list.List // each write that is unfinished
	draft     *draft
	backlog   *backlog    // set from just before a draft's snapshot until its adoption
	wall      record.Time // when the last version was gossiped
	standing  pledge.Standing
	roster    uint64
	members   int
	spread    time.Duration
	congested bool

	signer
	upkeep
}

// foldAtOpen is the most records whose keys OpenPublisher folds before it returns, if the
// checkpoint lacks them. A larger archive says that it may match any word until Maintain has.
const foldAtOpen = 2_000_000

// OpenPublisher prepares the summary of a store, from its segments' summaries and the checkpoint. What
// it cannot read leaves the summary wide, for Maintain to report. It signs nothing until Start.
func OpenPublisher(cfg Config, now clock.Instant) *Publisher {
	p := &Publisher{cfg: cfg, wall: record.Time(now.Wall)}
	snap := cfg.Snapshot()
	defer snap.Release()
	from, store := sources(snap.Summaries()), measure(snap)
	folded, purged := p.restore()
	if more, found, _ := from.recognise(cfg.Self, folded); found {
		folded, _ = more, p.checkpoint(more, purged) // a failure costs only the next start this work again
	}
	p.words, p.unnamed = newVocabulary(cfg.Self, folded), from.unnamed(folded)
	p.outlineBuilt, p.keysBuilt = built{now.Mono, store}, built{now.Mono, store}
	if len(folded) > 0 {
		p.keysBuilt.store.purged = min(purged, store.purged)
	}
	var err error
	if p.outline, err = p.buildOutline(from); err != nil {
		p.outline = &outline{owner: cfg.Self, gaps: outlineGaps}
	}
	if s, _, err := from.beyond(folded); err == nil {
		p.words.widen(s)
	} else {
		p.words.giveUp()
	}
	p.serveLocked()
	p.showLocked()
	for more := store.records <= foldAtOpen; more && p.words.lost(); {
		if more, err = p.Maintain(now); err != nil {
			p.retryAt = 0
		}
	}
	cfg.WakeMaintain()
	return p
}

// widenRun is how many records Widen takes at a time, so that a bulk load does not hold up beats.
const widenRun = 256

// Widen makes the summary cover records, and must come before they are applied.
// If the signed version does not cover them, it gets no more beats. The caller
// calls done once the store has applied them or failed to.
func (p *Publisher) Widen(records []*record.Record) (done func()) {
	bulk := len(records) >= bulkRecords
	p.mu.Lock()
	done = p.trackLocked(write{records: records}, bulk)
	wake := bulk
	for run := range summary.Batches(records, widenRun) {
		// A backlog that begins later finds this write among the unfinished ones.
		b := p.backlog
		keyed := !p.words.lost() || b.wantsKeys()
		p.mu.Unlock()
		s := summarise(run, keyed)
		p.mu.Lock()
		if b != nil {
			b.add(s, len(run))
		}
		if changed := p.outline.widen(&s.Outline); p.words.widen(s) || changed {
			p.showLocked()
			wake = p.noteLocked(widened) || wake
		}
	}
	crowded := p.words.newest.Len() >= foldAt*5/4
	p.mu.Unlock()
	if wake {
		p.cfg.Wake()
	}
	if crowded { // the next Tick may be too late
		p.cfg.WakeMaintain()
	}
	return done
}

// WidenBy is Widen for records that are not at hand, such as those of a whole segment. It needs only their outline.
// The archive then matches any word, until a fold has read them from the store.
func (p *Publisher) WidenBy(s *summary.Summary) (done func()) {
	s = s.Keyless()
	p.change(func() urgency {
		done = p.trackLocked(write{outline: s}, true)
		if p.backlog != nil {
			p.backlog.add(s, 0)
		}
		p.outline.widen(&s.Outline)
		p.words.giveUp()
		p.showLocked()
		return widened
	})
	return done
}

// write is what one call of Widen or WidenBy was given.
type write struct {
	records []*record.Record
	outline *summary.Summary
}

// trackLocked counts a write as unfinished until done is called.
func (p *Publisher) trackLocked(w write, bulk bool) (done func()) {
	unfinished := p.writing.PushBack(w)
	p.beginWriteLocked()
	if p.load.records += len(w.records); bulk {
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
	o, v := p.outline, p.words
	p.live.Store(&cover{
		owner: p.cfg.Self, gaps: o.gaps | v.gaps, lull: lullAfter(o.steps, p.wall), cells: o.cells, steps: encodeSteps(o.steps), tags: o.tags,
		folded: v.names, newest: v.newest, fresh: v.freshNames, open: v.open, unkeyed: v.unkeyed, properties: o.properties,
	})
}

// gradeLocked moves the keys of the writes since the last gossiped version into a fresh tier, for the next to name.
func (p *Publisher) gradeLocked(now clock.Instant) {
	if before := p.words.fresh; p.words.grade(record.Time(now.Wall)) {
		p.retireLocked(now.Mono, before, p.words.fresh)
		p.serveLocked()
	}
	p.wall = record.Time(now.Wall)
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
		case !slices.Equal(old.Held, s.Held) || old.Site != s.Site:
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

// SetSpread tells the publisher how long news takes to reach every member.
func (p *Publisher) SetSpread(d time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.spread = d
}

// SetCongested tells the publisher whether members have many versions to take in already.
func (p *Publisher) SetCongested(congested bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.congested = congested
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
