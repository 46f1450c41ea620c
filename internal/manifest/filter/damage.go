package filter

import (
	"runtime"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewater/internal/vfs"
)

// A layer's file can rot or be cut short long after it was opened. So Open leaves
// on the heap a checksum of each PageSize bytes, and no page is believed without
// its own. The Merkle tree could do the same for a dozen SHA-256 sums a look-up.

func checksum(block []byte) uint32 { return uint32(xxh3.Hash(block)) }

func checksums(data []byte) []uint32 {
	sums := make([]uint32, 0, len(data)/PageSize+1)
	for block := range slices.Chunk(data, PageSize) {
		sums = append(sums, checksum(block))
	}
	return sums
}

// Damaged reports whether a read has found the layer changed since it was opened.
// Its holder should then replace it. Its sound pages still answer.
func (l *Layer) Damaged() bool { return l.damaged.Load() }

// read runs check, which reads l.data, and reports whether it returned true.
func (l *Layer) read(check func() bool) (sound bool) {
	if !vfs.Touch(func() { sound = check() }) || !sound {
		l.damaged.Store(true)
	}
	runtime.KeepAlive(l)
	return sound
}

// lookUp reports whether k's page passes it, which counts only if the page is sound.
func (l *Layer) lookUp(k Key) (passes, sound bool) {
	var page [PageSize]byte // a copy, so that the bytes checked are the bytes used
	sound = l.read(func() bool {
		at := k.page(l.ref.Pages)
		page = [PageSize]byte(l.data[at*PageSize:])
		return l.sums[at] == checksum(page[:])
	})
	return k.in(page[:]), sound
}

// intact reports whether the bytes from one offset up to another are as they were.
func (l *Layer) intact(from, to int) bool {
	for at := from / PageSize; at*PageSize < to; at++ {
		if l.sums[at] != checksum(l.data[at*PageSize:min((at+1)*PageSize, len(l.data))]) {
			return false
		}
	}
	return true
}
