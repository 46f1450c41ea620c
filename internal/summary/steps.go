package summary

import (
	"slices"
	"sort"

	"tidewater/internal/base/radix"
	"tidewater/internal/model/record"
)

// MaxSteps is the most spans in Steps.
const MaxSteps = 64

const second = 1_000_000

// Steps are spans in order that do not touch. Each record has one that holds both its start and
// its sort time. They bound the sort times of the records that start by some date.
type Steps []record.Span

func roundUp(t record.Time) record.Time { return roundDown(t + second - 1) }

func roundDown(t record.Time) record.Time { return t - (t%second+second)%second }

func stepOf(r *record.Record) record.Span {
	return record.Span{Start: roundDown(min(r.Span.Start, r.Sort)), End: roundUp(max(r.Span.Start, r.Sort))}
}

// With returns steps that cover both s and o, which are s itself if that does.
func (s Steps) With(o Steps) Steps {
	if !slices.ContainsFunc(o, s.lack) {
		return s
	}
	return slices.Concat(s, o).normalize()
}

func (s Steps) lack(span record.Span) bool {
	at := sort.Search(len(s), func(i int) bool { return s[i].End >= span.End })
	return at == len(s) || s[at].Start > span.Start
}

// normalize sorts any spans in place, and closes the shortest gaps until few enough are left.
func (s Steps) normalize() Steps {
	radix.Sort(s, func(step record.Span) uint64 { return radix.Signed(step.Start) }, nil)
	if s = s.closeGaps(0); len(s) <= MaxSteps {
		return s
	}
	gaps := make([]record.Time, len(s)-1)
	for i := range gaps {
		gaps[i] = s[i+1].Start - s[i].End
	}
	slices.Sort(gaps)
	return s.closeGaps(gaps[len(gaps)-MaxSteps])
}

func (s Steps) closeGaps(upTo record.Time) Steps {
	kept := s[:0]
	for _, span := range s {
		if last := len(kept) - 1; last >= 0 && span.Start-kept[last].End <= upTo {
			kept[last] = kept[last].Union(span)
		} else {
			kept = append(kept, span)
		}
	}
	return kept
}
