package manifest

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/tier"
)

// Pruner is a query prepared for judging many manifests: hashed and put on the
// grid once. It is immutable.
type Pruner struct {
	order query.Order
	by    *query.Basis
	byAge bool // the age of a word can outrank an archive
	span  record.Span

	reader   property.Audience
	lapsedBy record.Time // a manifest that lacks a record whose embargo had ended by then rules nothing out
	// A match touches both regions, though perhaps with different parts of itself.
	searches []cells.Search
	placed   bool       // the query has a region
	unplaced bool       // a match has no footprint
	goal     cells.Goal // of the first search
	// centres holds the centre of every match, unless it is nil. No cell need cover a centre, but the box around all cells does.
	centres *geo.Region

	keys       []entry.Key
	neighbours []entry.Neighbours // that each key must have. A word of a phrase is another key than the word alone
	together   bool               // a match needs two timed keys at once, so it helps to know whether their spans meet
	lengths    []int
	need       need
	properties *propertyNeed
	// Which of the keys are of each sort.
	instruments, keywords, ids, empty, timed KeySet
	// The words of periods count among the empty ones, since no list of an archive's keys need have them.
	periods, capped KeySet
	ends            [timedKeys]int64 // of the capped keys; see endOf

	region   *geo.Region // of the first search
	area     cells.Area  // of that, once findArea has run
	findArea sync.Once

	missed atomic.Uint64 // a KeySet
}

// NewPruner prepares the query for a page. Bounds are in the page's order, and relevance has none.
func NewPruner(whole *query.Query, page query.Page) *Pruner {
	q := whole.Split()
	q.Span = spanOf(&q)
	p := &Pruner{
		order: page.Order, by: page.By, byAge: page.Order == query.Newest && !page.Count,
		span: q.Span, placed: q.Intersects != nil || q.Within != nil, properties: propertyNeedOf(whole, false),
	}
	if q.Intersects != nil || !p.placed {
		p.searches = append(p.searches, cells.NewSearch(q.Intersects, q.Span))
	}
	if q.Within != nil {
		p.searches = append(p.searches, cells.NewSearch(q.Within, q.Span))
	}
	if i := slices.IndexFunc(q.Rest, func(c *query.Query) bool { return c.Op == query.Centred }); i >= 0 {
		p.centres = q.Rest[i].Region
	}
	p.unplaced = slices.ContainsFunc(q.Rest, (*query.Query).IsLackOfFootprint)
	// Lists go first, since one that does not fit whole is left out.
	isList := func(c *query.Query) bool { return c.Op == query.Tags || c.Op == query.IDs }
	others := slices.DeleteFunc(slices.Clone(q.Rest), isList)
	lists := slices.DeleteFunc(q.Rest, func(c *query.Query) bool { return !isList(c) })
	p.need = p.needOf(&query.Query{Kids: loosened(append(lists, others...))}, false)
	p.together = bits.OnesCount64(uint64(p.timed)) > 1 && (!p.need.any || len(p.need.kids) > 0)

	switch p.order {
	case query.Newest:
		p.goal = cells.Latest
	case query.Oldest:
		p.goal = cells.Earliest
	}
	if p.region = cmp.Or(q.Intersects, q.Within); p.placed && p.need.refute(p.timed) == 0 && (p.byAge || p.span != record.AllTime) {
		p.addEmptyWord()
	}
	if p.placed {
		p.addPeriods()
	}
	return p
}

// addEmptyWord gives a search that needs no word the one that every record has, whose visits are finer than cells. Every slice
// has it, so the slice is chosen to spread searches over the keepers.
func (p *Pruner) addEmptyWord() {
	p.empty = p.addKey(entry.EmptyKey(p.emptySlice()), "", entry.Neighbours{})
	p.need = join(false, p.need, need{keys: p.empty})
}

func (p *Pruner) emptySlice() int {
	b := p.region.Bounds()
	return entry.Key(entry.Key(math.Float64bits(b.West)).Mix(math.Float64bits(b.South))).Slice()
}

// IsEmptyWord reports whether a key is that of the word which every record has. It tells only when an archive was last in the area.
func (p *Pruner) IsEmptyWord(key int) bool { return p.empty&(1<<key) != 0 }

// timedKeys is how many of a pruner's first keys can lower a bound. The others can only rule an archive out.
const timedKeys = 16

// meets reports whether it helps to compare the spans of a key with those of others. In an area, a tag's seldom do.
func (p *Pruner) meets(key int) bool {
	words := p.timed &^ (p.instruments | p.keywords | p.empty)
	return p.together && (!p.placed || words&(1<<key) != 0 && words&^(1<<key) != 0)
}

// want returns what is worth learning of a key.
func (p *Pruner) want(key int) tier.Want {
	w := tier.Want{Key: p.keys[key], Until: entry.Whenever}
	if p.timed&(1<<key) == 0 || key >= timedKeys {
		return w
	}
	if p.placed {
		p.findArea.Do(func() { p.area = cells.AreaOf(p.region) })
		w.Area = p.area
	}
	if p.span.End < record.MaxTime {
		w.Until = min(entry.Floor(p.span.End), p.endOf(key))
	}
	switch compared := p.neighbours[key].Count() > 0 || p.meets(key) || w.Until != entry.Whenever; {
	case p.IsEmptyWord(key):
	case compared && p.placed: // its visits tell more
		w.Uses = tier.RecentUses
	case compared:
		w.Uses = tier.AllUses
	case !p.placed && p.Timed(key):
		w.Uses = tier.LatestUse
	}
	return w
}

// Ends reports whether the search has an end date.
func (p *Pruner) Ends() bool { return p.span.End < record.MaxTime }

// Lengths returns, for each key, the bytes of its word. The caller must not change it.
func (p *Pruner) Lengths() []int { return p.lengths }

// Timed reports whether proofs about a key can tell when and where an archive has it, and that would help.
func (p *Pruner) Timed(key int) bool {
	return p.timed&(1<<key) != 0 && key < timedKeys && (p.placed || p.byAge || p.together || p.span != record.AllTime)
}

// addKey returns no key if the pruner is full.
func (p *Pruner) addKey(k entry.Key, text string, beside entry.Neighbours) KeySet {
	for i := range p.keys {
		if p.keys[i] == k && p.neighbours[i] == beside {
			return 1 << i
		}
	}
	if len(p.keys) == maxKeys {
		return 0
	}
	key := KeySet(1) << len(p.keys)
	p.keys, p.neighbours, p.lengths = append(p.keys, k), append(p.neighbours, beside), append(p.lengths, len(text))
	switch list := summary.ListOf(text); {
	case k.Kind() == entry.ID:
		p.ids |= key
	case k.Kind() == entry.Prefix:
	case list == summary.AnyInstrument:
		p.instruments, p.timed = p.instruments|key, p.timed|key
	case list == summary.AnyKeyword:
		p.keywords, p.timed = p.keywords|key, p.timed|key
	default:
		p.timed |= key
	}
	return key
}

// addList adds a list of alternatives whole, or not at all.
func (p *Pruner) addList(list []string, key func(string) entry.Key) need {
	n := need{any: true}
	if len(p.keys)+len(list) <= maxKeys {
		for _, item := range list {
			n.keys |= p.addKey(key(item), item, entry.Neighbours{})
		}
	}
	return n
}

// needOf returns what a record needs to meet q, or if negated, to fail it.
// Failing a condition needs nothing, and so does any condition that has no keys.
func (p *Pruner) needOf(q *query.Query, negated bool) (n need) {
	switch {
	case q.Op == query.Not:
		return p.needOf(q.Kids[0], !negated)
	case q.Op == query.And || q.Op == query.Or || (q.Op == query.Sequence || q.Op == query.Pattern) && !negated:
		kids := make([]need, len(q.Kids))
		for i, kid := range q.Kids {
			kids[i] = p.needOf(kid, negated)
		}
		return join((q.Op == query.Or) != negated, kids...)
	case negated, q.Op != query.IDs && slices.ContainsFunc(q.Words, words.Recased): // see summary.WordVersion
	case q.Op == query.Tags:
		return p.addList(q.Words, entry.WordKey)
	case q.Op == query.IDs:
		return p.addList(q.Words, entry.IDKey)
	case q.Op == query.Prefix && len(q.Words[0]) >= entry.MinPrefix:
		n.keys = p.addKey(entry.PrefixKey(q.Words[0]), q.Words[0], entry.Neighbours{})
	case q.Op == query.Word || q.Op == query.Phrase:
		for i, word := range q.Words {
			if words.HasRadicalForm(word) { // see summary.WordVersion
				continue
			}
			var beside entry.Neighbours
			if i > 0 && !words.HasRadicalForm(q.Words[i-1]) {
				beside.Add(entry.Before(entry.WordKey(q.Words[i-1])))
			}
			if i+1 < len(q.Words) && !words.HasRadicalForm(q.Words[i+1]) {
				beside.Add(entry.After(entry.WordKey(q.Words[i+1])))
			}
			n.keys |= p.addKey(entry.WordKey(word), word, beside)
		}
	}
	return n
}
