package index

import (
	"cmp"
	"slices"
)

const (
	// CutSegments is the most segments in one cut. The disk holds them twice until it ends.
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

// Deepest returns the indexes of the group of candidates that overlap most deeply, if they pass cutDepth and take at most room
// bytes. It tries each with those most like it, of which the earlier come first.
func Deepest(candidates []Overlapping, regions *Regions, room int64) (chosen []int) {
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
		for _, s := range like[:min(len(like), CutSegments)] {
			// All their terms and postings might fall in one piece.
			if fullness, bytes = fullness+candidates[s.candidate].Fullness, bytes+candidates[s.candidate].Size; fullness > 1 || bytes > room {
				break
			}
			group, covered = append(group, s.candidate), covered+s.to-s.from
			from, to = min(from, s.from), max(to, s.to)
			if depth := float64(covered) / float64(to-from+1); depth > best {
				best, chosen = depth, group
			}
		}
	}
	return chosen
}
