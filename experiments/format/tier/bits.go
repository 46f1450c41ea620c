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
	r := bitReader{bytes: o.bytes}
	for left := o.n; left > 0; left -= 56 {
		w.put(r.get(min(left, 56)), min(left, 56))
	}
}

// bitReader reads what a bitWriter wrote. It reads zeros past the end, and then reports a fault.
type bitReader struct {
	bytes []byte
	at    int
}

func (r *bitReader) fail() { r.at = 8*len(r.bytes) + 1 }

func (r *bitReader) failed() bool { return r.at > 8*len(r.bytes) }

func (r *bitReader) peek() uint64 {
	if r.at/8+8 <= len(r.bytes) {
		return binary.LittleEndian.Uint64(r.bytes[r.at/8:]) >> (r.at % 8)
	}
	var word [8]byte
	copy(word[:], r.bytes[min(r.at/8, len(r.bytes)):])
	return binary.LittleEndian.Uint64(word[:]) >> (r.at % 8)
}

func (r *bitReader) get(width int) uint64 {
	v := r.peek() & (1<<width - 1)
	r.at += width
	return v
}

func (r *bitReader) flag() bool { return r.get(1) == 1 }

// maxNumberBits is more than any number in a tier has.
const maxNumberBits = 32

func (r *bitReader) number(order uint8) uint64 {
	zeros := bits.TrailingZeros64(r.peek())
	low := zeros + int(order)
	if low > maxNumberBits {
		r.fail()
		return 0
	}
	r.at += zeros + 1
	return r.get(low) + 1<<low - 1<<order
}
