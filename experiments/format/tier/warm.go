package tier

import "tidewater/internal/base/cpu"

// WarmRun is how many proofs a keeper waits for memory for at once.
const WarmRun = 8

// Warm prefetches what the proofs of a key will read of some slices, in steps, so that their cache misses overlap.
func Warm(run []*Slice, k Key) {
	for _, s := range run {
		cpu.PrefetchAt(&s.Layers[0])
		for i := range s.Path {
			cpu.PrefetchAt(&s.Path[i])
		}
	}
	for _, step := range [...]func(*Layer, Key){(*Layer).warmFields, (*Layer).warmShape, (*Layer).warmIndex, (*Layer).warmPages} {
		for _, s := range run {
			for _, l := range s.Layers {
				step(l, k)
			}
		}
	}
}

func (l *Layer) warmFields(Key) {
	cpu.PrefetchAt(&l.shape)
	cpu.PrefetchAt(&l.nodes)
	cpu.PrefetchAt(&l.digests)
}

func (l *Layer) warmShape(Key) { cpu.PrefetchAt(l.shape) }

func (l *Layer) warmIndex(k Key) {
	cpu.PrefetchAt(&l.pages[k.first(l.shape.Depth)&(1<<(l.shape.Depth-l.sliceBits)-1)])
	for level := l.stored - l.sliceBits; level > 0; level-- {
		cpu.PrefetchAt(&l.nodes[1<<level|(k.first(l.sliceBits+level)^1)&(1<<level-1)])
	}
}

// warmPages fetches the pages under the key's lowest stored node, since their digests must be computed.
func (l *Layer) warmPages(k Key) {
	const lineBytes = 64
	count := uint32(1) << (l.shape.Depth - l.stored)
	first := k.first(l.shape.Depth) & (1<<(l.shape.Depth-l.sliceBits) - 1) &^ (count - 1)
	for _, p := range l.pages[first:][:count] {
		cpu.Prefetch(l.data[p.at:min(int(p.at)+lineBytes, len(l.data))])
	}
	if from, to := l.pages[first].firstList, l.pages[first+count].firstList; from < to {
		cpu.Prefetch(l.digests[from*DigestSize : to*DigestSize])
		cpu.PrefetchAt(&l.lists[from])
	}
}
