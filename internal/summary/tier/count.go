package tier

import (
	"math/bits"

	"tidewater/internal/summary/entry"
)

// A page ends with how many records have each of its words. Those numbers only weigh the words of a search, and prove
// nothing. Release 0.5.0 reads no further than the values, and writes no counts.
//
//	count:  0 (one record),  or  1 | its Rough, less 2
//
// The zeros at the end are left out, so a page of words that occur once is no longer for them.

// Rough is a number of records. It is exact up to 32, and then has 16 steps for each doubling.
type Rough uint16

// maxRough stands for more records than any archive has.
const maxRough Rough = steps * 40

const stepBits, steps, roughOrder = 4, 1 << 4, 2

// RoughOf returns the nearest to a number.
func RoughOf(records int64) Rough {
	shift := max(bits.Len64(uint64(records))-1-stepBits, 0)
	return Rough(min(int64(steps*shift)+(records+1<<shift>>1)>>shift, int64(maxRough)))
}

// Records returns the number that r stands for.
func (r Rough) Records() int64 {
	shift := max(int(r)/steps-1, 0)
	return int64(int(r)-steps*shift) << shift
}

func putCounts(w *bitWriter, counts []Rough) {
	for len(counts) > 0 && counts[len(counts)-1] <= 1 {
		counts = counts[:len(counts)-1]
	}
	for _, n := range counts {
		if w.flag(n > 1) {
			w.number(uint64(n-2), roughOrder)
		}
	}
}

// count returns about how many records have a word, by its page.
func (s *Shape) count(page []byte, k entry.Key) int64 {
	var keys pageKeys
	keys.read(page)
	at := keys.next(s, k, 0)
	if at < 0 {
		return 0
	}
	r, list, n := &keys.values, 0, uint64(0)
	for i := 0; i < keys.counts[entry.Word] && !r.failed(); i++ {
		s.readValue(r, &Want{}, &Finding{}, &list, nil)
	}
	for range at + 1 {
		if n = 1; r.flag() {
			n = 2 + r.number(roughOrder)
		}
	}
	return Rough(min(n, uint64(maxRough))).Records()
}

// Count returns about how many records of a slice's tiers have a word, deleted ones included. It reports false if a layer is
// damaged, or if it has Missed. It never waits for the disk. The caller calls End.
func (p *Prover) Count(s *Slice, word entry.Key) (sum int64, ok bool) {
	p.careful = true
	ok = p.read(s.Layers, func() {
		for _, l := range s.Layers {
			if page, _ := p.page(l, word.First(l.Shape.depth)); len(page) <= maxPageBytes {
				sum += l.Shape.count(page, word)
			}
		}
	})
	return sum, ok
}
