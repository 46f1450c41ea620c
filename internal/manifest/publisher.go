package manifest

import (
	"crypto/ed25519"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidewater/internal/geo"
	"tidewater/internal/manifest/cells"
	"tidewater/internal/pledge"
	"tidewater/internal/record"
	"tidewater/internal/roster"
	"tidewater/internal/vfs"
	"tidewater/internal/wire"
)

// Snapshot is what a publisher reads of its store. Each scan yields at least what
// the live records written after the given sequence number hold, repeats allowed.
type Snapshot interface {
	Seq() uint64
	Records() int64
	// Removed counts deletes and replacements. It only decides when to narrow.
	Removed() uint64
	Terms(since uint64, yield func(term []byte)) error
	IDs(since uint64, yield func(id []byte)) error
	Footprints(since uint64, yield func(geo.Shape, record.Span)) error
	// Dated yields all terms, and all ids unless id is nil, each with a sequence number.
	// While its record lives, every scan since a lower number yields it too.
	Dated(term, id func(text []byte, seq uint64)) error
	Release()
}

// Config is what a Publisher needs.
type Config struct {
	FS       vfs.FS // a folder of its own
	Key      ed25519.PrivateKey
	Self     wire.NodeID
	Alliance roster.Digest
	// Release names the program, for operators to see.
	Release string
	// Snapshot must be cheap. From OpenPublisher on, every record that enters the
	// store must pass through Widen first.
	Snapshot func() Snapshot
	// Entropy seeds the chains of beats. Whoever can guess it can forge them.
	Entropy io.Reader
	// Wake asks for a Tick, and WakeMaintain for a Maintain. Neither may block.
	Wake, WakeMaintain func()
}

// Publisher keeps its node's summary wider than its store, and signs and vouches
// for versions of it. It is safe for concurrent use, but for two Maintains at once.
type Publisher struct {
	cfg Config

	// These are written under mu and read without it.
	live    atomic.Pointer[summary]
	served  atomic.Pointer[[]*Layer]
	version atomic.Uint64

	// mu is never held across a scan or the disk.
	mu       sync.Mutex
	words    *vocabulary
	cells    *cells.Table // nil until built
	draft    *draft
	writers  *int // counts the unfinished writes that began since the last draft did
	standing pledge.Standing
	roster   uint64
	members  int
	spread   time.Duration
	crowded  bool

	signer
	upkeep
}

// buildAtOpen is the most records that OpenPublisher summarises before it
// returns. A larger archive says that it may match anything until Maintain has.
const buildAtOpen = 2_000_000

// OpenPublisher prepares the summary of a store. It signs nothing until Start.
func OpenPublisher(cfg Config) (*Publisher, error) {
	p := &Publisher{cfg: cfg, words: &vocabulary{owner: cfg.Self, reach: reach{gaps: allGaps &^ gapCells}}, writers: new(int)}
	p.showLocked()
	snap := cfg.Snapshot()
	small := snap.Records() <= buildAtOpen
	snap.Release()
	if !small {
		cfg.WakeMaintain()
		return p, nil
	}
	return p, p.buildNow()
}

// widenRun is how many records Widen takes at a time, so that a bulk load does not hold up beats.
const widenRun = 128

// Widen makes the summary cover records, and must come before they are applied.
// If the signed version does not cover them, it gets no more beats. The caller
// calls done once the store has applied them or failed to.
func (p *Publisher) Widen(records []*record.Record) (done func()) {
	bulk := len(records) >= bulkRecords
	p.mu.Lock()
	writers := p.writers
	*writers++
	if bulk {
		p.bulkWrites++
	}
	p.mu.Unlock()

	wake := bulk
	for run := range slices.Chunk(records, widenRun) {
		p.mu.Lock()
		changed := false
		for _, r := range run {
			changed = widen(p.words, p.cells, r) || changed
			if p.draft != nil {
				widen(p.draft.words, p.draft.cells, r)
			}
		}
		if changed {
			p.showLocked()
			wake = p.noteLocked(widened) || wake
		}
		p.mu.Unlock()
	}
	if wake {
		p.cfg.Wake()
	}
	return func() {
		p.mu.Lock()
		*writers--
		if bulk {
			p.bulkWrites, p.bulkEnded = p.bulkWrites-1, true
		}
		drained := *writers == 0 && writers != p.writers
		p.mu.Unlock()
		if drained {
			p.cfg.WakeMaintain()
		}
	}
}

// widen adds r to whichever of words and table is not nil.
func widen(words *vocabulary, table *cells.Table, r *record.Record) bool {
	changed := words != nil && words.widen(r)
	return table != nil && table.Widen(r.Shape, r.Span) || changed
}

// showLocked makes the summary as it now stands the one that others read.
func (p *Publisher) showLocked() {
	v := p.words
	s := &summary{owner: p.cfg.Self, reach: v.reach, tags: v.tags, newest: v.newest}
	s.use(v.tiers.names())
	if p.cells == nil {
		s.gaps |= gapCells
	} else {
		s.cells = *p.cells
	}
	p.live.Store(s)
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
		case !slices.Equal(old.Held, s.Held):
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

// SetCrowded tells the publisher whether members have many versions to take in already.
func (p *Publisher) SetCrowded(crowded bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.crowded = crowded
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
func (p *Publisher) JudgeSelf(probe *Probe) Judgement { return probe.judge(p.live.Load(), p) }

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

// Layer returns one of the node's own layers, or nil.
func (p *Publisher) Layer(owner wire.NodeID, root Digest) *Layer {
	if served := p.served.Load(); served != nil && owner == p.cfg.Self {
		for _, l := range *served {
			if l.Ref().Root == root {
				return l
			}
		}
	}
	return nil
}
