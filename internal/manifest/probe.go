package manifest

import (
	"slices"

	"tidewater/internal/manifest/cells"
	"tidewater/internal/manifest/filter"
	"tidewater/internal/query"
)

// Probe is a query prepared for judging many manifests: hashed and put on the
// grid once. It is immutable.
type Probe struct {
	// A match touches both regions, though perhaps with different parts of itself.
	searches []cells.Search
	placed   bool // the query has a region

	keys                       []filter.Key
	listed                     []filter.Key // what stands for each of keys among a manifest's newest
	lengths                    []int
	beyond                     [maxPrefix + 1]KeySet // for each length, the keys of longer prefixes
	need                       need
	instruments, keywords, ids KeySet // which of the keys these are
}

// NewProbe prepares q.
func NewProbe(whole *query.Query) *Probe {
	q := whole.Split()
	p := &Probe{placed: q.Intersects != nil || q.Within != nil}
	if q.Intersects != nil || !p.placed {
		p.searches = append(p.searches, cells.NewSearch(q.Intersects, q.Span))
	}
	if q.Within != nil {
		p.searches = append(p.searches, cells.NewSearch(q.Within, q.Span))
	}
	var text []*query.Query
	for _, c := range q.Rest {
		allOf := func(gap gaps) bool {
			return c.Op == query.Tags && !slices.ContainsFunc(c.Words, func(term string) bool { return tagGap(term) != gap })
		}
		switch {
		case allOf(gapInstruments) && p.instruments == 0:
			p.instruments = p.addList(c.Words, termKey)
		case allOf(gapKeywords) && p.keywords == 0:
			p.keywords = p.addList(c.Words, termKey)
		case c.Op == query.IDs && p.ids == 0:
			p.ids = p.addList(c.Words, idKey)
		default:
			text = append(text, c)
		}
	}
	p.need = join(false, p.addText(query.All(text...), false),
		need{any: true, keys: p.ids}, need{any: true, keys: p.keywords}, need{any: true, keys: p.instruments})
	return p
}

// Lengths returns, for each key, the bytes of its word. The caller must not change it.
func (p *Probe) Lengths() []int { return p.lengths }

// addKey returns no key if the probe is full.
func (p *Probe) addKey(k, listed filter.Key, length int) KeySet {
	if len(p.keys) == maxKeys {
		return 0
	}
	p.keys, p.listed = append(p.keys, k), append(p.listed, listed)
	p.lengths = append(p.lengths, length)
	return 1 << (len(p.keys) - 1)
}

// addList adds a list of alternatives whole, or not at all.
func (p *Probe) addList(list []string, key func(string) filter.Key) (set KeySet) {
	if len(p.keys)+len(list) > maxKeys {
		return 0
	}
	for _, item := range list {
		set |= p.addKey(key(item), key(item), len(item))
	}
	return set
}

// addText returns what an archive needs for some record to meet t, or if
// negated, to fail it. Failing a word, phrase or prefix needs nothing.
func (p *Probe) addText(t *query.Query, negated bool) (n need) {
	switch {
	case t.Op == query.Not:
		return p.addText(t.Kids[0], !negated)
	case t.Op == query.And || t.Op == query.Or:
		kids := make([]need, len(t.Kids))
		for i, kid := range t.Kids {
			kids[i] = p.addText(kid, negated)
		}
		return join((t.Op == query.Or) != negated, kids...)
	case negated:
	case t.Op == query.Prefix:
		n.keys = p.addPrefix(t.Words[0])
	case t.Op == query.Word || t.Op == query.Phrase:
		for _, word := range t.Words {
			n.keys |= p.addKey(termKey(word), termKey(word), len(word))
		}
	}
	return n
}

// addPrefix adds a key for each length, since archives differ in the longest that they have.
func (p *Probe) addPrefix(prefix string) (set KeySet) {
	for size := max(minPrefix, min(len(prefix), listedPrefix)); size <= min(len(prefix), maxPrefix); size++ {
		key := p.addKey(prefixKey(prefix, size), listedKey(prefix, size), size)
		for shorter := range size {
			p.beyond[shorter] |= key
		}
		set |= key
	}
	return set
}
