package filter

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"tidewater/internal/summary"
	"tidewater/internal/transport/wire"
)

// Grade is what a filter stores with a key. Its holder decides what that means.
type Grade int8

const (
	gradeBits = 6
	// Absent is below the grade of every key.
	Absent Grade = -1
	// Top is the highest grade, and that of every key whose kind has no time.
	Top Grade = 1<<gradeBits - 1
)

// precision is the bits of a key's fingerprint, so one absent key in 2^precision passes. A word is looked up
// in every archive, where each false pass costs an ask, and a word in a place only in the few that are there.
var precision = [summary.Kinds]int{summary.Term: 12, summary.Placed: 8, summary.Prefix: 8, summary.ID: 11}

// A page holds the keys of one range of positions, however many they are. Each kind has a list of its own, in
// Elias-Fano code: its n keys are dealt into n buckets by their hash, and a key costs two bits more than its entry.
//
//	the count of each kind, as varints | for each kind, as bits from the lowest:
//	    for each bucket, a 1 for each of its keys and then a 0
//	    for each key, in that order: fingerprint | grade, if its kind has times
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

// Find returns the highest grade that a page of an owner's filter may have for k. Bytes that are no page give Top.
func Find(page []byte, owner wire.NodeID, k summary.Key) Grade {
	r := wire.NewReader(page)
	var start, keys, total int
	for kind := range summary.Kinds {
		n := r.Int(len(page))
		if kind == k.Kind() {
			start, keys = total, n
		}
		total += n * (2 + entryBits(kind))
	}
	list := bitString(r.Take((total + 7) / 8))
	if r.Done() != nil {
		return Top
	}
	bucket, fingerprint := locate(k, owner, keys)
	at, end := start, start+2*keys
	for zeros := bucket; zeros > 0 && at < end; {
		step := min(zeros, 32, end-at) // no more zeros than bits can lie in it
		zeros, at = zeros-step+bits.OnesCount32(list.get(at, step)), at+step
	}
	found, size, width := Absent, entryBits(k.Kind()), precision[k.Kind()]
	for i := at - start - bucket; at < end && 0 <= i && i < keys && list.get(at, 1) == 1; at, i = at+1, i+1 {
		switch entry := list.get(end+i*size, size); {
		case entry&(1<<width-1) != fingerprint:
		case size == width:
			return Top
		default:
			found = max(found, Grade(entry>>width))
		}
	}
	return found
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
	keys    [summary.Kinds][]gradedKey
	entries []uint64 // each bucket, above its entry
}

type gradedKey struct {
	key   summary.Key
	grade Grade
}

// flush appends the page, and starts the next.
func (w *pageWriter) flush(dst []byte, owner wire.NodeID) []byte {
	for _, keys := range w.keys {
		dst = binary.AppendUvarint(dst, uint64(len(keys)))
	}
	var held uint64
	var count int
	put := func(value uint32, n int) {
		for held, count = held|uint64(value)<<count, count+n; count >= 8; held, count = held>>8, count-8 {
			dst = append(dst, byte(held))
		}
	}
	for kind, keys := range w.keys {
		size := entryBits(summary.Kind(kind))
		w.entries = w.entries[:0]
		for _, k := range keys {
			bucket, fingerprint := locate(k.key, owner, len(keys))
			entry := (uint64(k.grade)<<precision[kind] | uint64(fingerprint)) & (1<<size - 1)
			w.entries = append(w.entries, uint64(bucket)<<32|entry)
		}
		slices.Sort(w.entries)
		for bucket, rest := uint64(0), w.entries; bucket < uint64(len(keys)); bucket++ {
			for ; len(rest) > 0 && rest[0]>>32 == bucket; rest = rest[1:] {
				put(1, 1)
			}
			put(0, 1)
		}
		for _, entry := range w.entries {
			put(uint32(entry), size)
		}
		w.keys[kind] = keys[:0]
	}
	put(0, 7)
	return dst
}
