package corpus

import (
	"math"
	"slices"
	"strconv"
	"sync"
)

// Word is a rank in the vocabulary that all archives share (1 is the commonest), a place name, or a label:
// a sample code or the like that one record alone holds. Different Words have different spellings.
type Word uint64

// Frequencies follow Zipf's law up to the knee and fall faster after it, without end, which gives a Heaps
// exponent near 0.5. With the labels, 50 million records hold about 5.5 million distinct words.
const (
	knee           = 10_000
	tailExponent   = 1.9
	totalWeight    = 10.8987 // the harmonic number of the knee, plus the tail's 1/(tailExponent-1)
	wordsPerRecord = 25
	labelRate      = 0.06
	labelBit       = 1 << 63
	placeBit       = 1 << 62
)

// ranks draws a rank up to the knee, or 0 for the tail.
var ranks = sync.OnceValue(func() Lottery {
	weights := make([]float64, knee+1)
	weights[0] = 1 / (tailExponent - 1)
	for rank := 1; rank <= knee; rank++ {
		weights[rank] = 1 / float64(rank)
	}
	return NewLottery(weights)
})

func tailWord(d *Dice) Word {
	return 1 + Word(min(knee*math.Exp(math.Log(1-d.Float())/(1-tailExponent)), 1<<60))
}

// English returns the Word of a readable word of the vocabulary, or 0.
func English(spelling string) Word { return Word(slices.Index(english, spelling) + 1) }

// NewLabel returns a label that, but for a chance in billions, no other stream gives.
func NewLabel(d *Dice) Word { return Word(labelBit | d.Uint64()>>6) }

// IsLabel reports whether w is a label and so has no rank.
func (w Word) IsLabel() bool { return w&labelBit != 0 }

// PlaceName returns the name by which records of the Field corpus mention a bay.
func PlaceName(bay int) Word { return Word(placeBit | bay) }

// IsPlaceName reports whether w names a bay and so has no rank.
func (w Word) IsPlaceName() bool { return w&placeBit != 0 }

// RankSeen returns the rank of the word that the whole corpus is expected to hold this many times.
func (c *Corpus) RankSeen(times float64) Word {
	rank := float64(c.Records) * wordsPerRecord / totalWeight / times
	if rank > knee {
		rank = knee * math.Pow(rank/knee, 1/tailExponent)
	}
	return Word(max(1, rank))
}

// Append appends the spelling: English for the commonest words, made-up syllables for the rest, and for
// labels a code whose second character is a digit.
func (w Word) Append(dst []byte) []byte { return w.appendFrom(dst, spellings()) }

func (w Word) appendFrom(dst []byte, known *[knee + 1]spelling) []byte {
	if w > knee || cap(dst)-len(dst) < len(spelling{}) {
		return w.spell(dst)
	}
	s := &known[w]
	*(*spelling)(dst[len(dst):cap(dst)]) = *s
	return dst[:len(dst)+int(s[len(s)-1])]
}

// spelling is a word's letters, and in the last byte their number.
type spelling [16]byte

var spellings = sync.OnceValue(func() *[knee + 1]spelling {
	all := new([knee + 1]spelling)
	for w := Word(1); w <= knee; w++ {
		s := &all[w]
		s[len(s)-1] = byte(len(s[: len(w.spell(s[:0])) : len(s)-1]))
	}
	return all
})

func (w Word) spell(dst []byte) []byte {
	const consonants, vowels, endings = "bdfghjklmnprstvz", "aeiou", "klmnrstx"
	const syllables = uint64(len(consonants) * len(vowels))
	n := uint64(w)
	switch {
	case w.IsLabel():
		n &^= labelBit
		return strconv.AppendUint(append(dst, 'a'+byte(n%26), '0'+byte(n/26%10)), n/260, 36)
	case w.IsPlaceName():
		return append((w - placeBit + knee).spell(dst), "haven"...)
	case n <= uint64(len(english)):
		return append(dst, english[n-1]...)
	}
	// Each syllable is shifted by those before it, so that a prefix says nothing about the rank.
	var shift uint64
	for ; n > 0; n /= syllables {
		s := (n + shift) % syllables
		dst = append(dst, consonants[s/5], vowels[s%5])
		shift = scramble(shift+s+golden) >> 8
	}
	return append(dst, endings[shift%uint64(len(endings))])
}

func (w Word) String() string { return string(w.Append(nil)) }
