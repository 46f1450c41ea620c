package cpu

import "testing"

func TestBothWaysFindEachSpecialByteInEachPlace(t *testing.T) {
	for n := range 64 * 256 {
		at, c := n%64, byte(n/64)
		var bytes [64]byte
		for i := range bytes {
			bytes[i] = '!'
		}
		bytes[at] = c
		var want uint64
		if c < ' ' || c == '"' || c == '\\' {
			want = 1 << at
		}
		for _, find := range []func(*[64]byte) (uint64, uint64){Specials, specialWords} {
			if got, high := find(&bytes); got != want || (high != 0) != (c >= 0x80) {
				t.Fatalf("%#x at %d: %x and %x", c, at, got, high)
			}
		}
	}
}
