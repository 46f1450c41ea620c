package writeorder

import (
	"iter"
	"slices"
	"time"

	"tidewater/internal/model/idset"
)

const (
	// A finished turn stays in recentTurns until it is recentFor older than every request in progress,
	// unless there are more than mostRecent ids.
	recentFor  = time.Second
	mostRecent = 1 << 18
	// mostListed is the most ids under which a turn is listed there. A larger one is compared with every other.
	mostListed = 1024
)

// recentTurns finds, by id, the turns that are not over or finished a moment ago.
// Comparing each write with all of those would make a backlog feed itself.
type recentTurns struct {
	byID     map[uint64]*listing
	large    []*turn
	size     int       // the ids of all its turns, and one for each
	finished []*turn   // those still listed, in order
	dropped  time.Time // when the last one that is no longer listed finished
}

// listing is a link in the chain of the turns that have one id, latest first.
type listing struct {
	turn *turn
	next *listing
}

// drop takes when the oldest request in progress arrived.
func (r *recentTurns) drop(oldest time.Time) {
	for len(r.finished) > 0 && (oldest.Sub(r.finished[0].at) > recentFor || r.size > mostRecent) {
		r.remove(r.finished[0])
		r.dropped, r.finished[0] = r.finished[0].at, nil
		r.finished = r.finished[1:]
	}
}

func (r *recentTurns) add(t *turn) {
	if r.size += len(t.ids) + 1; len(t.ids) > mostListed {
		r.large = append(r.large, t)
		return
	}
	if r.byID == nil {
		r.byID = map[uint64]*listing{}
	}
	listings := make([]listing, len(t.ids))
	for i, id := range t.ids {
		listings[i] = listing{t, r.byID[id]}
		r.byID[id] = &listings[i]
	}
}

func (r *recentTurns) remove(t *turn) {
	if r.size -= len(t.ids) + 1; len(t.ids) > mostListed {
		r.large = slices.DeleteFunc(r.large, func(other *turn) bool { return other == t })
		return
	}
	for _, id := range t.ids {
		first := r.byID[id]
		link := &first
		for (*link).turn != t {
			link = &(*link).next
		}
		if *link = (*link).next; first == nil {
			delete(r.byID, id)
		} else {
			r.byID[id] = first
		}
	}
}

// sharing yields the listed turns that have one of ids, with repeats.
func (r *recentTurns) sharing(ids idset.Set) iter.Seq[*turn] {
	return func(yield func(*turn) bool) {
		for _, id := range ids {
			for l := r.byID[id]; l != nil; l = l.next {
				if !yield(l.turn) {
					return
				}
			}
		}
		for _, t := range r.large {
			if t.ids.Overlaps(ids) && !yield(t) {
				return
			}
		}
	}
}
