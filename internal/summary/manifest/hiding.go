package manifest

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/tier"
)

// hiding is the part of a Publisher's state that concerns hidden records. mu guards it.
//
// The end of an embargo is not widened for in advance, as a write is. Every version names the first embargo that it does not
// cover, and rules nothing out from LapseTime after that. Once the store's clock has passed it, Maintain reads the records.
type hiding struct {
	outlines hiddenOutlines
	// until has the first embargoes whose records the summary may lack. untilSince has those of the writes that the last
	// coverLapsed may have missed.
	until, untilSince property.Embargoes
	// The times before which coverLapsed is not run again, and the outline and the keys are not rebuilt to drop records that were hidden.
	coverAt, outlineAt, keysAt time.Duration
}

// hiddenOutlines has the outline of each audience but Public, or nil if that has no records.
type hiddenOutlines [property.Audiences]*outline

func (h *hiddenOutlines) widen(owner wire.NodeID, more *[property.Audiences]*summary.Summary) {
	for a := property.Members; a < property.Audiences; a++ {
		switch {
		case more[a].Empty():
		case h[a] == nil:
			h[a] = newOutline(owner, &more[a].Outline, hiddenCells)
		default:
			h[a].widen(&more[a].Outline)
		}
	}
}

func (h *hiddenOutlines) full() bool {
	return slices.ContainsFunc(h[:], func(o *outline) bool { return o != nil && o.cells.Full() })
}

// measuringTime is how long a start, or a rebuild, waits for the disk to give the lengths of deleted and hidden records.
const measuringTime = 2 * time.Second

// buildOutlines returns those of a snapshot's public records and of its others.
func (p *Publisher) buildOutlines(snap Snapshot) (public *outline, others hiddenOutlines, err error) {
	var of [property.Audiences]*summary.Summary
	for a := property.Members; a < property.Audiences; a++ {
		if of[a], err = snap.HiddenOutline(a); err != nil {
			return nil, others, err
		}
	}
	others.widen(p.cfg.Self, &of)
	if public, err = p.buildOutline(snap.Summaries()); err == nil && snap.CensusOutdated() {
		public.addProperties(&summary.Outline{Properties: property.Census{More: true}})
	}
	if err == nil {
		public.meanSteps = stepsOf(snap.MeanWords(tier.After(measuringTime)))
	}
	return public, others, err
}

// hiddenLocked returns nil if the archive has no hidden records.
func (p *Publisher) hiddenLocked() *hidden {
	if p.outlines == (hiddenOutlines{}) && p.until.First() == 0 {
		return nil
	}
	h := &hidden{until: p.until}
	for a, o := range p.outlines {
		if o != nil {
			h.of[a] = o.cover(p.wall)
			h.of[a].gaps |= keyGaps
		}
	}
	return h
}

// writeOf sorts records by their audience now, or at a time if that is later.
func (p *Publisher) writeOf(records []*record.Record, clock record.Time) write {
	if !slices.ContainsFunc(records, func(r *record.Record) bool { return r.HasAccess }) {
		return write{records: records}
	}
	if p.cfg.Clock != nil {
		clock = max(clock, record.Time(p.cfg.Clock().Wall))
	}
	var of [property.Audiences][]*record.Record
	others := new(summary.Outlines)
	for _, r := range records {
		access := property.AccessOf(r)
		of[access.At(clock)] = append(of[access.At(clock)], r)
		others.Embargoes.Add(access, clock)
	}
	for a := property.Members; a < property.Audiences; a++ {
		for batch := range summary.Batches(of[a], len(records)) {
			others.Of[a] = unionOf(others.Of[a], summary.OutlineOf(batch))
		}
	}
	return write{records: of[property.Public], hidden: others}
}

// unionOf is summary.Union for two, of which either may be nil.
func unionOf(a, b *summary.Summary) *summary.Summary {
	if a == nil || b == nil {
		return cmp.Or(a, b)
	}
	return summary.Union(a, b)
}

// widenHiddenLocked covers the hidden records of a write, and reports whether that calls for a Tick.
func (p *Publisher) widenHiddenLocked(more *summary.Outlines) (wake bool) {
	p.outlines.widen(p.cfg.Self, &more.Of)
	p.backlog.addHidden(more)
	p.untilSince = p.untilSince.With(more.Embargoes)
	wake = p.setUntilLocked(p.until.With(more.Embargoes))
	p.showLocked()
	return !more.Of[property.Members].Empty() && p.noteLocked(widened) || wake
}

func (b *backlog) addHidden(more *summary.Outlines) {
	for a := property.Members; b != nil && !b.keyed && more != nil && a < property.Audiences; a++ {
		b.hidden[a] = unionOf(b.hidden[a], more.Of[a])
	}
}

// setUntilLocked reports whether it calls for a Tick.
func (p *Publisher) setUntilLocked(until property.Embargoes) (wake bool) {
	if until == p.until {
		return false
	}
	p.until = until
	if p.showLocked(); p.cfg.WakeLapse != nil {
		p.cfg.WakeLapse()
	}
	return p.noteLocked(widened)
}

// Until returns the first embargo whose record the summary may lack, or zero. The store's clock must be moved past it once it has ended.
func (p *Publisher) Until() record.Time {
	if h := p.live.Load().hidden; h != nil {
		return h.until.First()
	}
	return 0
}

// coverLapsed widens the summary by the records whose embargoes have lapsed, as if they had been written just now.
func (p *Publisher) coverLapsed(now time.Duration) error {
	const atOnce = 4096
	p.mu.Lock()
	from := p.until.First()
	p.untilSince, p.coverAt = property.Embargoes{}, now+minGap
	for e := p.writing.Front(); e != nil; e = e.Next() {
		if w, _ := e.Value.(write); w.hidden != nil {
			p.untilSince = p.untilSince.With(w.hidden.Embargoes)
		}
	}
	p.mu.Unlock()

	snap := p.cfg.Snapshot()
	defer snap.Release()
	var batch []*record.Record
	var bytes int
	widen := func() {
		p.widen(p.writeOf(batch, snap.Clock()))()
		batch, bytes = nil, 0
	}
	for _, source := range snap.Lapsed(from, property.Members) {
		if source.Parse == nil { // they were handed to shelves first, so a fold must read their words
			outline, err := source.LoadOutline()
			if err != nil {
				return fmt.Errorf("read the outline of the shelved records: %w", err)
			}
			p.WidenBy(outline)()
			continue
		}
		err := source.Parse(func(r *record.Record, _ uint64) {
			if batch, bytes = append(batch, r), bytes+len(r.JSON); len(batch) == atOnce || bytes > record.MaxSize {
				widen()
			}
		})
		if err != nil {
			return fmt.Errorf("read the records whose embargo has ended: %w", err)
		}
	}
	widen()

	p.mu.Lock()
	p.reaching.narrowed(snap.Seq())
	p.setUntilLocked(snap.Embargoes().With(p.untilSince))
	p.mu.Unlock()
	p.cfg.Wake()
	return nil
}

// lapsed returns sources of the public records that a stack of tiers in files may lack, though they were written before its top.
func (s stack) lapsed(snap Snapshot) []summary.Source {
	if len(s) == 0 || s[len(s)-1].until == 0 {
		return nil
	}
	return snap.Lapsed(s[len(s)-1].until, property.Public)
}

// Hidden is what a publisher reads of its store's hidden records. Package store describes the methods.
type Hidden interface {
	Clock() record.Time
	Embargoes() property.Embargoes
	Hidings() uint64
	HiddenRecords() (members, own int64)
	HiddenOutline(property.Audience) (*summary.Summary, error)
	Lapsed(from record.Time, reader property.Audience) []summary.Source
}

// JudgeOwn judges only the records that are the archive's own, by the live summary.
func (p *Publisher) JudgeOwn(pruner *Pruner) Judgement {
	switch live := p.live.Load(); {
	case live.gaps&summary.AnyPlace != 0: // the outlines could not be read
		return Judgement{}
	case live.hidden.coverOf(property.Own) != nil:
		return pruner.judgeOne(live.hidden.of[property.Own], p)
	}
	return Judgement{Cause: Empty}
}

// OwnExtent returns that of the records that are the archive's own, or nil if there are none.
func (p *Publisher) OwnExtent() *Extent {
	snap := p.cfg.Snapshot()
	defer snap.Release()
	_, own := snap.HiddenRecords()
	return p.live.Load().hidden.coverOf(property.Own).extent(own)
}
