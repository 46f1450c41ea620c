package bucket

import (
	"cmp"
	"slices"
)

// maxHeld bounds the buckets that an owner holds for one grouping while it counts.
const maxHeld = 4 * MaxBuckets

// Bucket is how many matches have a key.
type Bucket struct {
	Key   Key
	Count int64
}

// Table is the counts of one grouping.
type Table struct {
	Buckets []Bucket // in the order of their keys, and none empty
	// Overflow is the matches that have no key, plus the counts of the buckets that are left out.
	Overflow int64
	// Cut says that wanted buckets were left out for lack of room. The counts of the others may then be too low.
	Cut bool
}

// Counter adds up the counts of one grouping.
type Counter struct {
	Grouping *Grouping
	Overflow int64
	counts   map[Key]int64
	cut      bool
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
	if c.counts[key] += n; len(c.counts) > maxHeld && !c.Grouping.Fixed {
		kept := TableOf(c.counts, maxHeld/2)
		c.Overflow, c.cut = c.Overflow+kept.Overflow, true
		clear(c.counts)
		for _, b := range kept.Buckets {
			c.counts[b.Key] = b.Count
		}
	}
}

// Merge adds the counts of another counter.
func (c *Counter) Merge(o *Counter) {
	c.Overflow, c.cut = c.Overflow+o.Overflow, c.cut || o.cut
	for key, n := range o.counts {
		c.Add(key, n)
	}
}

// Table returns the largest buckets, up to the grouping's limit.
func (c *Counter) Table() Table {
	t := TableOf(c.counts, c.Grouping.Limit)
	t.Overflow, t.Cut = t.Overflow+c.Overflow, t.Cut || c.cut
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
	for _, b := range t.Buckets {
		t.Overflow -= b.Count
	}
	slices.SortFunc(t.Buckets, ByKey)
	return t
}

// TableFor makes a table of those of some counts that have one of the keys.
func TableFor(counts map[Key]int64, keys []Key) (t Table) {
	for _, n := range counts {
		t.Overflow += n
	}
	for _, key := range keys {
		if n := counts[key]; n > 0 {
			t.Buckets, t.Overflow = append(t.Buckets, Bucket{key, n}), t.Overflow-n
		}
	}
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
