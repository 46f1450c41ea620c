package tier

import (
	"tidewater/internal/base/cpu"
	"tidewater/internal/summary/entry"
)

// WarmRun is how many look-ups are worth waiting for memory for at once.
const WarmRun = 8

// LookUp is a key that is about to be looked up in a slice, which may be nil.
type LookUp struct {
	Slice *Slice
	Key   entry.Key
}

// Warm prefetches what some look-ups will read, and their paths if it is told to, in steps, so that their cache misses overlap.
func (p *Prover) Warm(run []LookUp, paths bool) {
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
			l.warm(l.bundleAt(u.Key.First(l.Shape.depth)), 2*bundleSize)
			if l.Shape.Warm(); paths {
				l.warmPath(u.Key, u.Slice.Layers[i+1:])
			}
		}
	}
	for _, u := range run {
		for _, l := range u.Slice.layers() {
			p.warmPages(l, u.Key)
		}
	}
}

// warm prefetches some bytes, if the layer has them.
func (l *Layer) warm(at, n uint32) {
	switch {
	case uint64(at)+uint64(n) > uint64(l.sumsAt):
	case l.file == nil:
		cpu.Prefetch(l.data[at : at+n])
	default:
		l.file.Prefetch(l.at+uint64(at), uint64(n))
	}
}

func (l *Layer) warmPath(k entry.Key, above []*Layer) {
	top := uint8(entry.SliceBits + 1)
	if len(above) > 0 {
		top = max(top, above[0].Shape.depth)
	}
	for depth := l.Shape.depth - l.omitted; depth >= top; depth-- {
		l.warm(l.nodeAt(depth, k.First(depth)^1), DigestSize)
	}
}

func (r *reader) warmPages(l *Layer, k entry.Key) {
	const mostBytes = 256
	if l.file != nil && !l.file.Holds(l.at+uint64(l.bundleAt(k.First(l.Shape.depth))), 2*bundleSize) {
		return
	}
	r.careful = false
	r.begin()
	bundle := r.bytes(l, l.bundleAt(k.First(l.Shape.depth)), 2*bundleSize)
	l.warm(number(bundle, 0), min(number(bundle, 2)-number(bundle, 0), mostBytes))
	l.warm(l.listsAt+number(bundle, 1)*listSize, min((number(bundle, 3)-number(bundle, 1))*listSize, mostBytes))
}
