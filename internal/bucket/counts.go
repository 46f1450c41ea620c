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
		for _, b := range largestFirst(c.counts)[maxHeld/2:] {
			c.Overflow, c.cut = c.Overflow+b.Count, true
			delete(c.counts, b.Key)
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

// TableOf makes a table of the largest of some counts.
func TableOf(counts map[Key]int64, limit int) Table {
	t := Table{Cut: len(counts) > limit}
	if !t.Cut {
		t.Buckets = listed(counts)
	} else {
		t.Buckets = largestFirst(counts)
		for _, b := range t.Buckets[limit:] {
			t.Overflow += b.Count
		}
		t.Buckets = t.Buckets[:limit]
	}
	slices.SortFunc(t.Buckets, ByKey)
	return t
}

func largestFirst(counts map[Key]int64) []Bucket {
	all := listed(counts)
	slices.SortFunc(all, BySize)
	return all
}

func listed(counts map[Key]int64) []Bucket {
	all := make([]Bucket, 0, len(counts))
	for key, n := range counts {
		all = append(all, Bucket{key, n})
	}
	return all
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
