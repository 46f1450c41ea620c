package bucket

import (
	"cmp"
	"maps"
	"slices"
)

// MaxDepth bounds the buckets that an owner holds for one grouping while it counts.
const MaxDepth = 4 * MaxBuckets

// Bucket is how many matches have a key.
type Bucket struct {
	Key   Key
	Count int64
}

// Table is the counts of one grouping.
type Table struct {
	Buckets []Bucket // in the order of their keys, and none empty
	Stats   []Stats  `cbor:",omitempty"` // of each bucket, if the grouping has any
	// Overflow is the matches that have no key, plus the counts of the buckets that are left out.
	Overflow int64
	// Cut says that wanted buckets were left out for lack of room. The counts of the others may then be too low.
	Cut bool
	// A count in a cut table is too low by at most Short, and no wanted bucket that is left out has more than Beyond.
	Short, Beyond int64
}

// MayHideLarger reports whether a table of exact counts may lack one of the largest buckets, of which limit were wanted.
func (t *Table) MayHideLarger(limit int) bool {
	return t.Beyond > 0 && len(t.Buckets) < limit || slices.ContainsFunc(t.Buckets, func(b Bucket) bool { return b.Count < t.Beyond })
}

// Counter adds up the counts of one grouping.
type Counter struct {
	Grouping *Grouping
	Overflow int64
	counts   map[Key]int64
	stats    map[Key]Stats // of keys that have counts
	short    int64         // the most that any key has lost with the buckets that went
}

// Add counts n matches with a key, and keeps the key. If there are too many buckets, the smaller half goes.
func (c *Counter) Add(key Key, n int64) {
	if !c.Grouping.Wants(key) {
		c.Overflow += n
		return
	}
	if c.counts == nil {
		c.counts = map[Key]int64{}
	}
	if c.counts[key] += n; len(c.counts) > MaxDepth && !c.Grouping.Fixed {
		kept := TableOf(c.counts, MaxDepth/2)
		c.Overflow, c.short = c.Overflow+kept.Overflow, c.short+kept.Beyond
		clear(c.counts)
		for _, b := range kept.Buckets {
			c.counts[b.Key] = b.Count
		}
		maps.DeleteFunc(c.stats, func(key Key, _ Stats) bool { return c.counts[key] == 0 })
	}
}

// AddStats follows an Add, with the stats of those matches.
func (c *Counter) AddStats(key Key, s Stats) {
	if s.Count == 0 || c.counts[key] == 0 {
		return
	}
	if c.stats == nil {
		c.stats = map[Key]Stats{}
	}
	c.stats[key] = c.stats[key].With(s)
}

// Merge adds the counts of another counter.
func (c *Counter) Merge(o *Counter) {
	c.Overflow, c.short = c.Overflow+o.Overflow, c.short+o.short
	for key, n := range o.counts {
		c.Add(key, n)
		c.AddStats(key, o.stats[key])
	}
}

// AddTable adds the counts of a table, and what it may lack.
func (c *Counter) AddTable(t *Table) {
	c.Overflow, c.short = c.Overflow+t.Overflow, c.short+t.Beyond
	for i, b := range t.Buckets {
		if c.Add(b.Key, b.Count); len(t.Stats) > 0 {
			c.AddStats(b.Key, t.Stats[i])
		}
	}
}

// Table returns the largest buckets, up to the grouping's limit.
func (c *Counter) Table() Table {
	t := TableOf(c.counts, c.Grouping.room())
	t.Overflow, t.Cut = t.Overflow+c.Overflow, t.Cut || c.short > 0
	t.Short, t.Beyond = c.short, t.Beyond+c.short
	if c.Grouping.Of != "" {
		for _, b := range t.Buckets {
			t.Stats = append(t.Stats, c.stats[b.Key])
		}
	}
	return t
}

// TableOf makes a table of the largest of some counts. It sorts few more than it keeps, since a planner may be near its deadline.
func TableOf(counts map[Key]int64, limit int) Table {
	t := Table{Cut: len(counts) > limit, Buckets: make([]Bucket, 0, min(len(counts), 2*limit+1))}
	var beaten Bucket // the best of those that were left out
	trim := func() {
		slices.SortFunc(t.Buckets, BySize)
		beaten, t.Buckets = t.Buckets[limit], t.Buckets[:limit]
	}
	for key, n := range counts {
		if t.Overflow += n; BySize(Bucket{key, n}, beaten) < 0 {
			if t.Buckets = append(t.Buckets, Bucket{key, n}); len(t.Buckets) > 2*limit {
				trim()
			}
		}
	}
	if len(t.Buckets) > limit {
		trim()
	}
	t.Beyond = beaten.Count
	for _, b := range t.Buckets {
		t.Overflow -= b.Count
	}
	slices.SortFunc(t.Buckets, ByKey)
	return t
}

// TableFor makes a table of the largest of those counts that have one of the keys.
func TableFor(counts map[Key]int64, keys []Key, limit int) Table {
	var others int64
	for _, n := range counts {
		others += n
	}
	chosen := make(map[Key]int64, len(keys))
	for _, key := range keys {
		if n := counts[key]; n > 0 {
			chosen[key], others = n, others-n
		}
	}
	t := TableOf(chosen, limit)
	t.Overflow += others
	return t
}

// ByKey orders buckets by their keys.
func ByKey(a, b Bucket) int { return a.Key.Compare(b.Key) }

// BySize puts the largest bucket first, and breaks ties by key.
func BySize(a, b Bucket) int {
	if a.Count != b.Count {
		return cmp.Compare(b.Count, a.Count)
	}
	return ByKey(a, b)
}

// Fix returns groupings that ask for exactly the buckets of some tables.
func Fix(groupings []Grouping, tables []Table) []Grouping {
	fixed := slices.Clone(groupings)
	for i, t := range tables {
		fixed[i].Limit = max(fixed[i].Limit, len(t.Buckets))
		fixed[i].Fixed, fixed[i].Keys = true, make([]Key, len(t.Buckets))
		for k, b := range t.Buckets {
			fixed[i].Keys[k] = b.Key
		}
	}
	return fixed
}

// AnyCut reports whether some table is cut.
func AnyCut(tables []Table) bool {
	return slices.ContainsFunc(tables, func(t Table) bool { return t.Cut })
}
