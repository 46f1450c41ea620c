package tier

import (
	"encoding/binary"
	"math/bits"
)

// bitWriter packs numbers from the lowest bit of each byte.
type bitWriter struct {
	bytes []byte
	n     int // bits written
}

func (w *bitWriter) reset() { w.bytes, w.n = w.bytes[:0], 0 }

// put writes the low bits of v, up to 56.
func (w *bitWriter) put(v uint64, width int) {
	v &= 1<<width - 1
	at := w.n / 8
	if used := w.n % 8; used > 0 {
		v = v<<used | uint64(w.bytes[at])
	}
	w.n += width
	w.bytes = binary.LittleEndian.AppendUint64(w.bytes[:at], v)[:(w.n+7)/8]
}

func (w *bitWriter) flag(set bool) bool {
	if set {
		w.put(1, 1)
	} else {
		w.put(0, 1)
	}
	return set
}

// number writes an exponential Golomb code of some order.
func (w *bitWriter) number(v uint64, order uint8) {
	v += 1 << order
	low := bits.Len64(v) - 1
	w.put(1<<(low-int(order)), low-int(order)+1)
	w.put(v, low)
}

func numberBits(v uint64, order uint8) int { return 2*bits.Len64(v+1<<order) - 1 - int(order) }

func (w *bitWriter) append(o *bitWriter) {
	r := readBits(o.bytes)
	for left := o.n; left > 0; left -= 56 {
		w.put(r.get(min(left, 56)), min(left, 56))
	}
}

// bitReader reads what a bitWriter wrote. It reads zeros past the end, and then reports a fault.
type bitReader struct {
	bytes []byte
	last  uint64 // the last eight of those, or all
	at    int
}

func readBits(b []byte) bitReader {
	if len(b) >= 8 {
		return bitReader{bytes: b, last: binary.LittleEndian.Uint64(b[len(b)-8:])}
	}
	r := bitReader{bytes: b}
	for i, c := range b {
		r.last |= uint64(c) << (8 * i)
	}
	return r
}

func (r *bitReader) fail() { r.at = 8*len(r.bytes) + 1 }

func (r *bitReader) failed() bool { return r.at > 8*len(r.bytes) }

func (r *bitReader) peek() uint64 {
	if r.at>>3+8 <= len(r.bytes) {
		return binary.LittleEndian.Uint64(r.bytes[r.at>>3:]) >> (r.at & 7)
	}
	return r.last >> uint(r.at-8*max(len(r.bytes)-8, 0))
}

func (r *bitReader) get(width int) uint64 {
	v := r.peek() & (1<<(width&63) - 1)
	r.at += width
	return v
}

func (r *bitReader) flag() bool {
	at := uint(r.at)
	r.at++
	return at>>3 < uint(len(r.bytes)) && r.bytes[at>>3]>>(at&7)&1 != 0
}

// maxNumberBits is more than any number in a tier has.
const maxNumberBits = 32

func (r *bitReader) number(order uint8) uint64 {
	next := r.peek()
	zeros := bits.TrailingZeros64(next)
	low := zeros + int(order)
	if low > maxNumberBits {
		r.fail()
		return 0
	}
	r.at += zeros + 1
	if next >>= (zeros + 1) & 63; zeros+low >= 56 {
		next = r.peek()
	}
	r.at += low
	return next&(1<<(low&63)-1) + 1<<(low&63) - 1<<(order&63)
}
