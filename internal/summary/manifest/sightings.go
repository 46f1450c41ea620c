package manifest

import (
	"sync"

	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// sighting is what is known of one tier's records that have a word, and are in the search's area and time.
type sighting struct {
	key, tier uint8
	latest    int64    // none ends after this second
	spans     spanList // one of these covers each, unless there are none
}

// maxSpans is the most spans of a sighting. An owner may sign any number.
const maxSpans = 2 * entry.MaxSpans

// weigher adds findings to judgements. It keeps its memory from one to the next.
type weigher struct {
	prover  tier.Prover
	checker tier.Checker
	want    tier.Want

	sightings []sighting // of the judgement at hand
	spans     []entry.Span
	// Judgements keep their sightings in these, which are handed out and never reused.
	keptSightings []sighting
	keptSpans     []entry.Span
}

var weighers = sync.Pool{New: func() any { return new(weigher) }}

func newWeigher() *weigher {
	w, _ := weighers.Get().(*weigher)
	return w
}

// begin turns to a judgement, for calls of learn and then one of conclude.
func (w *weigher) begin(j *Judgement) {
	w.sightings, w.spans = append(w.sightings[:0], j.sightings...), w.spans[:0]
}

// learn takes what each tier shows of a key, for which want was asked.
func (w *weigher) learn(p *Pruner, c *cover, j *Judgement, key int, findings []tier.Finding) {
	bit, from, before := KeySet(1)<<key, entry.Ceiling(p.span.Start), len(w.sightings)
	if j.Open &^= bit; j.sighted&bit != 0 {
		return
	}
	has := p.IsEmptyWord(key)
	for i := range findings {
		f, s := &findings[i], sighting{key: uint8(key), tier: uint8(i), latest: entry.Whenever}
		if has = has || f.Found; w.want.Area != nil {
			s.latest = f.Latest
		}
		if !f.Found || s.latest < from || w.want.Uses != tier.NoUses && !f.Neighbours.Covers(p.neighbours[key]) {
			continue
		}
		if first := len(w.spans); w.want.Uses != tier.NoUses && len(f.Spans) <= maxSpans {
			w.spans = appendSpanList(w.spans, f.Spans, from, min(s.latest, w.want.Until))
			if s.spans = w.spans[first:]; len(s.spans) == 0 {
				continue
			}
		}
		w.sightings = append(w.sightings, s)
	}
	if has = has || len(c.newest) > 0 && c.lists(p.keys[key]); has {
		j.Has |= bit
	}
	switch {
	case !has || len(w.sightings) == before && j.open == never:
		j.Lacks |= bit
	case p.timed&bit != 0 && key < timedKeys:
		j.sighted |= bit
	default: // a tier leaves out the prefixes and ids that one below passes
		w.sightings = w.sightings[:before]
	}
}

func (w *weigher) conclude(p *Pruner, c *cover, j *Judgement) {
	if p.conclude(c, j, w.sightings); j.RuledOut() || j.Open&p.timed == 0 {
		j.sighted, j.sightings = 0, nil
		return
	}
	known := len(j.sightings)
	j.sightings = keep(&w.keptSightings, w.sightings)
	for i := known; i < len(j.sightings); i++ {
		j.sightings[i].spans = keep(&w.keptSpans, j.sightings[i].spans)
	}
}

// keep copies some items to the room that is left after kept, or to new room.
func keep[T any](kept *[]T, items []T) []T {
	const room = 1024
	if len(items) > cap(*kept)-len(*kept) {
		*kept = make([]T, 0, max(len(items), room))
	}
	*kept = append(*kept, items...)
	return (*kept)[len(*kept)-len(items) : len(*kept) : len(*kept)]
}

// weigh learns what the layers at hand show of the Open keys. If that is anything, it returns the weigher that has it.
func (p *Pruner) weigh(c *cover, j *Judgement, layers Layers) (w *weigher) {
	for key := range j.Open.All() {
		var held *tier.Slice
		if len(c.stack) > 0 {
			if held = SliceNamed(layers, c.owner, p.keys[key].Slice(), &c.stack[len(c.stack)-1].Name); held == nil {
				continue
			}
		}
		if w == nil {
			w = newWeigher()
			w.begin(j)
		}
		if w.want = p.want(key); held == nil {
			w.learn(p, c, j, key, nil)
		} else if findings, ok := w.prover.Look(held, &w.want); ok {
			w.learn(p, c, j, key, findings)
		} else if w.prover.Missed() {
			p.missed.Or(1 << key)
		}
	}
	return w
}

// Missed reports whether a key has been left Open because a layer at hand was not in memory. This node could then prove it,
// if it is asked as a keeper, which may wait for the disk.
func (p *Pruner) Missed(key int) bool { return p.missed.Load()>>key&1 != 0 }

// Weigh returns which of a pruner's keys m has at all, as far as the layers at hand show.
func (p *Pruner) Weigh(m *Manifest, layers Layers) Evidence {
	j := Judgement{Evidence: Evidence{Open: p.checkable(&m.cover)}, open: record.MaxTime}
	if w := p.weigh(&m.cover, &j, layers); w != nil {
		weighers.Put(w)
	}
	return j.Evidence
}

// inTier is what is known of the keys of one tier's records.
type inTier struct {
	*Pruner
	lacks KeySet
	of    [timedKeys]*sighting
}

// latestInTiers returns the latest sort time of any match that a tier has, or never. One tier has all the words of a record.
func (p *Pruner) latestInTiers(j *Judgement, sightings []sighting) record.Time {
	tiers := KeySet(1) << tier.MaxTiers // which stands for all that have no sighting
	for i := range sightings {
		tiers |= 1 << sightings[i].tier
	}
	from, until, by, latest := entry.Ceiling(p.span.Start), entry.Ceiling(p.span.End), entry.Ceiling(j.latest), entry.Never
	for number := range tiers.All() {
		t := inTier{Pruner: p, lacks: j.Lacks | j.sighted}
		for i := range sightings {
			if s := &sightings[i]; int(s.tier) == number {
				t.of[s.key], t.lacks = s, t.lacks&^(1<<s.key)
			}
		}
		if p.need.refute(t.lacks) != 0 {
			continue
		}
		// A match's sort time is in the spans of all its keys, and so is some time at which it overlaps the search's span.
		if sort := p.need.latest(&t, by); sort > latest && (from <= sort && sort <= until || p.need.latest(&t, until) >= from) {
			latest = sort
		}
	}
	if latest < entry.Floor(record.MinTime) {
		return never
	}
	return record.Time(latest) * second
}

// latestWith is need.latest for one key.
func (t *inTier) latestWith(key int, by int64) int64 {
	switch by = min(by, t.endOf(key)); {
	case t.lacks&(1<<key) != 0:
		return entry.Never
	case key >= timedKeys || t.of[key] == nil:
		return by
	}
	s := t.of[key]
	if by = min(by, s.latest); len(s.spans) == 0 {
		return by
	}
	return s.spans.latest(by)
}
