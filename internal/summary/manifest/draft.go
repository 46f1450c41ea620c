package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

// whenAnnounced is a draft's readyAt until a version has named its tier.
const whenAnnounced = forever

// errUnsummarised puts a job off until the store has given an old segment its summary.
var errUnsummarised = errors.New("a segment has no summary yet")

// draft is a rebuilt outline or vocabulary on its way to replacing the live one. No write
// is lost on the way: it was either in the snapshot that the draft was built from, or is in the backlog.
type draft struct {
	outline *outline // one of these two is nil
	words   *vocabulary
	tier    *ownTier // what is new to the keepers, if anything

	readyAt time.Duration
	took    time.Duration // to prepare, as the next call of Maintain finds
	built   built
	whole   bool // it owes nothing to the live summary
}

// backlog is the writes that may be missing from a draft's snapshot: those that were
// unfinished just before it was taken, and those that began later.
type backlog struct {
	keyed   bool // the draft needs their keys
	writes  []*summary.Summary
	records int
	size    int // of all writes so far, as summary.Summary.Size counts it
}

// maxBacklog is the most records whose keys a backlog holds. So many would overflow the newest keys anyway.
const maxBacklog = 1 << 15

// maxBacklogSize is 64 MiB. Past it, a backlog keeps only the union of the outlines of further writes.
const maxBacklogSize = 1 << 22

// prepare builds a draft and installs it.
func (p *Publisher) prepare(next job, now clock.Instant) error {
	b := &backlog{keyed: next != buildOutline}
	p.mu.Lock()
	p.backlog = b
	var unfinished [][]*record.Record
	for e := p.writing.Front(); e != nil; e = e.Next() {
		w, _ := e.Value.(write)
		if unfinished = append(unfinished, w.records); w.outline != nil {
			b.add(w.outline, 0)
		}
	}
	below, expected := p.words.folded.stack, p.words.expected()
	p.mu.Unlock()
	snap := p.cfg.Snapshot()
	defer snap.Release()
	for _, records := range unfinished {
		for run := range summary.Batches(records, widenRun) {
			p.mu.Lock()
			keyed := b.wantsKeys()
			p.mu.Unlock()
			s := summarise(run, keyed)
			p.mu.Lock()
			b.add(s, len(run))
			p.mu.Unlock()
		}
	}

	d, sources := &draft{built: built{now.Mono, measure(snap)}}, sources(snap.Summaries())
	var err error
	switch next {
	case buildOutline:
		d.outline, err = p.buildOutline(sources)
	case rebuildKeys:
		err = p.fold(d, sources, nil, record.Time(now.Wall))
	default:
		err = p.fold(d, sources, below.survivors(expected, maxFolded), record.Time(now.Wall))
	}
	if err != nil {
		return fmt.Errorf("rebuild the manifest: %w", err)
	}
	p.change(func() urgency {
		p.draft = d
		p.serveLocked()
		if d.tier == nil || !p.running || p.words.lost() {
			return current
		}
		if d.readyAt = whenAnnounced; p.outrunsFoldLocked(now.Mono) {
			return urgent
		}
		return tidied
	})
	return nil
}

func summarise(records []*record.Record, keyed bool) *summary.Summary {
	if keyed {
		return summary.Of(records)
	}
	return summary.OutlineOf(records)
}

func (b *backlog) wantsKeys() bool {
	return b != nil && b.keyed && b.records < maxBacklog && b.size < maxBacklogSize
}

func (b *backlog) add(s *summary.Summary, records int) {
	if last := len(b.writes) - 1; b.size >= maxBacklogSize && last >= 0 {
		s, b.writes = summary.Union(b.writes[last].Keyless(), s.Keyless()), b.writes[:last]
	}
	b.writes, b.records, b.size = append(b.writes, s), b.records+records, b.size+s.Size()
}

func (p *Publisher) buildOutline(from sources) (*outline, error) {
	s, err := from.union(summary.UnionOfOutlines)
	if err != nil {
		return nil, err
	}
	return newOutline(p.cfg.Self, &s.Outline), nil
}

// adopt brings the draft up to date and makes it the live summary.
func (p *Publisher) adopt(now time.Duration) error {
	d := p.draft // only Maintain changes it
	for {
		p.mu.Lock()
		writes := p.backlog.writes
		if len(writes) == 0 {
			break
		}
		p.backlog.writes = nil
		p.mu.Unlock()
		for _, s := range writes {
			if d.outline != nil {
				d.outline.widen(&s.Outline)
			} else {
				d.words.widen(s)
			}
		}
	}
	// A write that the new summary passes by chance may be missing from the signed
	// version, so that version must get no more beats, even though it is the wider.
	due, before := tidied, p.words.folded.stack
	if d.outline != nil && p.outline.gaps&summary.AnyPlace != 0 || d.words != nil && p.words.lost() {
		due = urgent
	}
	if d.tier != nil && p.running {
		if p.keptAt = cmp.Or(d.readyAt, whenAnnounced); p.keptAt == whenAnnounced {
			due = urgent
		}
	}
	if d.outline != nil {
		p.outline, p.outlineBuilt = d.outline, d.built
	} else {
		p.retireLocked(now, slices.Concat(before, p.words.fresh), d.words.folded.stack)
		p.rewrittenByFold, p.unnamed = d.built.store.rewritten, 0
		if p.words, p.foldedAt, p.newestSince = d.words, now, d.built.at; d.whole {
			p.keysBuilt = d.built
		}
		if d.words.lost() {
			p.restUntil = now + min(restFactor*d.took, maxRest)
		}
	}
	p.draft, p.backlog = nil, nil
	p.serveLocked()
	p.showLocked()
	wake, purged := p.noteLocked(due), p.keysBuilt.store.purged
	p.mu.Unlock()
	if wake {
		p.cfg.Wake()
	}
	if d.words == nil || d.tier == nil && len(before) == 0 {
		return nil // no file has come or gone
	}
	return p.checkpoint(d.words.folded.stack, purged)
}
