package tier

import (
	"runtime"
	"slices"

	"tidewater/internal/summary/entry"
)

// Finder tells an owner which keys its own tiers pass, and so every copy of them. A damaged layer passes none, and nor does
// a page that is not in memory. It is quickest for keys of one page in a row.
type Finder struct {
	reader
	layer *Layer
	index uint32
	page  pageKeys // of that index in that layer
}

func (f *Finder) passes(l *Layer, k entry.Key) bool {
	if index := k.First(l.Shape.depth); l != f.layer || index != f.index {
		f.careful = true
		f.begin()
		page, _ := f.reader.page(l, index)
		if f.layer, f.index = l, index; f.failed || f.missed || l.Damaged() {
			page = nil
		}
		f.page.read(page)
	}
	return f.page.next(&l.Shape, k, 0) >= 0
}

// Find calls found with those of some keys that the layers of one tier pass, and overwrites the keys. It leaves out any for
// which it would have to wait for the disk once stop says so.
func (f *Finder) Find(t *Tier, keys []entry.Key, stop func() bool, found func(entry.Key)) {
	const rounds = 3 // a bundle, then its page, and one for a page that has left the cache meanwhile
	defer runtime.KeepAlive(t)
	defer f.End()
	defer func() { f.layer = nil }() // which would keep its file open
	for round, last := 0, false; len(keys) > 0; round++ {
		again := keys[:0]
		for run := range slices.Chunk(keys, 4*WarmRun) {
			for _, k := range run {
				l := t.layers[k.Slice()]
				l.warm(l.bundleAt(k.First(l.Shape.depth)), 2*bundleSize)
			}
			for _, k := range run {
				f.warmPages(t.layers[k.Slice()], k)
			}
			f.layer = nil // its page was in the room that warming has used
			for _, k := range run {
				if f.passes(t.layers[k.Slice()], k) {
					found(k)
				} else if f.missed {
					again = append(again, k)
				}
			}
		}
		if keys = again; last || len(keys) == 0 {
			return
		}
		last = !f.awaitIfIdle(stop) || round == rounds-1
	}
}
