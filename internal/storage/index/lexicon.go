package index

import (
	"math/bits"
	"slices"

	"tidewater/internal/base/cpu"
)

// lexicon numbers distinct strings from 0. Unlike a map it holds no pointers, so the garbage collector never scans it,
// and it takes a hash that is already known. The zero value is empty.
type lexicon struct {
	slots    []uint64 // hash<<32 | number+1, or 0 if free; at most 3/4 full
	ends     []uint32 // of each string in arena
	arena    []byte
	interned int // the slots in use
}

func (l *lexicon) len() int { return len(l.ends) }

func (l *lexicon) text(n uint32) []byte {
	if n == 0 {
		return l.arena[:l.ends[0]]
	}
	return l.arena[l.ends[n-1]:l.ends[n]]
}

// slotFor returns the slot that holds key, or the free one where it belongs.
func (l *lexicon) slotFor(key Key) *uint64 {
	for i := uint64(key.hash); ; i++ {
		slot := &l.slots[i&uint64(len(l.slots)-1)]
		if *slot == 0 || uint32(*slot>>32) == key.hash && string(l.text(uint32(*slot)-1)) == key.text {
			return slot
		}
	}
}

// intern returns key's number, which is the next one if key is new.
func (l *lexicon) intern(key Key) uint32 {
	if 4*l.interned >= 3*len(l.slots) {
		l.reserve(l.interned + 1)
	}
	slot := l.slotFor(key)
	if *slot == 0 {
		*slot = uint64(key.hash)<<32 | uint64(l.push(key.text)+1)
		l.interned++
	}
	return uint32(*slot) - 1
}

// lexiconSteps is the length of intern's chain of dependent reads: the slot, the string's end, and its text.
const lexiconSteps = 3

// warm prefetches what intern reads in one of those steps, for a key with that hash.
func (l *lexicon) warm(hash uint32, step int) {
	if len(l.slots) == 0 {
		return
	}
	switch slot := &l.slots[int(hash)&(len(l.slots)-1)]; {
	case step == 0:
		cpu.PrefetchLine(slot)
	case *slot == 0:
	case step == 1:
		cpu.PrefetchLine(&l.ends[uint32(*slot)-1])
	default:
		l.warmText(uint32(*slot) - 1)
	}
}

func (l *lexicon) warmText(n uint32) {
	if end := l.ends[n]; end > 0 {
		cpu.PrefetchLine(&l.arena[end-1])
	}
}

// push gives the next number to a string, which intern will not find.
func (l *lexicon) push(text string) uint32 {
	if len(l.arena)+len(text) > cap(l.arena) {
		l.arena = slices.Grow(l.arena, len(l.arena)+len(text))
	}
	l.arena = append(l.arena, text...)
	l.ends = append(roomy(l.ends), uint32(len(l.arena)))
	return uint32(l.len() - 1)
}

// reset empties the lexicon, and keeps its memory.
func (l *lexicon) reset() {
	clear(l.slots)
	l.ends, l.arena, l.interned = l.ends[:0], l.arena[:0], 0
}

// reserve makes slots for n strings, which must be more than it holds.
func (l *lexicon) reserve(n int) {
	old := l.slots
	l.slots = make([]uint64, 1<<bits.Len(uint(n+n/3+1)))
	mask := uint64(len(l.slots) - 1)
	for _, slot := range old {
		if slot == 0 {
			continue
		}
		i := slot >> 32
		for l.slots[i&mask] != 0 {
			i++
		}
		l.slots[i&mask] = slot
	}
}
