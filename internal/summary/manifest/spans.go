package manifest

import (
	"encoding/binary"
	"math/bits"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

// A tier's value for a term is its [summary.Usage], with the spans rounded out to marks. A mark is a range of ages
// before the tier's epoch: a second up to 512 s, and then a 256th of each doubling. Negative marks are the same after
// the epoch. Numbers are varints, and the value's end ends the list.
//
//	neighbours, unless the tier is fresh | only if the first mark is negative: 0 | how far below 0 it is
//	for each run of marks, the newest first: (its first, less the last before)<<1 + whether it has more | how many more
//
// Fresh tiers are sent with every version, so their values are kept short. They have few of the rare words that
// neighbours help with. Many hold one write, so no runs stands for the run of mark 0 alone.
const (
	markBits = 8
	// maxMark is beyond the age of any record, and far from overflowing a time.
	maxMark = 33 << markBits
	// runBytes is the most that one run takes.
	runBytes = 6
	// mostNeighbours is how many bits of neighbours are still worth their bytes.
	mostNeighbours = 48
)

// markOf returns the mark of an age in seconds.
func markOf(age int64) int {
	if age < 0 {
		return ^markOf(^age)
	}
	shift := max(bits.Len64(uint64(age))-markBits-1, 0)
	return shift<<markBits + int(age>>shift)
}

// leastAge returns the first of a mark's ages.
func leastAge(mark int) int64 {
	if mark < 0 {
		return -leastAge(-mark)
	}
	shift := max(mark>>markBits-1, 0)
	return int64(mark-shift<<markBits) << shift
}

// appendValue encodes a usage for a tier. Runs that do not fit are joined to the last that does.
func appendValue(dst []byte, u *summary.Usage, epoch record.Time, fresh bool) []byte {
	full, neighbours := len(dst)+filter.MaxValue-2*runBytes, u.Neighbours
	if bits.OnesCount64(uint64(neighbours)) > mostNeighbours {
		neighbours = summary.AllNeighbours
	}
	if !fresh {
		dst = neighbours.Append(dst)
	}
	start := len(dst)
	mark := func(t record.Time) int { return markOf(int64((epoch - t) / second)) }
	for spans, before := u.Spans(), -1; len(spans) > 0; {
		first, last := mark(spans[0].End), mark(spans[0].Start)
		for spans = spans[1:]; len(spans) > 0 && (len(dst) > full || mark(spans[0].End) <= last+1); spans = spans[1:] {
			last = max(last, mark(spans[0].Start))
		}
		if first == 0 && last == 0 && len(spans) == 0 && len(dst) == start {
			break
		}
		if first <= before {
			dst, before = binary.AppendUvarint(append(dst, 0), uint64(-first)), first-1
		}
		if step := uint64(first-before) << 1; last == first {
			dst = binary.AppendUvarint(dst, step)
		} else {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, step|1), uint64(last-first))
		}
		before = last
	}
	return dst
}

// readValue appends the spans of a value, the newest first. Nil, and bytes that make no sense, stand for every use.
func (t *tier) readValue(spans []record.Span, value []byte, fresh bool) ([]record.Span, summary.Neighbours) {
	r, epoch, start, neighbours := wire.NewReader(value), t.epoch(), len(spans), summary.AllNeighbours
	if !fresh {
		neighbours = summary.ReadNeighbours(&r)
	}
	if r.Len() == 0 {
		spans = append(spans, record.Span{Start: epoch, End: epoch})
	}
	for mark := -1; r.Len() > 0 && r.Err() == nil && mark < maxMark; {
		step := r.Int(4 * maxMark)
		if step == 0 {
			mark = -r.Int(maxMark) - 1
			continue
		}
		first := mark + step>>1
		if mark = first; step&1 != 0 {
			mark += r.Int(2 * maxMark)
		}
		spans = append(spans, record.Span{Start: epoch - record.Time(leastAge(mark+1)-1)*second, End: epoch - record.Time(leastAge(first))*second})
	}
	if r.Done() != nil || value == nil || len(spans) == start {
		return append(spans[:start], record.Span{Start: never, End: whenever}), summary.AllNeighbours
	}
	return spans, neighbours
}

// latestIn returns the latest time in any of some spans that is no later than by, or never.
func latestIn(spans []record.Span, by record.Time) record.Time {
	latest := never
	for _, s := range spans {
		if s.Start <= by {
			latest = max(latest, s.End)
		}
	}
	return min(latest, by)
}
