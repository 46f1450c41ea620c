package index

import (
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"tidewater/internal/base/radix"
)

// A patch is the docs of one era and size in one square of the curve. A patch with at least two slices' worth of docs is
// crowded, and is put in order of time first: its newest sliceDocs by place, then the next, and so on.
//
// So the order of a segment depends on its own docs alone, and is stored nowhere. A segment with no crowded patch is in
// the order of Place, which is that of all earlier formats.
const (
	sliceDocs = 1 << 14
	// sliceGrowth times the square root of a patch's docs takes its place if that is more. Pages want slices small, and
	// counts want them few.
	sliceGrowth = 32
	// patchBits is how many low bits of a Cell lie within a patch, which is 2.8 by 1.4 degrees.
	patchBits = 19
	// eraShift is how many bits of a Cell lie below its era.
	eraShift = 2*gridBits + 3
)

// sliceSize returns the fewest docs in a slice of a patch that has so many. Tests replace it.
var sliceSize = func(patch int) int { return max(sliceDocs, sliceGrowth*int(math.Sqrt(float64(patch)))) }

// arrangement sorts indexes of places. Every sort is stable for all but a few docs.
type arrangement []Place

func (a arrangement) byPlace(docs []int32) {
	radix.Sort(docs, func(i int32) uint64 { return a[i].Cell }, func(i, j int32) int {
		if a[i].Sort != a[j].Sort {
			return int(bit(a[i].Sort < a[j].Sort))*2 - 1
		}
		return int(i - j)
	})
}

func (a arrangement) newestFirst(docs []int32) {
	radix.Sort(docs, func(i int32) uint64 { return ^radix.Signed(a[i].Sort) }, nil)
}

// Arrange returns the indexes of places in the order of a segment.
func Arrange(places []Place) []int32 {
	a, order := arrangement(places), make([]int32, len(places))
	for i := range order {
		order[i] = int32(i)
	}
	a.byPlace(order)
	arranged := make([]int32, 0, len(order))
	for era := range a.runs(order, eraShift) {
		var sliced [][]int32
		var others []int32
		for patch := range a.runs(era, patchBits) {
			n := len(patch) / sliceSize(len(patch))
			if n < 2 {
				others = append(others, patch...)
				continue
			}
			// Docs that tie in time stay by place, so an archive of dates is sliced by both.
			a.newestFirst(patch)
			for i := range n {
				sliced = append(sliced, patch[len(patch)*i/n:len(patch)*(i+1)/n])
			}
		}
		slices.SortStableFunc(sliced, func(p, q []int32) int { return cmp.Compare(a[q[0]].Sort, a[p[0]].Sort) })
		for _, slice := range sliced {
			a.byPlace(slice)
			arranged = append(arranged, slice...)
		}
		arranged = append(arranged, others...)
	}
	return arranged
}

// runs yields each run of docs whose cells differ only in that many low bits.
func (a arrangement) runs(docs []int32, lowBits int) iter.Seq[[]int32] {
	return func(yield func([]int32) bool) {
		for len(docs) > 0 {
			n := sort.Search(len(docs), func(i int) bool { return a[docs[i]].Cell>>lowBits != a[docs[0]].Cell>>lowBits })
			if !yield(docs[:n]) {
				return
			}
			docs = docs[n:]
		}
	}
}
