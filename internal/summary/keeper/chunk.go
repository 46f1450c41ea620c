package keeper

import (
	"fmt"
	"slices"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// receiveChunk takes a request for a chunk, or the answer to one.
func (k *Keeper) receiveChunk(sender wire.MachineID, body []byte) error {
	r, from := wire.NewReader(body), sender.Member()
	var name tier.Name
	kind, id := r.Byte(), r.NodeID()
	if copy(name[:], r.Take(len(name))); r.Err() != nil || int(id) >= len(k.owners) {
		return r.Err()
	}
	if kind == msgGet {
		var top tier.Name
		wanted, offset := sliceSet(r.Uvarint()), r.Int(tier.MaxLayerSize)
		copy(top[:], r.Take(len(top)))
		if chunks := 1 + int(r.Byte()); r.Done() == nil {
			k.serve(sender, id, chunkID{name, wanted, offset}, &top, chunks)
		}
		return r.Done()
	}
	f, offset := k.owners[id].fetch, r.Int(tier.MaxLayerSize)
	if f == nil || f.Name != name || len(f.got) != offset {
		return r.Err()
	}
	awaited := f.asking && f.source == from
	asked := awaited || slices.Contains(f.overdue, from)
	if f.overdue = slices.DeleteFunc(f.overdue, func(id wire.NodeID) bool { return id == from }); !asked && (len(body) > 2*cheapBytes || offset > 0) {
		return nil
	}
	defer func() {
		if due := k.now + k.pump(); due+minPause/2 < k.nextPump {
			k.nextPump = due
			k.cfg.Wake()
		}
	}()
	if kind == msgLater {
		if awaited {
			k.putOff(f)
		}
		return r.Done()
	}
	if asked {
		transferLimit.Borrow(&k.receiving, k.now, int64(min(len(body)/speedOf(int(f.LayerSize)), chunkSize)))
	}
	gained, err := k.take(f, &r, asked)
	if gained && err == nil {
		if f.more = min(f.more+1, maxChunks-1); f.failures > 0 || f.due-k.now < 2*askTimeout {
			f.more = 0
		}
		f.asking, f.failures, f.due, f.putOffAt, f.source, f.proven, f.overdue = false, 0, 0, 0, from, true, nil
	} else if awaited {
		k.fail(f)
	}
	if k.pursue(id); k.owners[id].fetch != f && k.owners[id].fetch != nil && (k.owners[id].fetch.cheap() || !k.owners[id].fetch.duty && !f.duty) {
		k.owners[id].fetch.source, k.owners[id].fetch.proven = from, true
	}
	if k.onHeap > heapBytes {
		k.nextTidy = 0
		k.cfg.Wake()
	}
	return err
}

// take reads the layers of an answer, and reports whether they were of any use. Only a source that was asked may send a part of one.
func (k *Keeper) take(f *fetch, r *wire.Reader, asked bool) (gained bool, err error) {
	o, wanted := &k.owners[f.owner], f.slices
	most := max(int(o.sliceSize), maxOffer) // a keeper may have been offered a layer whose size its owner then misstates
	for r.Len() > 0 {
		label, size, data := tier.ReadLabel(r), r.Int(most), r.Bytes()
		if r.Err() != nil || len(data) < min(size-len(f.got), chunkSize) || len(data) > size-len(f.got) {
			return gained, wire.ErrMalformed
		}
		if !wanted.has(int(label.Slice)) || f.got != nil && label.Slice != f.label.Slice || !asked && len(data) < size {
			continue
		}
		if len(data) < size {
			if f.got, f.label = append(f.got, data...), label; len(f.got) < size {
				return true, r.Done()
			}
			data, f.got = f.got, nil
		}
		s, err := k.open(f.owner, label, data, most)
		if s != nil && !o.lists(s.Name) {
			if !f.slices.has(int(label.Slice)) { // of a tier above, which has been replaced since the request
				continue
			}
			err = fmt.Errorf("layer %x: %w", f.Name, manifest.ErrForged)
		}
		if err == nil && (s == nil || manifest.SliceNamed(k, f.owner, int(label.Slice), &s.Name) != nil) {
			continue
		}
		if err != nil || !k.hold(f.owner, s) {
			if asked {
				f.bad++
			}
			return gained, err
		}
		k.stats.Fetched++
		gained, f.slices = true, f.slices&^(1<<label.Slice)
	}
	return gained, nil
}
