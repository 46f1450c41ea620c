package filter

import (
	"encoding/binary"
	"math/bits"

	"tidewater/internal/summary"
	"tidewater/internal/transport/wire"
)

// Grade is what a filter stores with a Placed key. A Term has a value instead: a few bytes. Its holder decides what each means.
type Grade int8

const (
	gradeBits = 6
	// Absent is below the grade of every key.
	Absent Grade = -1
	// Top is the highest grade, and that of every key that is not Placed.
	Top Grade = 1<<gradeBits - 1
	// MaxValue is the most bytes of a value.
	MaxValue = 1<<gradeBits - 1
)

// precision is the bits of a key's fingerprint, so one absent key in 2^precision passes. A word is looked up
// in every archive, where each false pass costs an ask, and a word in a place only in the few that are there.
var precision = [summary.Kinds]int{summary.Term: 12, summary.Placed: 8, summary.Prefix: 8, summary.ID: 11}

// A page holds the keys of one range of positions, however many they are. Each kind has a list of its own, in
// Elias-Fano code: its n keys are dealt into n buckets by their hash, and a key costs two bits more than its entry.
//
//	the count of each kind, as varints | for each kind, as bits from the lowest:
//	    for each bucket, a 1 for each of its keys and then a 0
//	    for each key, in that order: fingerprint | grade, if Placed | length of its value, if a Term
//	from the next byte: the value of each Term, in the same order
func entryBits(kind summary.Kind) int {
	if kind.Timed() {
		return precision[kind] + gradeBits
	}
	return precision[kind]
}

// locate returns the bucket and fingerprint of a key. They differ for each owner: archives share their
// common words, so an absent key that resembled one would otherwise pass at many of them together.
func locate(k summary.Key, owner wire.NodeID, buckets int) (bucket int, fingerprint uint32) {
	hash := k.Mix(uint64(owner))
	return int(hash >> 32 * uint64(buckets) >> 32), uint32(hash>>16) & (1<<precision[k.Kind()] - 1)
}

// bucket is the keys of a page among which some key must be.
type bucket struct {
	bits        bitString
	entries     int // the bit at which its kind's entries start
	from, to    int // its own among those
	size, width int // the bits of an entry, and of the fingerprint in that
	fingerprint uint32
	values      []byte
}

// find sets b to the bucket of a key, and reports false for bytes that are no page.
func (b *bucket) find(page []byte, owner wire.NodeID, k summary.Key) bool {
	r := wire.NewReader(page)
	var start, keys, total int
	for kind := range summary.Kinds {
		n := r.Int(len(page))
		if kind == k.Kind() {
			start, keys = total, n
		}
		total += n * (2 + entryBits(kind))
	}
	if r.Err() != nil || (total+7)/8 > r.Len() {
		return false
	}
	b.bits = page[len(page)-r.Len():]
	b.entries, b.size, b.width, b.values = start+2*keys, entryBits(k.Kind()), precision[k.Kind()], b.bits[(total+7)/8:]
	var number int
	number, b.fingerprint = locate(k, owner, keys)
	at := start
	for zeros := number; zeros > 0 && at < b.entries; {
		step := min(zeros, 32, b.entries-at) // no more zeros than bits can lie in it
		zeros, at = zeros-step+bits.OnesCount32(b.bits.get(at, step)), at+step
	}
	b.from = at - start - number
	for b.to = b.from; at < b.entries && b.to < keys && b.bits.get(at, 1) == 1; at++ {
		b.to++
	}
	return b.from <= keys
}

// entry reports whether the ith key of the bucket's kind has its fingerprint, and returns that key's grade or length.
func (b *bucket) entry(i int) (same bool, rest uint32) {
	entry := b.bits.get(b.entries+i*b.size, b.size)
	return entry&(1<<b.width-1) == b.fingerprint, entry >> b.width
}

// Find returns the highest grade that a page of an owner's filter may have for k. Bytes that are no page give Top.
func Find(page []byte, owner wire.NodeID, k summary.Key) Grade {
	var b bucket
	if !b.find(page, owner, k) {
		return Top
	}
	found := Absent
	for i := b.from; i < b.to; i++ {
		switch same, grade := b.entry(i); {
		case !same:
		case k.Kind() != summary.Placed:
			return Top
		default:
			found = max(found, Grade(grade))
		}
	}
	return found
}

// Values calls visit with each value that a page may have for a Term. Bytes that are no page give nil.
func Values(page []byte, owner wire.NodeID, k summary.Key, visit func(value []byte)) {
	var b bucket
	if !b.find(page, owner, k) {
		visit(nil)
		return
	}
	for i, end := 0, 0; i < b.to && b.from < b.to; i++ {
		switch same, size := b.entry(i); {
		case !same || i < b.from:
			end += int(size)
		case end+int(size) > len(b.values):
			visit(nil)
			return
		default:
			visit(b.values[end:][:size])
			end += int(size)
		}
	}
}

type bitString []byte

// get returns n bits, up to 32, that the string has.
func (s bitString) get(at, n int) uint32 {
	if at/8+8 <= len(s) {
		return uint32(binary.LittleEndian.Uint64(s[at/8:]) >> (at % 8) & (1<<n - 1))
	}
	var word [8]byte
	copy(word[:], s[at/8:])
	return uint32(binary.LittleEndian.Uint64(word[:]) >> (at % 8) & (1<<n - 1))
}

// pageWriter gathers the keys of one page.
type pageWriter struct {
	keys   [summary.Kinds][]pageKey
	values []byte
	ends   []int32   // of each bucket in sorted
	sorted []pageKey // the keys of one kind, by bucket
	tail   []byte    // the values in that order
}

type pageKey struct {
	key    summary.Key
	rest   uint32 // its grade, or the length of its value; once it is sorted, its whole entry
	value  int32  // where that starts in values
	bucket int32
}

func (w *pageWriter) add(k summary.Key, grade Grade, value []byte) {
	key := pageKey{key: k, value: int32(len(w.values))}
	switch k.Kind() {
	case summary.Term:
		key.rest, w.values = uint32(len(value)), append(w.values, value...)
	case summary.Placed:
		key.rest = uint32(grade)
	}
	w.keys[k.Kind()] = append(w.keys[k.Kind()], key)
}

// sort deals the keys of one kind into their buckets.
func (w *pageWriter) sort(keys []pageKey, owner wire.NodeID) {
	w.ends, w.sorted = append(w.ends[:0], make([]int32, len(keys)+1)...), append(w.sorted[:0], keys...)
	for i := range keys {
		k := &keys[i]
		number, fingerprint := locate(k.key, owner, len(keys))
		k.bucket, k.rest = int32(number), k.rest<<precision[k.key.Kind()]|fingerprint
		w.ends[number+1]++
	}
	for i := range keys {
		w.ends[i+1] += w.ends[i]
	}
	for _, k := range keys {
		w.sorted[w.ends[k.bucket]] = k
		w.ends[k.bucket]++
	}
}

// flush appends the page, and starts the next.
func (w *pageWriter) flush(dst []byte, owner wire.NodeID) []byte {
	for _, keys := range w.keys {
		dst = binary.AppendUvarint(dst, uint64(len(keys)))
	}
	var held uint64
	var count int
	put := func(value uint32, n int) {
		if held, count = held|uint64(value)<<count, count+n; count >= 32 {
			dst, held, count = binary.LittleEndian.AppendUint32(dst, uint32(held)), held>>32, count-32
		}
	}
	for kind := range summary.Kinds {
		w.sort(w.keys[kind], owner)
		var start int32
		for _, end := range w.ends[:len(w.sorted)] {
			for ; start < end; start++ {
				put(1, 1)
			}
			put(0, 1)
		}
		for _, k := range w.sorted {
			if put(k.rest, entryBits(kind)); kind == summary.Term {
				w.tail = append(w.tail, w.values[k.value:][:k.rest>>precision[kind]]...)
			}
		}
		w.keys[kind] = w.keys[kind][:0]
	}
	for ; count > 0; held, count = held>>8, count-8 {
		dst = append(dst, byte(held))
	}
	dst, w.values, w.tail = append(dst, w.tail...), w.values[:0], w.tail[:0]
	return dst
}
