package keeper

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/storage/vfs"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/wire"
)

// A large layer is written to a pack of its own as it arrives. Small ones wait
// on the heap and share a pack, so that a node has dozens of files, not thousands.
const (
	packName  = "%016x.layers"
	tidyEvery = 10 * time.Second
	// Under writes most small layers are soon replaced, so a shared pack is
	// written only once in packEvery, unless heapBytes are waiting.
	packEvery = time.Minute
	heapBytes = 1 << 20
	// Packs are merged when more than maxSmallPacks are under smallPack.
	smallPack     = 1 << 20
	maxSmallPacks = 8
	// repackBytes bounds what one tidying copies from old packs.
	repackBytes = 4 << 20
	// leftoverFor is how long layers of an earlier run wait for a manifest to name them.
	leftoverFor = 2 * time.Minute
)

// disk is the keeper's account of its files.
type disk struct {
	packs    []*pack
	lastPack uint64
	// The bytes on the heap that wait for a pack, and those that never will.
	onHeap, transient int64
	nextPack          time.Duration
	leftover          map[entry]slot
}

// scan opens the packs of an earlier run, and removes those that a crash tore.
func (k *Keeper) scan() error {
	names, err := k.cfg.FS.List(".")
	k.leftover = map[entry]slot{}
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, packName, &number); err != nil {
			continue
		}
		k.lastPack = max(k.lastPack, number)
		p, slots, err := openPack(k.cfg.FS, name)
		if err != nil {
			k.check(k.cfg.FS.Remove(name))
			continue
		}
		k.packs = append(k.packs, p)
		for _, s := range slots {
			k.leftover[s.entry] = s
		}
	}
	return err
}

// check counts a disk error, and reports whether there was none. The keeper
// carries on: the work is tried again, and meanwhile costs only asks.
func (k *Keeper) check(err error) bool {
	if err != nil {
		k.stats.DiskErrors++
	}
	return err == nil
}

func (k *Keeper) account(copies []copyOf, sign int64) {
	for _, c := range copies {
		size := sign * int64(c.ref.Size())
		k.stats.Layers += sign
		k.stats.Bytes += size
		switch {
		case c.pack != nil:
			c.pack.live += size
		case c.lasting:
			k.onHeap += size
		default:
			k.transient += size
		}
	}
}

// restore holds a layer that an earlier run left, if it is sound.
func (k *Keeper) restore(e entry) bool {
	c, err := k.leftover[e].open()
	delete(k.leftover, e)
	if k.check(err) {
		k.put(e.owner, c)
	}
	return err == nil
}

// packWriter is a pack that is being written.
type packWriter struct {
	name string
	vfs.File
}

func (k *Keeper) create(entries ...entry) (*packWriter, error) {
	k.lastPack++
	name := fmt.Sprintf(packName, k.lastPack)
	file, err := k.cfg.FS.Create(name)
	if err != nil {
		return nil, err
	}
	w := &packWriter{name, file}
	if _, err := w.Write(appendDirectory(nil, entries)); err != nil {
		k.discard(w)
		return nil, err
	}
	return w, nil
}

func (k *Keeper) discard(w *packWriter) { k.check(errors.Join(w.Close(), k.cfg.FS.Remove(w.name))) }

// closePack closes and maps a pack. The next tidying removes it unless a layer in it is held.
func (k *Keeper) closePack(w *packWriter) ([]slot, bool) {
	closed := k.check(w.Close())
	if closed {
		if p, slots, err := openPack(k.cfg.FS, w.name); k.check(err) {
			k.packs = append(k.packs, p)
			return slots, true
		}
	}
	k.check(k.cfg.FS.Remove(w.name))
	return nil, false
}

// store adds a chunk to a fetch, and reports whether there was room for it.
func (k *Keeper) store(f *fetch, data []byte) bool {
	f.got += len(data)
	if len(data) == f.ref.Size() {
		f.heap = bytes.Clone(data)
		return k.onHeap < 4*heapBytes // only a failing disk lets it come to that
	}
	var err error
	if f.file == nil {
		f.file, err = k.create(f.entry)
	}
	if err == nil {
		_, err = f.file.Write(data)
	}
	return k.check(err)
}

// finish checks a layer that has all come, and reports whether it is now held.
// An error says that it is not the layer that its owner signed.
func (k *Keeper) finish(f *fetch) (held bool, err error) {
	c := copyOf{ref: f.ref}
	if f.file == nil {
		c.layer, err = manifest.OpenLayer(f.ref, f.heap, nil)
	} else {
		slots, ok := k.closePack(f.file)
		if f.file = nil; !ok {
			return false, nil
		}
		c, err = slots[0].open()
	}
	if err == nil {
		k.put(f.owner, c)
	}
	return err == nil, err
}

// tidy drops the copies whose time is up, fetches the damaged ones again, and moves
// those on the heap, or in packs that are small or mostly dead, to a new pack.
func (k *Keeper) tidy() {
	if k.now > leftoverFor {
		k.leftover = nil
	}
	expired := func(c copyOf) bool { return c.until != 0 && c.until <= k.now }
	damaged := func(c copyOf) bool { return c.layer.Damaged() }
	for i := range k.owners {
		id := wire.NodeID(i)
		k.drop(id, expired)
		if k.drop(id, damaged) {
			k.stats.Rejected++
			k.pursue(id)
		}
	}
	if len(k.leftover) > 0 { // it is not yet known which packs are dead
		k.repack(nil)
		return
	}
	k.repack(k.worthMerging())
	k.packs = slices.DeleteFunc(k.packs, func(p *pack) bool {
		if p.live == 0 {
			k.check(k.cfg.FS.Remove(p.name))
			p.release()
		}
		return p.live == 0
	})
}

// drop forgets some of an owner's copies, and reports whether there were any.
func (k *Keeper) drop(id wire.NodeID, unwanted func(copyOf) bool) bool {
	found := slices.ContainsFunc(k.copies(id), unwanted)
	if found {
		k.edit(id, func(copies []copyOf) []copyOf { return slices.DeleteFunc(copies, unwanted) })
	}
	return found
}

func (k *Keeper) worthMerging() (merged []*pack) {
	packs := slices.SortedStableFunc(slices.Values(k.packs), func(a, b *pack) int { return cmp.Compare(a.live, b.live) })
	fragmented := len(packs) > maxSmallPacks && packs[maxSmallPacks].live < smallPack
	var total int64
	for _, p := range packs {
		if p.live > 0 && total < repackBytes && (p.live < p.size/2 || fragmented && p.live < smallPack) {
			merged, total = append(merged, p), total+p.live
		}
	}
	return merged
}

// repack writes one pack with the copies that are on the heap or in old.
func (k *Keeper) repack(old []*pack) {
	if k.onHeap == 0 && len(old) == 0 || k.onHeap <= heapBytes && k.now < k.nextPack {
		return
	}
	var entries []entry
	var copies []copyOf
	for i := range k.owners {
		for _, c := range k.copies(wire.NodeID(i)) {
			if c.pack == nil && c.lasting || slices.Contains(old, c.pack) {
				entries, copies = append(entries, entry{wire.NodeID(i), c.ref}), append(copies, c)
			}
		}
	}
	w, err := k.create(entries...)
	if !k.check(err) {
		return
	}
	var buf []byte
	for _, c := range copies {
		for at := 0; at < c.ref.Size(); at += chunkSize {
			buf = c.layer.AppendChunk(buf[:0], at, chunkSize)
			if _, err := w.Write(buf); !k.check(err) {
				k.discard(w)
				return
			}
		}
	}
	slots, closed := k.closePack(w)
	if closed {
		k.nextPack = k.now + packEvery
	}
	for i, s := range slots {
		if c, err := s.take(copies[i]); k.check(err) {
			k.put(s.owner, c)
		}
	}
}
