package tier

import "math/bits"

// A mark is a time, as a rounded age before the epoch of its tier.

// maxAge is more seconds than lie between any two records.
const maxAge = 1 << 40

// futureBits gives the step of marks after the epoch, which are negative: about 18 hours. Few records are there,
// but they fill the first page of a busy bay, so their marks must tell them apart.
const futureBits = 16

// markOf returns the mark that has a time. A later time never has a higher mark.
func (s *Shape) markOf(time int64, precision uint8) int64 {
	age := s.epoch - time
	if age < 0 {
		return age >> futureBits
	}
	age >>= s.grain
	shift := max(bits.Len64(uint64(age))-int(precision)-1, 0)
	return int64(shift)<<precision + age>>shift
}

// latestOf returns the latest time of a mark. It saturates, far from any record's time and from overflow.
func (s *Shape) latestOf(mark int64, precision uint8) int64 {
	if mark < 0 {
		return s.epoch - max(mark, -maxAge>>futureBits)<<futureBits
	}
	shift := max(mark>>precision-1, 0)
	if shift+int64(s.grain) > 41 {
		return s.epoch - maxAge
	}
	return s.epoch - min((mark-shift<<precision)<<shift<<s.grain, maxAge)
}

// putMark writes a mark that may be negative: 0 is an escape for those.
func putMark(w *bitWriter, mark int64, order uint8) {
	if w.number(uint64(max(mark+1, 0)), order); mark < 0 {
		w.number(uint64(^mark), 14)
	}
}

func getMark(r *bitReader, order uint8) int64 {
	if v := r.number(order); v > 0 {
		return int64(v) - 1
	}
	return ^int64(r.number(14))
}
