// Package mutate damages messages at random but repeatably, so that `go test` alone gives each decoder a short fuzzing.
// Only tests use it.
package mutate

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// copies is how many damaged copies of one example Add adds.
const copies = 400

// Of returns a copy of b with one to three faults. Most keep its length, and so the lengths of nested fields, which
// lets the fault reach the innermost decoder.
func Of(random *rand.Rand, b []byte) []byte {
	b = slices.Clone(b)
	for range 1 + random.IntN(3) {
		if len(b) == 0 {
			break
		}
		switch at := random.IntN(len(b)); random.IntN(12) {
		case 0:
			b = b[:at]
		case 1:
			b = slices.Insert(b, at, b[at:at+random.IntN(len(b)-at+1)]...)
		case 2:
			b = slices.Insert(b, at, slices.Repeat([]byte{0xff}, 1+random.IntN(9))...) // makes a varint huge
		case 3, 4:
			b[at] = []byte{0, 1, 0x7f, 0x80, 0xff}[random.IntN(5)]
		case 5, 6:
			b[at] += byte(random.IntN(9) - 4)
		case 7, 8:
			b[at] = byte(random.Uint32())
		default:
			b[at] ^= 1 << random.IntN(8)
		}
	}
	return b
}

// Add adds one example to the corpus of a fuzz test whose arguments are all byte slices, and damaged copies of it.
func Add(f *testing.F, example ...[]byte) {
	random := rand.New(rand.NewPCG(1, uint64(len(example[0]))))
	for i := range 1 + copies {
		args := make([]any, len(example))
		for j, b := range example {
			if args[j] = b; i > 0 && i%len(example) == j {
				args[j] = Of(random, b)
			}
		}
		f.Add(args...)
	}
}
