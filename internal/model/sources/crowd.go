package sources

import (
	"maps"
	"slices"
)

// Crowd is some of a source's records. It shows which values tell no row from another, such as the name of a vessel.
type Crowd struct {
	others   []Facts
	constant Facts
}

// NewCrowd takes records that are known to be different rows, and some rows that may be any.
func NewCrowd(others, rows []Facts) Crowd {
	c := Crowd{others: others}
	if all := slices.Concat(others, rows); len(all) > 2 { // two may agree by chance
		c.constant.all = maps.Clone(all[0].all)
		for _, f := range all[1:] {
			maps.DeleteFunc(c.constant.all, func(fact uint64, _ factKind) bool { return f.all[fact] == absent })
		}
	}
	return c
}

// hasAllShared reports whether all that a row shares with a record is in a different record too.
func (c Crowd) hasAllShared(row, old Facts) bool {
	var shared []uint64
	for fact, kind := range old.all {
		if kind > repeated && row.all[fact] != absent {
			shared = append(shared, fact)
		}
	}
	hasAll := func(f Facts) bool {
		return !slices.ContainsFunc(shared, func(fact uint64) bool { return f.all[fact] == absent })
	}
	return hasAll(c.constant) || slices.ContainsFunc(c.others, func(f Facts) bool { return hasAll(f) && !maps.Equal(f.all, old.all) })
}

// SharesName reports whether a row has a text that only one record of the crowd has, and that is old.
func (c Crowd) SharesName(row, old Facts) bool {
	for fact, kind := range old.all {
		if kind != worded || row.all[fact] == absent {
			continue
		}
		has := func(f Facts) bool { return f.all[fact] != absent }
		if first := slices.IndexFunc(c.others, has); len(c.others) > 2 && !slices.ContainsFunc(c.others[first+1:], has) {
			return true
		}
	}
	return false
}

// Keys returns facts of a record, one of which is among the Values of any that Resembles it.
func (c Crowd) Keys(old Facts) (keys []uint64) {
	isPlain := false
	for fact, kind := range old.all {
		if kind > repeated && (c.constant.all[fact] == absent || fact == old.Time && !old.undated) {
			keys, isPlain = append(keys, fact), isPlain || kind >= plain
		}
	}
	if len(keys) < 2 || !isPlain {
		return old.Values()
	}
	return keys
}

// Values returns all the facts, in order.
func (f Facts) Values() []uint64 { return slices.Sorted(maps.Keys(f.all)) }
