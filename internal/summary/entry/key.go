package entry

import (
	"math/bits"

	"github.com/zeebo/xxh3"
)

// Key stands for something that a search may need a record to have. It is a uniform hash, with its Kind in the two lowest bits.
type Key uint64

// Kind says what a key stands for.
type Kind uint8

// The kinds of key.
const (
	Word   Kind = iota // or a tag
	Prefix             // the start of a word
	ID

	Kinds
)

const (
	// Version is that of what keys and entries mean.
	Version = 2

	// SliceBits is how many of a key's first bits say which keepers hold it.
	SliceBits = 5
	// Slices is the number of slices.
	Slices = 1 << SliceBits

	// MinPrefix and maxPrefix bound the lengths, in bytes, at which the start of a word is a key.
	MinPrefix = 4
	maxPrefix = 8
	// The start of stemBytes gives the first stemBits of the keys of all longer ones.
	stemBytes, stemBits = 5, 24
)

// Seeds keep the kinds apart.
const (
	idSeed = iota + 1
	prefixSeed
	periodSeed
)

// golden is an odd multiplier: the top bits of a product depend on all bits of the other factor.
const golden = 0x9e3779b97f4a7c15

func newKey(hash uint64, kind Kind) Key { return Key(hash&^3) | Key(kind) }

// WordKey returns the key of a word, or of a term from record.Record.Tags.
func WordKey(term string) Key { return WordKeyOfHash(xxh3.HashString(term)) }

// WordKeyOfHash is WordKey for a caller that has the term's XXH3 hash.
func WordKeyOfHash(hash uint64) Key { return newKey(hash, Word) }

// EmptyKey returns the key that the empty word has in one slice of a tier. Every record has that word. A run has it once,
// under the key of slice 0.
func EmptyKey(slice int) Key { return Key(slice) << (64 - SliceBits) }

// PrefixKey returns the key that every word with some start has. The start has at least MinPrefix bytes.
func PrefixKey(start string) Key {
	stem := xxh3.HashStringSeed(start[:min(len(start), stemBytes)], prefixSeed)
	return newKey(stem>>(64-stemBits)<<(64-stemBits)|xxh3.HashString(start[:min(len(start), maxPrefix)])>>stemBits, Prefix)
}

// appendPrefixes appends the keys of the starts of a word that are longer than known.
func appendPrefixes(keys []Key, word string, known int) []Key {
	for size := max(known+1, MinPrefix); size <= min(len(word), maxPrefix); size++ {
		keys = append(keys, PrefixKey(word[:size]))
	}
	return keys
}

// IDKey leaves out up to two final digits, so that a hundred serial ids share a key.
func IDKey(id string) Key {
	for range 2 {
		if last := len(id) - 1; last >= 0 && '0' <= id[last] && id[last] <= '9' {
			id = id[:last]
		}
	}
	return newKey(xxh3.HashStringSeed(id, idSeed), ID)
}

// Kind returns what k stands for.
func (k Key) Kind() Kind { return Kind(k & 3) }

// First returns the first n bits of k.
func (k Key) First(n uint8) uint32 { return uint32(uint64(k) >> (64 - n)) }

// Slice returns which slice has k.
func (k Key) Slice() int { return int(k.First(SliceBits)) }

// Stem returns one key for all prefixes with the same first few bytes, and any other key as it is.
func (k Key) Stem() Key {
	if k.Kind() != Prefix {
		return k
	}
	return newKey(uint64(k)>>(64-stemBits)<<(64-stemBits), Prefix)
}

// Mix returns a uniform hash of k that is unrelated for each salt.
func (k Key) Mix(salt uint64) uint64 {
	high, low := bits.Mul64(uint64(k)^(salt+1)*golden, 0xbf58476d1ce4e5b9)
	return (high ^ low) * golden
}
