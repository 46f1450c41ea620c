package summary

import (
	"math/bits"

	"github.com/zeebo/xxh3"

	"tidewater/internal/model/record"
	"tidewater/internal/summary/cells"
)

// Key stands for something that a search may need a record to have. Keys that one
// search needs together have the same position, or nearly, and so share a page of a filter.
//
//	position, a uniform hash (40 bits) | kind (2) | place (22), for a Placed key
type Key uint64

// Kind says what a key stands for.
type Kind uint8

// The kinds of key.
const (
	Term   Kind = iota // a word or a tag
	Placed             // a term in a record that touches one place
	Prefix             // the start of a word
	ID

	Kinds
)

const (
	// PositionBits is how many of a key's high bits are its position.
	PositionBits = 40
	lowBits      = 64 - PositionBits
	// SliceBits is how many of those say which keepers hold it. All of a term's keys are in one slice.
	SliceBits = 4
	// Slices is the number of slices.
	Slices = 1 << SliceBits

	// MinPrefix and maxPrefix bound the lengths, in bytes, at which the start of a word is a key.
	MinPrefix = 4
	maxPrefix = 8
	// The start of stemBytes gives the first stemBits of the position of all longer ones.
	stemBytes, stemBits = 5, 24
)

// Seeds keep the kinds apart.
const (
	idSeed = iota + 1
	prefixSeed
)

func newKey(hash uint64, kind Kind) Key {
	return Key(hash>>lowBits<<lowBits) | Key(kind)<<cells.PlaceBits
}

// splice returns the first n bits of high, and the rest of low.
func splice(high uint64, n int, low uint64) uint64 { return high>>(64-n)<<(64-n) | low>>n }

// golden is an odd multiplier: the top bits of a product depend on all bits of the other factor.
const golden = 0x9e3779b97f4a7c15

// Mix returns a uniform hash of k that is unrelated for each salt.
func (k Key) Mix(salt uint64) uint64 {
	high, low := bits.Mul64(uint64(k)^(salt+1)*golden, 0xbf58476d1ce4e5b9)
	return (high ^ low) * golden
}

// TermKey returns the key of a word, or of a term from record.Record.Tags.
func TermKey(term string) Key { return newKey(xxh3.HashString(term), Term) }

// At returns the key of a term in one place.
func (k Key) At(p cells.Place) Key {
	return newKey(splice(uint64(k), SliceBits, k.Mix(uint64(p.Tile()))), Placed) | Key(p)
}

// PrefixKey returns the key that every word with some start has. The start has at least MinPrefix bytes.
func PrefixKey(start string) Key {
	stem := xxh3.HashStringSeed(start[:min(len(start), stemBytes)], prefixSeed)
	return newKey(splice(stem, stemBits, xxh3.HashString(start[:min(len(start), maxPrefix)])), Prefix)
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
func (k Key) Kind() Kind { return Kind(k >> cells.PlaceBits & 3) }

// Timed reports whether keys of this kind say when they are used.
func (k Kind) Timed() bool { return k <= Placed }

// Place returns the place of a Placed key.
func (k Key) Place() cells.Place { return cells.Place(k & (1<<cells.PlaceBits - 1)) }

// Slice returns which slice has k.
func (k Key) Slice() int { return int(k >> (64 - SliceBits)) }

// Stem returns one key for all prefixes with the same first few bytes, and any other key as it is.
func (k Key) Stem() Key {
	if k.Kind() != Prefix {
		return k
	}
	return newKey(splice(uint64(k), stemBits, 0), Prefix)
}

// The first bytes of the terms that stand for tags.
var (
	instrumentMark = record.InstrumentTerm("")[0]
	keywordMark    = record.KeywordTerm("")[0]
)

// ListOf returns the gap that hides the list which has a tag, or 0 if no list has such terms.
func ListOf(term string) Gaps {
	switch {
	case term == "":
		return 0
	case term[0] == instrumentMark:
		return AnyInstrument
	case term[0] == keywordMark:
		return AnyKeyword
	}
	return 0
}
