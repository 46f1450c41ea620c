package tier

import (
	"tidewater/internal/base/cpu"
	"tidewater/internal/base/vfs"
	"tidewater/internal/summary/entry"
)

// WarmRun is how many look-ups are worth waiting for memory for at once.
const WarmRun = 8

// LookUp is a key that is about to be looked up in a slice, which may be nil.
type LookUp struct {
	Slice *Slice
	Key   entry.Key
}

// Warm prefetches what the proofs of some look-ups will read, in steps, so that their cache misses overlap.
func Warm(run []LookUp) {
	for _, u := range run {
		for _, l := range u.Slice.layers() {
			cpu.PrefetchStart(l, 128)
		}
		if u.Slice != nil {
			cpu.PrefetchStart(u.Slice.Top(), 192)
		}
	}
	for _, u := range run {
		for i, l := range u.Slice.layers() {
			cpu.Prefetch(l.data[l.bundleAt(u.Key.First(l.Shape.depth)):][:2*bundleSize])
			l.Shape.Warm()
			l.warmPath(u.Key, u.Slice.Layers[i+1:])
		}
	}
	vfs.Touch(func() {
		for _, u := range run {
			for _, l := range u.Slice.layers() {
				l.warmPages(u.Key)
			}
		}
	})
}

func (l *Layer) warmPath(k entry.Key, above []*Layer) {
	top := uint8(entry.SliceBits + 1)
	if len(above) > 0 {
		top = max(top, above[0].Shape.depth)
	}
	for depth := l.Shape.depth - l.omitted; depth >= top; depth-- {
		cpu.Prefetch(l.data[l.nodeAt(depth, k.First(depth)^1):][:DigestSize])
	}
}

func (l *Layer) warmPages(k entry.Key) {
	const mostBytes = 256
	warm := func(from, to uint32) {
		if from < to && int64(to) <= int64(len(l.data)) {
			cpu.Prefetch(l.data[from:min(to, from+mostBytes)])
		}
	}
	bundle := l.data[l.bundleAt(k.First(l.Shape.depth)):]
	warm(number(bundle, 0), number(bundle, 2))
	warm(l.listsAt+number(bundle, 1)*listSize, l.listsAt+number(bundle, 3)*listSize)
}
