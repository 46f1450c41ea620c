package query

import (
	"maps"
	"slices"
)

// Archives says which archives a search covers. The zero value covers all.
type Archives struct {
	Only   []string // if there are any, no others are searched
	Except []string // not searched, even if Only names them too
}

// Has reports whether an archive is searched.
func (a Archives) Has(archive string) bool {
	return (len(a.Only) == 0 || slices.Contains(a.Only, archive)) && !slices.Contains(a.Except, archive)
}

// Among returns those of a set of archives that are searched, in order. It changes the set.
func (a Archives) Among(set map[string]bool) []string {
	for _, archive := range a.Except {
		delete(set, archive)
	}
	if len(a.Only) == 0 {
		return slices.Sorted(maps.Keys(set))
	}
	named := slices.DeleteFunc(slices.Clone(a.Only), func(archive string) bool { return !set[archive] })
	slices.Sort(named)
	return slices.Compact(named)
}

// Of returns those of some archives that are searched, in the order given.
func (a Archives) Of(archives []string) []string {
	set := make(map[string]bool, len(archives))
	for _, archive := range archives {
		set[archive] = true
	}
	searched := a.Among(set)
	return slices.DeleteFunc(slices.Clone(archives), func(archive string) bool {
		_, found := slices.BinarySearch(searched, archive)
		return !found
	})
}

// In returns what q asks of the records of one archive. It has no node of the kind Archive.
func (q *Query) In(archive string) *Query {
	switch {
	case q.Op == Archive:
		return Constant(q.Test.HasString(archive, nil))
	case !q.Has(Archive):
		return q
	}
	c := &Query{Op: q.Op, Kids: make([]*Query, len(q.Kids))}
	for i, kid := range q.Kids {
		c.Kids[i] = kid.In(archive)
	}
	return c
}

// Excludes reports whether the name of an archive proves that none of its records matches q.
func (q *Query) Excludes(archive string) bool { return !q.mayGive(true, archive) }

// mayGive reports whether Match may give that result for some record of an archive.
func (q *Query) mayGive(result bool, archive string) bool {
	switch q.Op {
	case Archive:
		return q.Test.HasString(archive, nil) == result
	case Not:
		return q.Kids[0].mayGive(!result, archive)
	case And, Or:
		oneIsEnough := (q.Op == Or) == result
		return oneIsEnough == slices.ContainsFunc(q.Kids, func(k *Query) bool { return k.mayGive(result, archive) == oneIsEnough })
	}
	return true
}
