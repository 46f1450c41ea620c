package keeper

import (
	"encoding/binary"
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
		if copy(top[:], r.Take(len(top))); r.Done() == nil {
			k.serve(sender, id, &name, &top, wanted, offset)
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
	defer k.ask()
	gained, err := k.take(f, &r, asked)
	if gained && err == nil {
		f.asking, f.failures, f.due, f.source, f.proven, f.overdue = false, 0, 0, from, true, nil
	} else if awaited {
		k.fail(f)
	}
	if k.pursue(id); k.owners[id].fetch != f && k.owners[id].fetch != nil && !k.owners[id].fetch.proven {
		k.owners[id].fetch.source, k.owners[id].fetch.proven = from, true
	}
	if k.onHeap > heapBytes {
		k.nextTidy = 0
		k.cfg.Wake()
	}
	return err
}

// serve answers with as many whole layers as fit in a chunk, or else with a part of the first. A busy node sends none.
func (k *Keeper) serve(to wire.MachineID, id wire.NodeID, name, top *tier.Name, wanted sliceSet, offset int) {
	const messageCost = 2 << 10
	if !serveOne.Take(&k.served[to.Member()], k.now, messageCost) {
		return
	}
	k.startMessage(msgChunk, id, name)
	k.out = binary.AppendUvarint(k.out, uint64(offset))
	empty, limit := len(k.out), k.serveLimit()
	for _, l := range k.layersFrom(id, name, top, wanted) {
		before, n := len(k.out), min(l.SentSize()-offset, chunkSize)
		if n <= 0 || before > empty && (before+n > chunkSize || offset > 0) || !serveOne.Has(k.served[to.Member()], k.now, int64(n+messageCost)) || !limit.Take(&k.serving, k.now, int64(n)) {
			break
		}
		serveOne.Spend(&k.served[to.Member()], k.now, int64(n))
		var sound bool
		if k.out, sound = l.AppendSent(binary.AppendUvarint(binary.AppendUvarint(l.Append(k.out), uint64(l.SentSize())), uint64(n)), offset, n); !sound {
			k.out = k.out[:before]
			break
		}
	}
	k.send(to, k.out)
}

// layersFrom returns those that are held of some slices of a tier, and then those above them up to another.
func (k *Keeper) layersFrom(id wire.NodeID, name, top *tier.Name, wanted sliceSet) (layers []*tier.Layer) {
	var above []*tier.Layer
	for slice := range wanted.all {
		s := manifest.SliceNamed(k, id, slice, name)
		if s == nil {
			continue
		}
		if whole := manifest.SliceNamed(k, id, slice, top); whole != nil && slices.Contains(whole.Layers, s.Top()) {
			above = append(above, whole.Layers[len(s.Layers):]...)
		}
		layers = append(layers, s.Top())
	}
	return append(layers, above...)
}

// take reads the layers of an answer, and reports whether they were of any use. Only a source that was asked may send a part of one.
func (k *Keeper) take(f *fetch, r *wire.Reader, asked bool) (gained bool, err error) {
	o, wanted := &k.owners[f.owner], f.slices
	most := max(int(o.sliceSize), maxOffer) // a keeper may have been offered a layer whose size its owner then misstates
	for r.Len() > 0 {
		label, size, data := tier.ReadLabel(r), r.Int(most), r.Bytes()
		if r.Err() != nil || len(data) != min(size-len(f.got), chunkSize) {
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
