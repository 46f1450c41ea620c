package manifest

import (
	"cmp"
	"fmt"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/tier"
)

// whenAnnounced is a draft's readyAt until a version has named its tiers.
const whenAnnounced = forever

// draft is a rebuilt outline or stack on its way to replacing the live one. No write
// is lost on the way: it was either in what the draft was built from, or is in the backlog.
type draft struct {
	outline *outline // nil in a draft of the keys
	hidden  hiddenOutlines
	stack   stack
	kept    int // how many of its tiers the live stack has too

	readyAt time.Duration
	took    time.Duration // to prepare, as the next call of Maintain finds
	built   built
	narrow  bool // its stack is rid of the records that were purged by then, or of enough of them
	merged  bool // its stack has every record of the live one, since it was made of their runs alone
}

// announces reports whether keepers are to fetch the draft's tiers before they are used.
func (d *draft) announces() bool { return d != nil && len(d.stack.filed()) > d.kept }

// FetchTime returns how long keepers get for a tier of the next stack, once they have heard of it.
func FetchTime(t *tier.Listed) time.Duration {
	const least, layerRate = 2 * time.Second, 64 << 10
	return min(least+time.Duration(t.LayerSize)*time.Second/layerRate, longestFetchTime)
}

const longestFetchTime = 2 * time.Minute

func (d *draft) fetchTime() (wait time.Duration) {
	for _, t := range d.stack[d.kept:] {
		wait += FetchTime(&t.Listed)
	}
	return min(wait, longestFetchTime)
}

// restEnds returns when the draft's work, and the keepers' fetching of it, may be repeated for more records that were hidden.
func (d *draft) restEnds() time.Duration {
	return d.built.at + minPace + restFactor*(d.took+d.fetchTime())
}

// backlog is the writes that may be missing from a draft: those that were unfinished as it was begun, and those that began later.
type backlog struct {
	outlines []*summary.Summary                   // for a draft of the outline
	hidden   [property.Audiences]*summary.Summary // likewise
	keyed    bool                                 // it is for a draft of the keys
	entries  pile
	lost     bool // some entries were given up
}

// maxBacklog is the most entries that a backlog holds.
var maxBacklog = weight{1 << 19, 96 << 20}

func (b *backlog) add(s *summary.Summary, records []*record.Record, keyed bool) {
	const mostOutlines = 64
	switch {
	case b == nil || b.lost:
	case !b.keyed:
		if b.outlines = append(b.outlines, s); len(b.outlines) > mostOutlines {
			b.outlines = []*summary.Summary{summary.Union(b.outlines...)}
		}
	case !keyed || b.entries.weight().exceeds(maxBacklog):
		b.entries, b.lost = pile{}, true
	default:
		for _, r := range records {
			b.entries.open().Add(r)
		}
	}
}

// prepare builds a draft and installs it.
func (p *Publisher) prepare(next job, now clock.Instant, before storeSize) error {
	b := &backlog{keyed: next != buildOutline}
	f := &fold{Publisher: p, narrows: next == narrowKeys, before: before.position}
	p.mu.Lock()
	p.backlog = b
	var unfinished []write
	for e := p.writing.Front(); e != nil; e = e.Next() {
		w, _ := e.Value.(write)
		unfinished = append(unfinished, w)
		b.addHidden(w.hidden)
	}
	if b.keyed {
		f.live, f.lost, f.pending, f.purges = p.words.stack, p.words.lost, p.words.pending.all(), p.keysBuilt.store.purges
		f.embargoes, f.hidings = p.until, p.keysBuilt.store.hidings
		f.inUse, f.shared = f.live, p.sharedLocked()
	}
	if next == copyTiers { // the runs at hand lack what the old base passes, so the store gives all that lies on the copy
		f.live, f.shared, f.lost = p.copy.stack, len(p.copy.stack), true
	}
	p.mu.Unlock()
	snap := p.cfg.Snapshot()
	defer snap.Release()
	for _, w := range unfinished {
		for s, records := range w.batches {
			p.mu.Lock()
			b.add(s, records, w.keyed)
			p.mu.Unlock()
		}
	}

	d := &draft{built: built{now.Mono, measure(snap)}}
	var err error
	if b.keyed {
		err = f.run(d, snap)
		d.kept = min(d.kept, f.inUse.common(f.live.names()))
	} else {
		d.outline, d.hidden, err = p.buildOutlines(snap)
	}
	if err != nil {
		return fmt.Errorf("rebuild the manifest: %w", err)
	}
	p.change(func() urgency {
		p.draft = d
		p.serveLocked(now.Mono)
		if !d.announces() || !p.running || p.words.lost {
			return current
		}
		d.readyAt = whenAnnounced
		return tidied
	})
	return nil
}

func (p *Publisher) buildOutline(from []summary.Source) (*outline, error) {
	s, err := summary.UnionOfOutlines(from)
	if err != nil {
		return nil, err
	}
	if s.Gaps&summary.AnyPlace != 0 {
		return nil, summary.ErrNotYet // the store has yet to give an old segment its outline
	}
	return newOutline(p.cfg.Self, &s.Outline, cells.MaxBase), nil
}

// adopt brings the draft up to date and makes it the live outline or stack.
func (p *Publisher) adopt(now time.Duration) (err error) {
	var due urgency
	d := p.draft // only Maintain changes it
	p.mu.Lock()
	filed := len(p.words.stack.filed()) + len(d.stack.filed())
	if d.outline != nil {
		due = p.adoptOutlineLocked(d)
	} else if due, err = p.adoptKeysLocked(d, now); err != nil {
		p.mu.Unlock()
		return fmt.Errorf("rebuild the manifest: %w", err)
	}
	before := p.live.Load()
	p.draft, p.backlog = nil, nil
	p.serveLocked(now)
	p.showLocked()
	// The archive's own records can cause a rebuild, which other members must not be able to tell.
	if d.outline == nil && !d.merged || !before.sameOutlines(p.live.Load()) {
		p.reaching.narrowed(p.seq)
	}
	// A write that the new summary passes by chance may be missing from the signed
	// version, so that version must get no more beats, even though it is the wider.
	wake, purged := p.noteLocked(due), p.keysBuilt.store.purged
	p.mu.Unlock()
	if wake {
		p.cfg.Wake()
	}
	if d.outline != nil || filed == 0 {
		return nil // no file has come or gone
	}
	return p.checkpoint(d.stack.filed(), purged)
}

// adoptOutlineLocked returns how soon a version is due. It lets go of the lock meanwhile.
func (p *Publisher) adoptOutlineLocked(d *draft) urgency {
	for len(p.backlog.outlines) > 0 {
		writes := p.backlog.outlines
		p.backlog.outlines = nil
		p.mu.Unlock()
		for _, s := range writes {
			d.outline.widen(&s.Outline)
		}
		p.mu.Lock()
	}
	d.hidden.widen(p.cfg.Self, &p.backlog.hidden)
	if p.outlines = d.hidden; d.built.store.hidings != p.outlineBuilt.store.hidings {
		p.outlineAt = d.restEnds()
	}
	wide := p.outline.gaps&summary.AnyPlace != 0
	if p.outline, p.outlineBuilt = d.outline, d.built; wide {
		return urgent
	}
	return tidied
}

// adoptKeysLocked is likewise. The writes that came during the fold become one tier, and any that come while that is built another.
func (p *Publisher) adoptKeysLocked(d *draft, now time.Duration) (urgency, error) {
	b, next := p.backlog, d.stack
	for round := 0; b.entries.weight().records > 0; round++ {
		slow, runs := round < 3 && b.entries.weight().records > widenRun, b.entries.take()
		o, err := p.optionsLocked(next.through())
		if err != nil {
			return current, err
		}
		if o.AtOnce = !slow; slow {
			p.mu.Unlock()
		}
		if next, err = next.push(runs, o); slow {
			p.mu.Lock()
		}
		if err != nil {
			return current, err
		}
	}
	due := tidied
	if p.running && len(next) > d.kept {
		p.keptAt, p.keptIn = cmp.Or(d.readyAt, whenAnnounced), d.fetchTime()
	}
	if p.words.lost && !b.lost || d.announces() && p.keptAt == whenAnnounced {
		due = urgent
	}
	if p.words.replace(next); b.lost {
		p.words.giveUp()
		p.restUntil = now + min(restFactor*d.took, maxRest)
	}
	if d.narrow {
		if d.built.store.hidings != p.keysBuilt.store.hidings {
			p.keysAt = d.restEnds()
		}
		p.keysBuilt = d.built
	}
	return due, nil
}
