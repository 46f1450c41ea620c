package manifest

import (
	"math"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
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
	Unchanged // since its place in a cursor
)

func (c Cause) String() string {
	return [...]string{"none", "empty", "area", "time", "properties", "tags", "words", "unchanged"}[c]
}

// never is before the time of every record.
const never record.Time = math.MinInt64

// Judgement is what one version of a manifest proves about a query. A keeper's
// proofs can add to it. The zero value proves nothing.
type Judgement struct {
	// Cause is None if the archive may match, so a forgotten case costs an ask and loses no answer.
	Cause   Cause
	bounded bool
	joined  bool // hidden records may match too, up to joinedBound
	Evidence

	bound       int64 // if bounded
	joinedBound int64
	// latest is the latest sort time that the cells and steps allow.
	latest record.Time
	// open is the time of the latest record in the search's area and time that no tier has.
	open record.Time
	// sightings has each tier that may have a match with one of the sighted keys. They are kept only while other words are Open.
	sighted   KeySet
	sightings []sighting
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

func (p *Pruner) judge(c *cover, layers Layers) Judgement {
	if c.hidden != nil {
		return p.judgeAll(c, layers)
	}
	return p.judgeOne(c, layers)
}

// judgeOne judges the records of one audience.
func (p *Pruner) judgeOne(c *cover, layers Layers) (j Judgement) {
	if c.gaps&summary.AnyPlace != 0 {
		return j
	}
	if j.Cause = p.judgeCells(c, &j); j.RuledOut() {
		return j
	}
	if c.gaps&summary.AnyProperty == 0 && p.properties.refutedBy(c.properties) {
		return Judgement{Cause: Properties}
	}
	if p.order.HasBasis() {
		j.bound, j.bounded = p.bestByBasis(c)
	}
	for key := range p.listed(c).All() {
		if !c.tags.has(itemOf(p.keys[key], c.owner)) {
			j.Lacks |= 1 << key
		}
	}
	if keys := p.checkable(c) &^ j.Lacks; p.need.refute(j.Lacks) == 0 && p.need.refute(j.Lacks|keys) != 0 {
		j.Open, j.Has, j.open = keys, keys&p.empty, p.latestIn(c.open)
	}
	if c.listsAll {
		p.judgeList(c, &j)
	}
	if w := p.weigh(c, &j, layers); w != nil {
		w.conclude(p, c, &j)
		weighers.Put(w)
	} else {
		p.conclude(c, &j, nil)
	}
	return j
}

// bestByBasis bounds a distance by the cells, and a property by the census.
func (p *Pruner) bestByBasis(c *cover) (bound int64, bounded bool) {
	if p.order == query.Nearest {
		return c.cells.Best(p.by.BestIn, query.Lacking), true
	}
	low, high, known := c.properties.Ordinals(p.by.Property)
	return p.order.BestOf(low, high), known && c.gaps&summary.AnyProperty == 0
}

// judgeList learns which of the Open keys an archive has, from a list of all its keys.
func (p *Pruner) judgeList(c *cover, j *Judgement) {
	for key := range (j.Open &^ p.empty).All() {
		bit := KeySet(1) << key
		if !c.lists(p.keys[key]) {
			j.Lacks, j.Open = j.Lacks|bit, j.Open&^bit
		} else if j.Has |= bit; !p.Timed(key) {
			j.Open &^= bit
		}
	}
}

func (p *Pruner) judgeCells(c *cover, j *Judgement) Cause {
	if c.cells.Empty() {
		return Empty
	}
	if p.centres != nil && p.centres.Relate(c.cells.Box()) == geo.Outside || p.unplaced && !c.cells.HasUnplaced(p.span) {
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
			j.latest = found.Times.End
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
	if !c.hasPeriods {
		keys &^= p.periods
	}
	switch {
	case c.gaps&summary.AnyWord != 0:
		return 0
	case c.gaps&summary.AnyID != 0:
		return keys &^ p.ids
	}
	return keys
}

// conclude sets the cause and lowers the bound, by what is known of the keys and the sightings of the sighted ones.
func (p *Pruner) conclude(c *cover, j *Judgement, sightings []sighting) {
	reason, sort := p.need.refute(j.Lacks), j.latest
	if known := j.sighted | j.Lacks&p.periods; reason == 0 && known != 0 {
		// The records that no tier has may have any keys that the archive has at all.
		if sort = min(max(p.latestInTiers(j, sightings), j.open), j.latest); sort == never {
			reason = known
		}
	}
	switch {
	case reason&^(p.instruments|p.keywords|p.empty) != 0:
		j.Cause = Words
	case reason&^p.empty != 0:
		j.Cause = Tags
	case reason != 0 && p.span == record.AllTime:
		j.Cause = Area
	case reason != 0:
		j.Cause = Time
	case p.order == query.Newest:
		j.bound = min(j.Bound(), query.Newest.Rank(c.lull.tighten(sort)))
		j.bounded = true
	}
	j.rejoin()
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
