package index

import (
	"cmp"
	"slices"
)

const (
	// CutSegments is the most segments in one cut, unless there is memory for more. The disk holds them twice until it ends.
	CutSegments = 6
	// cutDepth is how many times over they must cover their stretch of the order, on average.
	cutDepth = 2.5
)

// Overlapping is a segment that a cut may take.
type Overlapping struct {
	Bounds   *Bounds
	Size     int64
	Fullness float64
}

// cover is the part of the order of all docs that a candidate covers, counted in the marks of all candidates.
type cover struct{ candidate, from, to int }

func coversOf(candidates []Overlapping, regions *Regions) []cover {
	covers, each := make([]cover, len(candidates)), make([][]uint64, len(candidates))
	for i, c := range candidates {
		each[i] = regions.Keys(c.Bounds)
	}
	keys := slices.Concat(each...)
	slices.Sort(keys)
	for i, own := range each {
		covers[i].candidate = i
		covers[i].from, _ = slices.BinarySearch(keys, own[0])
		covers[i].to, _ = slices.BinarySearch(keys, own[len(own)-1])
	}
	return covers
}

// CutLimit bounds the inputs of a cut.
type CutLimit struct {
	Least, Most int // segments
	Bytes       int64
	// Hopeful supposes that their terms and postings will not all fall in one piece. If they do, the cut is ErrTooLarge.
	Hopeful bool
}

// Deepest is CutLimit.Deepest for a cut of the usual width, which is sure to fit its pieces.
func Deepest(candidates []Overlapping, regions *Regions, room int64) (chosen []int) {
	return CutLimit{Most: CutSegments, Bytes: room}.Deepest(candidates, regions)
}

// Deepest returns the indexes of the group of candidates that overlap most deeply, if they pass cutDepth and are within
// the limit. It tries each with those most like it, of which the earlier come first.
func (l CutLimit) Deepest(candidates []Overlapping, regions *Regions) (chosen []int) {
	all := coversOf(candidates, regions)
	best, like := float64(cutDepth), slices.Clone(all)
	for _, first := range all {
		distance := func(s cover) int {
			return max(s.from-first.from, first.from-s.from) + max(s.to-first.to, first.to-s.to)
		}
		slices.SortFunc(like, func(a, b cover) int { return cmp.Or(distance(a)-distance(b), a.candidate-b.candidate) })
		var group []int
		var bytes int64
		from, to, covered, fullness := first.from, first.to, 0, 0.0
		for _, s := range like[:min(len(like), l.Most)] {
			if fullness, bytes = fullness+candidates[s.candidate].Fullness, bytes+candidates[s.candidate].Size; fullness > 1 && !l.Hopeful || bytes > l.Bytes {
				break
			}
			group, covered = append(group, s.candidate), covered+s.to-s.from
			from, to = min(from, s.from), max(to, s.to)
			if depth := float64(covered) / float64(to-from+1); depth > best && len(group) >= l.Least {
				best, chosen = depth, group
			}
		}
	}
	return chosen
}
