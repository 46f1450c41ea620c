package manifest

import (
	"iter"
	"math/bits"

	"tidewater/internal/summary/entry"
)

// maxKeys is the most keys of one pruner. Conditions beyond them may hold.
const maxKeys = 64

// KeySet has one bit for each key of a pruner.
type KeySet uint64

// All yields the number of each key.
func (s KeySet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for ; s != 0 && yield(bits.TrailingZeros64(uint64(s))); s &= s - 1 {
		}
	}
}

// need is the keys that a record must have to match: all of keys and
// kids, or any of them. It has no negation, since a filter can prove a word
// absent from an archive, but never present in each record. The zero need is always met.
type need struct {
	any  bool
	keys KeySet
	kids []need
}

func (n need) trivial() bool { return n.keys == 0 && len(n.kids) == 0 }

// join returns the need for all, or for any, of some needs. It flattens them, so
// that the result has fewer nodes than keys.
func join(anyOf bool, needs ...need) need {
	n := need{any: anyOf}
	for _, kid := range needs {
		switch {
		case kid.trivial() && anyOf:
			return need{}
		case kid.any == anyOf || len(kid.kids) == 0 && bits.OnesCount64(uint64(kid.keys)) <= 1:
			n.keys, n.kids = n.keys|kid.keys, append(n.kids, kid.kids...)
		default:
			n.kids = append(n.kids, kid)
		}
	}
	if n.keys == 0 && len(n.kids) == 1 {
		return n.kids[0]
	}
	return n
}

// refute returns some of the absent keys that are enough to show that n is not
// met, or 0 if it may be met.
func (n *need) refute(absent KeySet) KeySet {
	if !n.any {
		enough := n.keys & absent
		enough &= -enough
		for i := 0; i < len(n.kids) && enough == 0; i++ {
			enough = n.kids[i].refute(absent)
		}
		return enough
	}
	if n.keys&^absent != 0 {
		return 0
	}
	enough := n.keys
	for i := range n.kids {
		more := n.kids[i].refute(absent)
		if more == 0 {
			return 0
		}
		enough |= more
	}
	return enough
}

// maxRetries bounds the work of latest, whatever the query and the spans.
const maxRetries = 2 * entry.FewSpans

// latest returns the latest second, up to by, that a record of one tier which meets n can cover, by what is known of its keys.
func (n *need) latest(t *inTier, by int64) int64 {
	retries := maxRetries
	return n.latestWithin(t, by, &retries)
}

func (n *need) latestWithin(t *inTier, by int64, retries *int) int64 {
	if n.any && !n.trivial() {
		latest := entry.Never
		for key := range n.keys.All() {
			latest = max(latest, t.latestWith(key, by))
		}
		for i := range n.kids {
			latest = max(latest, n.kids[i].latestWithin(t, by, retries))
		}
		return latest
	}
	// Each part in turn moves the time back to one that suits it, until the time suits all. Each of those times is a bound.
	for ; ; *retries-- {
		before := by
		for key := range n.keys.All() {
			by = t.latestWith(key, by)
		}
		for i := range n.kids {
			by = n.kids[i].latestWithin(t, by, retries)
		}
		if by == before || by == entry.Never || *retries <= 0 || len(n.kids) == 0 {
			return t.latestTogether(n.keys, by)
		}
	}
}
