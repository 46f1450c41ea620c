package cpu

import (
	"math/rand/v2"
	"testing"
)

func TestBothWaysOfComparingBytesAgreeWithALoop(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for n := range 4096 {
		var bytes [64]byte
		_, _ = random.Read(bytes[:])
		var below, above uint64
		for i, b := range bytes {
			if b < byte(n) {
				below |= 1 << i
			} else if b > byte(n) {
				above |= 1 << i
			}
		}
		for _, compare := range []func(*[64]byte, byte) (uint64, uint64){CompareBytes, compareWords} {
			if b, a := compare(&bytes, byte(n)); b != below || a != above {
				t.Fatalf("%v against %d: %x and %x", bytes, byte(n), b, a)
			}
		}
	}
}
