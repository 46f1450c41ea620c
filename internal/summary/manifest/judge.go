package manifest

import (
	"math"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/manifest/filter"
)

// Cause is what ruled an archive out.
type Cause uint8

// The causes, in the order in which they are tried. Words stands for ids too.
const (
	None Cause = iota
	Empty
	Area
	Time
	Properties
	Tags
	Words
)

func (c Cause) String() string {
	return [...]string{"none", "empty", "area", "time", "properties", "tags", "words"}[c]
}

// timedKeys is how many of a pruner's first keys can lower a bound. The others can only rule an archive out.
const timedKeys = 8

// Judgement is what one version of a manifest proves about a query. A keeper's
// proofs can add to it. The zero value proves nothing.
type Judgement struct {
	// Cause is None if the archive may match, so a forgotten case costs an ask and loses no answer.
	Cause Cause
	Evidence

	bounded bool
	bound   int64
	// latest is the latest sort time that the cells and steps allow.
	latest record.Time
	// Of the records in the search's area and time, open is the time of the latest
	// that no tier has, and unkeyed that of the latest that no tier has by place.
	open, unkeyed record.Time
	places        cells.PlaceList
	// times has, for each of the first keys, the latest time of any such record with that key.
	times [timedKeys]record.Time
	// spans is nil, or has for some of those keys spans that cover each such record with that key.
	spans *[timedKeys][]record.Span
}

// Evidence is what is known of a pruner's keys in one version. A key that is in none of the sets says nothing about it.
type Evidence struct {
	Lacks KeySet // no record in the search's area and time has them
	Has   KeySet // the archive has them somewhere, or seems to
	Open  KeySet // a keeper could tell more
}

// RuledOut reports whether it is proved that no record matches.
func (j Judgement) RuledOut() bool { return j.Cause != None }

// Bound returns a rank that no match exceeds, in the pruner's order.
func (j *Judgement) Bound() int64 {
	if !j.bounded {
		return math.MaxInt64
	}
	return j.bound
}

// Judge returns what m proves, with the help of those of its layers that are at
// hand. Whether m is fresh enough to be used is the caller's concern.
func (p *Pruner) Judge(m *Manifest, layers Layers) Judgement { return p.judge(&m.cover, layers) }

func (p *Pruner) judge(c *cover, layers Layers) (j Judgement) {
	if c.gaps&summary.AnyPlace != 0 {
		return j
	}
	if j.Cause = p.judgeCells(c, &j); j.RuledOut() {
		return j
	}
	if c.gaps&summary.AnyProperty == 0 && p.properties.refutedBy(c.properties) {
		return Judgement{Cause: Properties}
	}
	for key := range p.listed(c).All() {
		if !c.tags.Has(filter.ItemOf(p.keys[key], c.owner)) {
			j.Lacks |= 1 << key
		}
	}
	for i := range j.times {
		j.times[i] = whenever
	}
	if keys := p.checkable(c) &^ j.Lacks; p.need.refute(j.Lacks) == 0 && p.need.refute(j.Lacks|keys) != 0 {
		j.open, j.unkeyed = p.latestIn(c.open), whenever
		if len(j.places.Tiles()) > 0 {
			j.unkeyed = max(j.open, p.latestIn(c.unkeyed))
		}
		for key := range keys.All() {
			p.weigh(c, &j, key, layers)
		}
	}
	p.conclude(c, &j)
	return j
}

func (p *Pruner) judgeCells(c *cover, j *Judgement) Cause {
	if c.cells.Empty() {
		return Empty
	}
	if p.centres != nil && p.centres.Relate(c.cells.Box()) == geo.Outside {
		return Area
	}
	for i := range p.searches {
		var goal cells.Goal
		if i == 0 {
			goal = p.goal
		}
		switch found := p.searches[i].Find(&c.cells, goal); {
		case !found.There && p.placed:
			return Area
		case !found.Then:
			return Time
		case i == 0:
			j.latest, j.places = found.Times.End, found.Places
			j.bounded, j.bound = p.order == query.Oldest, query.Oldest.Rank(found.Times.Start)
		}
	}
	if p.span.End < j.latest || !p.placed && p.order == query.Newest {
		if j.latest = min(j.latest, c.steps.latest(p.span.End)); j.latest == never {
			return Time
		}
	}
	return None
}

func (p *Pruner) latestIn(list cells.List) record.Time {
	if last, ok := p.searches[0].LatestIn(list); ok {
		return last
	}
	return never
}

// listed returns the keys that c's list of tags answers for.
func (p *Pruner) listed(c *cover) (keys KeySet) {
	if c.gaps&summary.AnyInstrument == 0 {
		keys |= p.instruments
	}
	if c.gaps&summary.AnyKeyword == 0 {
		keys |= p.keywords
	}
	return keys
}

// checkable returns the keys that c's tiers answer for.
func (p *Pruner) checkable(c *cover) KeySet {
	keys := KeySet(1)<<len(p.keys) - 1
	switch {
	case c.gaps&summary.AnyWord != 0:
		return 0
	case c.gaps&summary.AnyID != 0:
		return keys &^ p.ids
	}
	return keys
}

// conclude sets the cause and the bound by what is known of the keys.
func (p *Pruner) conclude(c *cover, j *Judgement) {
	if reason := p.need.refute(j.Lacks); reason != 0 {
		if j.Cause = Tags; reason&^(p.instruments|p.keywords) != 0 {
			j.Cause = Words
		}
		return
	}
	// A match's sort time is in the spans of all its keys, and so is some time at which it overlaps the search's span.
	sort := p.need.latest(j, j.latest)
	if j.spans != nil && !p.span.Overlaps(record.Span{Start: sort, End: sort}) && (sort == never || p.need.latest(j, p.span.End) < p.span.Start) {
		j.Cause = Words
	} else if p.order == query.Newest {
		j.bounded, j.bound = true, query.Newest.Rank(c.lull.tighten(sort))
	}
}

// Wanted returns open keys that together could rule a manifest out or lower its bound, if there
// are any. It does without those that it can, in the order given.
func (p *Pruner) Wanted(e Evidence, order []int) KeySet {
	if p.need.refute(e.Lacks|e.Open) == 0 {
		return 0
	}
	for _, key := range order {
		if rest := e.Open &^ (1 << key); p.need.refute(e.Lacks|rest) != 0 {
			e.Open = rest
		}
	}
	return e.Open
}
