package manifest

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"

	"tidewater/internal/summary/entry"
)

// staging keeps large runs in scratch files until a fold takes them as inputs. Allocating hundreds of megabytes at once
// can stall the whole process, so they never pass through the heap. It is safe for concurrent use.
type staging struct {
	files *files

	mu   sync.Mutex
	last int
	held map[int]*inputs // each has one run
}

// stage is a summary.Stage.
func (s *staging) stage(fill func(io.Writer) error) (entry.Run, error) {
	s.mu.Lock()
	s.last++
	number := s.last
	s.mu.Unlock()
	one := &inputs{files: s.files, scratch: []string{fmt.Sprintf("staged-%d.run", number)}}
	run, err := one.create(one.scratch[0], fill)
	if err != nil {
		one.clear()
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if one.runs = []entry.Run{run}; s.held == nil {
		s.held = map[int]*inputs{}
	}
	s.held[number] = one
	return run, nil
}

// take returns what has the file of a run, which the caller clears, or nil if the run is not staged.
func (s *staging) take(run entry.Run) *inputs {
	s.mu.Lock()
	defer s.mu.Unlock()
	for number, one := range s.held {
		if &one.runs[0][0] == &run[0] {
			delete(s.held, number)
			return one
		}
	}
	return nil
}

// clear lets go of the runs that were not taken.
func (s *staging) clear() {
	for _, number := range slices.Sorted(maps.Keys(s.held)) {
		s.held[number].clear()
	}
	s.held = nil
}

// merge is entry.Merge on up to so many cores.
func (s *staging) merge(out io.Writer, width int, runs []entry.Run) error {
	splice := entry.Splicer(out)
	return bySlice(width, func(_, slice int) (entry.Run, error) {
		return s.stage(func(part io.Writer) error { return entry.MergeSlice(part, slice, runs) })
	}, func(slice int, part entry.Run) error {
		defer s.take(part).clear()
		return splice(slice, part)
	})
}
