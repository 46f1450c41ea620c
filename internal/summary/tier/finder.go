package tier

import (
	"runtime"
	"slices"

	"tidewater/internal/base/cpu"
	"tidewater/internal/summary/entry"
)

// Finder tells an owner which keys its own tiers pass, and so every copy of them. A damaged layer passes none.
// It is quickest for keys of one page in a row.
type Finder struct {
	reader
	layer *Layer
	index uint32
	page  pageKeys // of that index in that layer
}

func (f *Finder) passes(l *Layer, k entry.Key) bool {
	if index := k.First(l.Shape.depth); l != f.layer || index != f.index {
		f.careful, f.failed = true, false
		page, _ := f.reader.page(l, index)
		if f.layer, f.index = l, index; f.failed || l.Damaged() {
			page = nil
		}
		f.page.read(page)
	}
	f.last = l
	return f.page.next(&l.Shape, k, 0) >= 0
}

// Absent returns those of some keys, in their own memory, that the layers of one tier do not pass. It calls found with each other.
func (f *Finder) Absent(t *Tier, keys []entry.Key, found func(entry.Key)) []entry.Key {
	absent, done := keys[:0], 0
	f.touch(func() {
		for keys := range slices.Chunk(keys, 4*WarmRun) {
			for _, k := range keys {
				l := t.layers[k.Slice()]
				l.warmSummed(l.bundleAt(k.First(l.Shape.depth)))
			}
			for _, k := range keys {
				f.last = t.layers[k.Slice()]
				f.last.warmSummed(number(f.last.data[f.last.bundleAt(k.First(f.last.Shape.depth)):], 0))
			}
			for _, k := range keys {
				if f.passes(t.layers[k.Slice()], k) {
					found(k)
				} else {
					absent = append(absent, k)
				}
				done++
			}
		}
	})
	f.layer, f.last, f.page = nil, nil, pageKeys{}
	runtime.KeepAlive(t)
	return append(absent, keys[done:]...)
}

// warmSummed prefetches what checking a few bytes takes.
func (l *Layer) warmSummed(at uint32) {
	if at &^= summedBytes - 1; at < l.sumsAt && l.mapped {
		cpu.Prefetch(l.data[at:min(at+summedBytes, l.sumsAt)])
		cpu.Prefetch(l.data[l.sumsAt+at/summedBytes*sumSize:][:1])
	}
}
