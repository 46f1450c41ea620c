package filter

import (
	"math"
	"math/bits"
)

const registerBits = 12

// Counter estimates the number of distinct keys in a stream to within about 2%,
// so that a layer can be sized without holding its keys. It is a HyperLogLog.
type Counter [1 << registerBits]uint8

// Add counts a key.
func (c *Counter) Add(k Key) {
	register := &c[k>>(64-registerBits)]
	*register = max(*register, uint8(bits.LeadingZeros64(uint64(k)<<registerBits))+1)
}

// Count returns the estimate, which is zero only if nothing was added.
func (c *Counter) Count() int {
	const m = float64(len(c))
	var sum, empty float64
	for _, rank := range c {
		sum += math.Ldexp(1, -int(rank))
		if rank == 0 {
			empty++
		}
	}
	estimate := 0.7213 * m * m / sum
	if estimate < 3*m && empty > 0 {
		estimate = m * math.Log(m/empty)
	}
	return int(math.Ceil(estimate))
}
