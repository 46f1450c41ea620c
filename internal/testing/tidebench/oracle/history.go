package oracle

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sync"

	"tidewater/internal/local/corpus"
)

// Never is the moment of an acknowledgement that did not come. Moments are microseconds since 1970.
const Never = math.MaxInt64

// Change is the write of one record after the corpus was loaded.
type Change struct {
	corpus.Version
	Delete      bool
	Sent, Acked int64
}

// A life says when a version may have been, and when it must have been, its record's content.
// A write takes effect at some moment between its sending and its acknowledgement.
type life struct {
	corpus.Version
	sent, acked int64
	threatened  int64 // the first sending of a write that may have come after it
	gone        int64 // the first acknowledgement of a write that surely came after it
}

// shows says whether the search had to see the version, or was free to.
func (l *life) shows(s *Search) truth {
	switch {
	case l.sent > s.Ended || l.gone < s.Began:
		return no
	case l.acked < min(s.AsOf, s.Began) && l.threatened > s.Ended:
		return yes
	}
	return unsure
}

// history holds the changes of each archive, by index.
type history [][]Change

func newHistory(archives int, changes []Change) history {
	h, sizes := make(history, archives), make([]int, archives)
	for i := range changes {
		sizes[changes[i].Archive]++
	}
	for archive, size := range sizes {
		h[archive] = make([]Change, 0, size)
	}
	for _, change := range changes {
		h[change.Archive] = append(h[change.Archive], change)
	}
	var sorting sync.WaitGroup
	for _, changes := range h {
		sorting.Go(func() { slices.SortFunc(changes, func(a, b Change) int { return cmp.Compare(a.Index, b.Index) }) })
	}
	sorting.Wait()
	return h
}

// between returns the archive's changes with indexes in [from, to).
func (h history) between(archive int, from, to uint64) []Change {
	find := func(index uint64) int {
		at, _ := slices.BinarySearchFunc(h[archive], index, func(c Change, index uint64) int { return cmp.Compare(c.Index, index) })
		return at
	}
	return h[archive][find(from):max(find(from), find(to))]
}

// lives yields every version of a record, given all of its changes.
func (o *Oracle) lives(key corpus.Key, loaded bool, changes []Change) iter.Seq[life] {
	return func(yield func(life) bool) {
		if loaded && (o.only == nil || o.only(key)) && !yield(lifeOf(&Change{Version: corpus.Version{Key: key}, Sent: math.MinInt64, Acked: o.loaded}, changes)) {
			return
		}
		for i := range changes {
			if !changes[i].Delete && !yield(lifeOf(&changes[i], changes)) {
				return
			}
		}
	}
}

func lifeOf(write *Change, all []Change) life {
	l := life{write.Version, write.Sent, write.Acked, Never, Never}
	for i := range all {
		other := &all[i]
		if other != write && other.Acked >= write.Sent {
			l.threatened = min(l.threatened, other.Sent)
		}
		if other.Sent > write.Acked {
			l.gone = min(l.gone, other.Acked)
		}
	}
	return l
}
