package keeper

import (
	"encoding/binary"
	"slices"
	"sync/atomic"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// Nearly every version of a busy owner names a new small tier, and a quarter of the keepers keep one of its layers.
// So the owner sends them unasked, ahead of the manifest. In a large alliance, or on a thin line, it sends each to one keeper
// of the group, the relay, which passes on all that it has had in one message. A layer that is lost is fetched.
const (
	// maxOffer is the largest layer that is taken unasked, as it is stored.
	maxOffer = 256 << 10
	// thinOffer is the largest that is sent unasked on a thin line.
	thinOffer = 1 << 10
	// offerWait is how long a keeper waits for such a layer, once a manifest has named it, before it asks.
	offerWait = time.Second
	// The keepers of a group take turns as its relay, for relayTurn each, by the owners' clocks.
	relayTurn = 2 * time.Second
	// A relay waits for more layers for up to relayWait, or until it has chunkSize.
	relayWait = 400 * time.Millisecond
	// maxTransient bounds the heap of the layers that no manifest lists.
	maxTransient = 64 << 20
)

var relayOne = ratelimit.Limit{PerSecond: 64 << 10, Burst: 2 << 20}

// offered reports whether a tier's layers are sent unasked. They all leave at once, so they must be small, and smaller still if
// the tier is not yet in use and there is time to fetch them.
func offered(t *tier.Listed, inUse []tier.Listed) bool {
	return t.LayerSize <= maxOffer/16 || t.LayerSize <= maxOffer/4 && lists(inUse, t.Name)
}

// relay is the layers that this node is to pass on to its group.
type relay struct {
	batch []byte // a message, or empty
	due   time.Duration
}

// delivery follows this node's own layers to their keepers.
type delivery struct {
	offered   *manifest.Manifest // the last whose layers were sent
	delivered atomic.Pointer[manifest.Manifest]
	awaited   []receipt
	due       time.Duration // when they are waited for no longer
	sent      uint64        // how many receipts were ever asked for
}

// receipt is a member's word that it has had a message.
type receipt struct {
	from   wire.NodeID
	number uint64
}

// Deliver sends the new layers of one of this node's own versions. It returns how much longer the version is to be held
// back, which is until one keeper of each group has confirmed them. Otherwise an owner that died just then would
// have named layers that nobody has, and every search for a word would need it. A new pledge is never held back.
func (k *Keeper) Deliver(now time.Duration, m *manifest.Manifest) (wait time.Duration) {
	d := &k.delivery
	if m == nil || m == d.delivered.Load() {
		return 0
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.now = now; d.offered == nil || d.offered.Version < m.Version {
		if k.followRoster(); len(d.awaited) == 0 {
			d.due = now + manifest.DeliveryTime
		}
		k.offer(m, d.offered)
		if d.offered != nil && !slices.Equal(m.Standing.Own.Part(), d.offered.Standing.Own.Part()) {
			d.due = now
		}
		d.offered = m
	}
	if len(d.awaited) > 0 && now < d.due {
		return d.due - now
	}
	d.awaited = d.awaited[:0]
	d.delivered.Store(m)
	return 0
}

// offer sends the layers that m lists and the version before, if there is one, does not.
func (k *Keeper) offer(m, before *manifest.Manifest) {
	var fresh []*tier.Listed
	var known owner
	if before != nil {
		known.stack, known.next = before.Stack(), before.NextStack()
	} else if stack := m.Stack(); len(stack) > 0 {
		known.stack = stack[:len(stack)-1] // those are from an earlier run
	}
	for t := range tiersOf(m.Stack(), m.NextStack()) {
		if !known.lists(t.Name) && offered(t, m.Stack()) && (t.LayerSize <= thinOffer || !k.thinLine()) {
			fresh = append(fresh, t)
		}
	}
	for first := 0; first < min(k.groups, entry.Slices) && len(fresh) > 0; first++ {
		group, turn := manifest.SliceGroup(m.Owner, first, k.groups), int(m.Signed/relayTurn.Microseconds())
		k.out = append(k.out[:0], msgOffer)
		for _, t := range fresh {
			for slice := first; slice < entry.Slices; slice += k.groups {
				if k.out = k.appendLayer(k.out, slice, &t.Name); len(k.out) >= chunkSize {
					k.sendOffer(group, turn, k.out)
					k.out = append(k.out[:0], msgOffer)
				}
			}
		}
		k.sendOffer(group, turn, k.out)
	}
}

// appendLayer appends the field of one of this node's own.
func (k *Keeper) appendLayer(dst []byte, slice int, name *tier.Name) []byte {
	s, sound := manifest.SliceNamed(k, k.cfg.Self, slice, name), false
	if s == nil {
		return dst
	}
	var f tier.Fetcher
	f.ForSent(s.Top(), 0, maxOffer)
	f.Fetch(tier.AtOnce)
	with := wire.AppendNested(dst, tagLayer, func(dst []byte) []byte {
		dst, sound = s.Top().AppendSent(s.Top().Append(binary.AppendUvarint(dst, uint64(k.cfg.Self))), 0, maxOffer)
		return dst
	})
	if !sound {
		return with[:len(dst)]
	}
	return with
}

// reachable reports whether a member is worth sending a keeper's message to.
func (k *Keeper) reachable(id wire.NodeID) bool {
	if id == k.cfg.Self || k.cfg.Net.Path(id.FirstMachine()).State == wire.Down {
		return false
	}
	m := k.manifest(id)
	return m == nil || m.KeepsTiers()
}

func (k *Keeper) sendToGroup(group int, except wire.NodeID, message []byte) {
	for _, keeper := range k.keepers.ByGroup[group] {
		if keeper.ID != except && k.reachable(keeper.ID) {
			k.send(keeper.ID.FirstMachine(), message)
		}
	}
}

// sendOffer sends some of this node's layers to a group, and asks the keeper whose turn it is for a receipt.
func (k *Keeper) sendOffer(group, turn int, message []byte) {
	chosen, ok := k.chooseRelay(group, turn)
	if !ok || len(message) == 1 {
		return
	}
	if k.small.Load() && !k.cfg.Net.Path(k.machine()).Thin() {
		k.sendToGroup(group, chosen, message)
	} else {
		message[0] = msgRelay
	}
	d := &k.delivery
	d.sent++
	d.awaited = append(d.awaited, receipt{chosen, d.sent})
	k.send(chosen.FirstMachine(), wire.AppendUint(message, tagReceipt, d.sent))
}

// chooseRelay returns the keeper of a group whose turn it is, or the next one that has a better line, or is steadier.
func (k *Keeper) chooseRelay(group, turn int) (chosen wire.NodeID, ok bool) {
	members, best := k.keepers.ByGroup[group], wire.Good
	for i := 0; i < len(members) && (!ok || best > wire.Good); i++ {
		id := members[uint(turn+i)%uint(len(members))].ID
		path := k.cfg.Net.Path(id.FirstMachine())
		grade := path.Grade()
		if path.Halting {
			grade++
		}
		if (!ok || grade < best) && k.reachable(id) {
			chosen, best, ok = id, grade, true
		}
	}
	return chosen, ok
}

func (k *Keeper) receiveReceipt(from wire.NodeID, body []byte) error {
	d, r := &k.delivery, wire.NewReader(body[1:])
	if i := slices.Index(d.awaited, receipt{from, r.Uvarint()}); i >= 0 {
		if d.awaited = slices.Delete(d.awaited, i, i+1); len(d.awaited) == 0 {
			k.cfg.Wake()
		}
	}
	return r.Err()
}

// passOn sends the relay's batch if it is due, and returns how long until it is.
func (k *Keeper) passOn() time.Duration {
	if len(k.relay.batch) == 0 {
		return idle
	}
	if wait := k.relay.due - k.now; wait > 0 && len(k.relay.batch) < chunkSize {
		return wait
	}
	k.sendToGroup(k.group, k.cfg.Self, k.relay.batch)
	k.relay.batch = nil
	return idle
}

// receiveOffer takes layers from their owner, or from a relay of this node's group.
func (k *Keeper) receiveOffer(sender wire.MachineID, body []byte) error {
	f, from := wire.NewFields(body[1:]), sender.Member()
	relays := body[0] == msgRelay && relayOne.Take(&k.relayed[from], k.now, int64(len(body)))
	for f.Next() {
		if f.Tag == tagReceipt {
			k.send(sender, binary.AppendUvarint(append(k.out[:0], msgReceipt), f.Uint()))
		}
		if f.Tag != tagLayer {
			continue // each layer stands alone
		}
		r := wire.NewReader(f.Blob())
		id, label := r.NodeID(), tier.ReadLabel(&r)
		if r.Err() != nil || id != from && body[0] == msgRelay {
			return wire.ErrMalformed
		}
		if int(id) < len(k.owners) && (id == from || manifest.Group(from, k.groups) == k.group) {
			// A relay may lack the layers below, and so cannot vouch for what it passes on.
			if err := k.accept(id, label, r.Take(r.Len())); err != nil && id == from {
				return err
			}
		}
		if relays {
			if len(k.relay.batch) == 0 {
				k.relay = relay{append(make([]byte, 0, 4*len(body)), msgOffer), k.now + relayWait}
				k.cfg.Wake()
			}
			k.relay.batch = wire.AppendBlob(k.relay.batch, tagLayer, f.Blob())
			k.passOn()
		}
	}
	return f.Err()
}

// accept holds a layer that came unasked, and usually before the manifest that lists it.
// Until then it counts as retired, so a keeper holds only a few of each owner's, and only for a lease.
func (k *Keeper) accept(id wire.NodeID, label tier.Label, sent []byte) error {
	if id == k.cfg.Self || k.spare.Load() || k.transient > maxTransient || k.onHeap > maxOnHeap || manifest.SliceGroup(id, int(label.Slice), k.groups) != k.group {
		return nil
	}
	s, err := k.open(id, label, sent, maxOffer)
	if s == nil || manifest.SliceNamed(k, id, int(label.Slice), &s.Name) != nil {
		return err
	}
	k.stats.Fetched++
	k.put(id, copyOf{Slice: s, pack: k.borrowed})
	if f := k.owners[id].fetch; f != nil && f.Name == s.Name {
		if f.slices &^= 1 << label.Slice; f.slices == 0 {
			k.pursue(id)
		}
	}
	return nil
}
