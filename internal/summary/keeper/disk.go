package keeper

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// A large layer is written to a pack of its own as it arrives. Small ones wait
// on the heap and share a pack, so that a node has dozens of files, not thousands.
const (
	packName  = "%016x.layers"
	tidyEvery = 10 * time.Second
	// Under writes most small layers are soon replaced, so in a large alliance a shared pack is
	// written only once in packEvery, unless heapBytes are waiting.
	packEvery = time.Minute
	heapBytes = 2 << 20
	// maxOnHeap is how many may wait at all. Only a failing disk lets it come to that.
	maxOnHeap = 16 * heapBytes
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
	// The bytes on the heap that wait for a pack, and those of layers that are not listed.
	onHeap, transient int64
	nextPack          time.Duration
	leftover          map[wire.NodeID][]slot
}

// scan opens the packs of an earlier run, and removes those that a crash tore. It loads their layers now, since a
// Tick must not wait for the disk.
func (k *Keeper) scan() error {
	names, err := k.cfg.FS.List(".")
	k.leftover = map[wire.NodeID][]slot{}
	for _, name := range names {
		var number uint64
		k.gaveUp = k.gaveUp || name == spareFile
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
			s.loaded, s.err = s.load()
			k.leftover[s.owner], p.live = append(k.leftover[s.owner], s), p.live+int64(s.size)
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
		size := sign * c.size
		k.stats.Layers += sign
		k.stats.Bytes += size
		switch {
		case c.pack != nil:
			c.pack.live += size
		case c.until == 0:
			k.onHeap += size
		default:
			k.transient += size
		}
	}
}

// restore reports whether an earlier run left a sound copy of a layer, which is then held on top of those below.
func (k *Keeper) restore(id layerID, below *tier.Name) bool {
	same := func(s slot) bool { return s.layerID == id }
	left := k.leftover[id.owner]
	at := slices.IndexFunc(left, same)
	if at < 0 {
		return false
	}
	s := left[at]
	l, err := s.loaded, s.err
	if k.forget(id.owner, same); k.check(err) {
		k.put(id.owner, copyOf{Slice: manifest.SliceNamed(k, id.owner, id.slice, below).With(l), pack: s.pack})
	}
	return err == nil
}

// forget gives up some of the layers of an owner's that an earlier run left.
func (k *Keeper) forget(id wire.NodeID, unwanted func(slot) bool) {
	left := slices.DeleteFunc(k.leftover[id], func(s slot) bool {
		if !unwanted(s) {
			return false
		}
		s.pack.live -= int64(s.size)
		return true
	})
	if delete(k.leftover, id); len(left) > 0 {
		k.leftover[id] = left
	}
}

// save writes and maps a pack. The next tidying removes it unless a layer in it is held.
func (k *Keeper) save(layers ...ownedLayer) []slot {
	k.lastPack++
	name := fmt.Sprintf(packName, k.lastPack)
	file, err := k.cfg.FS.Create(name)
	if !k.check(err) {
		return nil
	}
	if err := writePack(file, layers); k.check(errors.Join(err, file.Close())) {
		if p, slots, err := openPack(k.cfg.FS, name); k.check(err) {
			k.packs = append(k.packs, p)
			return slots
		}
	}
	k.check(k.cfg.FS.Remove(name))
	return nil
}

// hold takes the top of a slice, which has been fetched, and reports whether there was room for it.
func (k *Keeper) hold(id wire.NodeID, s *tier.Slice) bool {
	c := copyOf{Slice: s, pack: k.borrowed}
	if c.pack == nil && s.Top().Size() > maxOffer {
		slots := k.save(ownedLayer{id, s.Top()})
		if slots == nil {
			return false
		}
		l, err := slots[0].load()
		if !k.check(err) {
			return false
		}
		s.Layers[len(s.Layers)-1], c.pack = l, slots[0].pack
	} else if k.onHeap > maxOnHeap {
		return false
	}
	k.put(id, c)
	return true
}

// Save writes the layers that wait on the heap to the disk, for a node that is about to stop.
func (k *Keeper) Save() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.nextPack = 0
	k.repack(nil)
}

// tidy drops the copies whose time is up, fetches the damaged ones again, and moves
// those on the heap, or in packs that are small or mostly dead, to a new pack.
func (k *Keeper) tidy() {
	for id := range k.leftover {
		k.forget(id, func(s slot) bool {
			return k.now > leftoverFor || int(id) < len(k.owners) && k.owners[id].manifest != nil && !k.owners[id].lists(s.name)
		})
	}
	expired := func(c copyOf) bool { return c.until != 0 && c.until <= k.now }
	damaged := func(c copyOf) bool { return slices.ContainsFunc(c.Layers, (*tier.Layer).Damaged) }
	for i := range k.owners {
		id := wire.NodeID(i)
		k.drop(id, expired)
		if k.drop(id, damaged) {
			k.stats.Rejected++
			k.pursue(id)
		}
		if o := &k.owners[i]; o.restsAt != 0 && o.restsAt <= k.now {
			o.restsAt = 0
			k.pursue(id)
		}
		if o := &k.owners[i]; o.helpsUntil != 0 && o.helpsUntil <= k.now {
			o.helpsUntil = 0
			k.relist(id)
		}
	}
	k.repack(k.inMemory(k.worthMerging()))
	k.packs = slices.DeleteFunc(k.packs, func(p *pack) bool {
		if p.live == 0 {
			k.check(k.cfg.FS.Remove(p.name))
			p.release()
		}
		return p.live == 0
	})
}

func (k *Keeper) worthMerging() (merged []*pack) {
	packs := slices.SortedStableFunc(slices.Values(k.packs), func(a, b *pack) int { return cmp.Compare(a.live, b.live) })
	fragmented := len(packs) > maxSmallPacks && packs[maxSmallPacks].live < smallPack
	var total int64
	for _, p := range packs {
		if p.live > 0 && total < repackBytes && (p.live < p.size*3/4 || fragmented && p.live < smallPack) {
			merged, total = append(merged, p), total+p.live
		}
	}
	return merged
}

// inMemory returns some packs if their layers can be copied with no wait for the disk. If not it sends for them, and has
// the next Tick try again.
func (k *Keeper) inMemory(packs []*pack) []*pack {
	if len(packs) == 0 || k.onHeap <= heapBytes && k.now < k.nextPack {
		return nil
	}
	var f tier.Fetcher
	for _, l := range k.layersOf(packs) {
		f.ForStore(l.Layer)
	}
	if !f.Fetch(tier.AtOnce) {
		k.nextTidy = k.now + tidyEvery/20
		return nil
	}
	return packs
}

// layersOf returns the copies that are on the heap or in some packs.
func (k *Keeper) layersOf(packs []*pack) (layers []ownedLayer) {
	for i := range k.owners {
		for slice := range k.owners[i].held.all {
			for _, c := range k.owners[i].copies(slice) {
				if c.until == 0 && (c.pack == nil || slices.Contains(packs, c.pack)) {
					layers = append(layers, ownedLayer{wire.NodeID(i), c.Top()})
				}
			}
		}
	}
	return layers
}

// repack writes one pack with the copies that are on the heap or in old.
func (k *Keeper) repack(old []*pack) {
	if k.onHeap == 0 && len(old) == 0 || k.onHeap <= heapBytes && k.now < k.nextPack {
		return
	}
	layers := k.layersOf(old)
	if len(layers) == 0 {
		return
	}
	for i, s := range k.save(layers...) {
		if l, err := s.load(); k.check(err) {
			k.move(s.owner, layers[i].Layer, l, s.pack)
		}
	}
	if !k.small.Load() {
		k.nextPack = k.now + packEvery
	}
}
