package keeper

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/summary/manifest"
	"tidewater/internal/transport/wire"
)

// Nearly every version of a busy owner names new small layers, and a quarter of the members keep one of them.
// So the owner sends them unasked, ahead of the manifest. In a large alliance it sends each to one member
// of the group, the relay, which passes on all that it has had in one message. A layer that is lost is fetched.
const (
	// maxOffer is the largest layer that is sent unasked.
	maxOffer = 64 << 10
	// offerWait is how long a keeper waits for such a layer, once a manifest has named it, before it asks.
	offerWait = time.Second
	// The members of a group take turns as its relay, for relayTurn each, by the owners' clocks.
	relayTurn = 2 * time.Second
	// A relay waits for more layers for up to relayWait, or until it has relayBytes.
	relayWait  = 400 * time.Millisecond
	relayBytes = 256 << 10
	// maxTransient bounds the heap of the layers that are never written to disk.
	maxTransient = 64 << 20
)

// relay is the layers that this node is to pass on to its group.
type relay struct {
	batch []byte // a message, or empty
	due   time.Duration
}

// offer sends the layers that this node has just listed. The folded ones
// of its first manifest are from an earlier run, and the keepers have them.
func (k *Keeper) offer() {
	m, before := k.manifest(k.cfg.Self), k.offered
	if k.offered = m; m == nil {
		return
	}
	var known []manifest.ListedLayer
	if before != nil {
		known = slices.Collect(before.Layers)
	}
	messages := make([][]byte, k.groups)
	for listed := range m.Layers {
		layer := k.Layer(m.Owner, listed.Root)
		if layer == nil || listed.Size() > maxOffer || slices.Contains(known, listed) || before == nil && !listed.Fresh {
			continue
		}
		message := &messages[manifest.SliceGroup(m.Owner, listed.Slice, k.groups)]
		if *message == nil {
			*message = []byte{msgOffer}
		}
		*message = wire.AppendNested(*message, tagLayer, func(dst []byte) []byte {
			dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(m.Owner)), uint64(listed.Pages))
			return layer.AppendChunk(append(dst, listed.Root[:]...), 0, listed.Size())
		})
	}
	for group, message := range messages {
		switch {
		case message == nil:
		case k.small.Load():
			k.sendToGroup(group, message)
		default:
			k.sendToRelay(group, message, int(m.Signed/relayTurn.Microseconds()))
		}
	}
}

func (k *Keeper) reachable(id wire.NodeID) bool {
	return id != k.cfg.Self && k.cfg.Net.Path(id.FirstMachine()).State != wire.Down
}

func (k *Keeper) sendToGroup(group int, message []byte) {
	for _, id := range k.members[group] {
		if k.reachable(id) {
			k.send(id, message)
		}
	}
}

func (k *Keeper) sendToRelay(group int, message []byte, turn int) {
	message[0] = msgRelay
	members := k.members[group]
	for i := range members {
		if id := members[uint(turn+i)%uint(len(members))]; k.reachable(id) {
			k.send(id, message)
			return
		}
	}
}

// passOn sends the relay's batch if it is due, and returns how long until it is.
func (k *Keeper) passOn() time.Duration {
	if len(k.relay.batch) == 0 {
		return idle
	}
	if wait := k.relay.due - k.now; wait > 0 && len(k.relay.batch) < relayBytes {
		return wait
	}
	k.sendToGroup(k.group, k.relay.batch)
	k.relay.batch = nil
	return idle
}

// receiveOffer takes layers from their owner, or from a relay of this node's group.
func (k *Keeper) receiveOffer(from wire.NodeID, body []byte) error {
	f := wire.NewFields(body[1:])
	for f.Next() {
		if f.Tag != tagLayer {
			continue // each layer stands alone
		}
		r := wire.NewReader(f.Blob())
		id, ref := r.NodeID(), manifest.LayerRef{Pages: uint32(r.Int(maxOffer))}
		copy(ref.Root[:], r.Take(len(ref.Root)))
		data := r.Take(min(r.Len(), maxOffer))
		switch ref.Bytes = uint32(len(data)); {
		case r.Done() != nil || id != from && body[0] == msgRelay:
			f.Fail()
		case int(id) < len(k.owners) && len(data) > 0 && (id == from || manifest.Group(from, k.groups) == k.group):
			if err := k.accept(id, ref, data); err != nil {
				return err
			}
		}
	}
	if f.Err() == nil && body[0] == msgRelay && relayOne.Take(&k.relayed[from], k.now, int64(len(body))) {
		if len(k.relay.batch) == 0 {
			k.relay = relay{[]byte{msgOffer}, k.now + relayWait}
			k.cfg.Wake()
		}
		k.relay.batch = append(k.relay.batch, body[1:]...)
		k.passOn()
	}
	return f.Err()
}

// accept holds a layer that came unasked, and usually before the manifest that lists it.
// Until then it counts as retired, so a keeper holds only a few of each owner's, and only for a lease.
func (k *Keeper) accept(id wire.NodeID, ref manifest.LayerRef, data []byte) error {
	if id == k.cfg.Self || k.transient > maxTransient || k.Layer(id, ref.Root) != nil {
		return nil
	}
	layer, err := manifest.OpenLayer(ref, bytes.Clone(data), nil)
	if err != nil {
		return err
	}
	k.stats.Fetched++
	k.put(id, copyOf{ref: ref, layer: layer})
	if f := k.owners[id].fetch; f != nil && f.ref == ref {
		k.endFetch(f)
		k.pursue(id)
	}
	return nil
}
