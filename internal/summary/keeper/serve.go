package keeper

import (
	"encoding/binary"
	"slices"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// transferLimit bounds the chunks that a process sends, and those that it asks for. It is about 3,000 packets a second.
var transferLimit = ratelimit.Limit{PerSecond: 4 << 20, Burst: 3 * chunkSize}

// serveOne is one member's share of that.
var serveOne = ratelimit.Limit{PerSecond: 3 << 20, Burst: 4 * chunkSize}

const (
	// An answer of over smallAnswer must leave chunkSize of each limit for the smaller ones.
	smallAnswer = 16 << 10
	// resendAfter is how long such an answer is taken to be on its way. A member that asks for it again sooner is behind a full queue.
	resendAfter = 8 * time.Second
)

// thinLimit is transferLimit on a thin line, where an answer is small or has one layer. Long ones to several members would crowd out the lease.
var thinLimit = ratelimit.Limit{PerSecond: 2 * smallAnswer, Burst: smallAnswer}

func (k *Keeper) thinLine() bool { return k.cfg.ThinLine != nil && k.cfg.ThinLine() }

func (k *Keeper) machine() wire.MachineID {
	if k.cfg.OwnOnly {
		return k.cfg.Self.Machine(1)
	}
	return k.cfg.Self.FirstMachine()
}

// maxSpeed bounds speedOf, and maxChunks one answer.
const maxSpeed, maxChunks = 8, 4

// speedOf returns how many bytes of a layer count as one under those limits. So the tiers of the largest archives, which have the
// largest machines, go faster.
func speedOf(layerSize int) int { return min(max(layerSize/(2<<20), 1), maxSpeed) }

// serveLimit is transferLimit, or half of this machine's uplink if that is less. More would only wait in its queues until the
// keepers had given up and asked again.
func (k *Keeper) serveLimit() ratelimit.Limit {
	if rate := int64(k.cfg.Net.Path(k.machine()).Rate); rate > 0 && rate/2 < transferLimit.PerSecond {
		return ratelimit.Limit{PerSecond: (rate + 1) / 2, Burst: 2*chunkSize + smallAnswer}
	}
	return transferLimit
}

// chunkID says what a request is for.
type chunkID struct {
	name   tier.Name
	slices sliceSet
	offset int
}

// sentChunk is the last large answer that a member was sent.
type sentChunk struct {
	chunkID
	at time.Duration
}

// serve answers with as many whole layers as fit in a chunk, or else with some chunks of the first. If the limits allow
// none, the disk has yet to give them, or the member should wait for this node to fetch them, it answers "later".
func (k *Keeper) serve(to wire.MachineID, id wire.NodeID, c chunkID, top *tier.Name, chunks int) {
	const messageCost = 2 << 10
	member := to.Member()
	if !serveOne.Take(&k.served[member], k.now, messageCost) {
		return
	}
	k.startMessage(msgChunk, id, &c.name)
	k.out = binary.AppendUvarint(k.out, uint64(c.offset))
	empty, layers := len(k.out), k.layersFrom(id, &c.name, top, c.slices)
	if len(layers) == 0 {
		k.help(member, id)
	}
	if last := k.lastSent[member]; len(layers) == 0 && k.fetchesFor(member, id, c.slices) || last.chunkID == c && k.now < last.at+resendAfter {
		k.out[0], layers = msgLater, nil
	}
	limit, most := k.serveLimit(), chunkSize
	if k.thinLine() {
		limit, most = thinLimit, smallAnswer/2
	}
	for _, l := range layers {
		speed := 1
		if limit == transferLimit {
			speed = speedOf(l.Size())
		}
		before, n := len(k.out), min(l.SentSize()-c.offset, min(chunks, speed, maxChunks)*chunkSize)
		if n <= 0 || before > empty && (before+n > most || c.offset > 0) {
			break
		}
		var f tier.Fetcher
		if f.ForSent(l, c.offset, n); !f.Fetch(tier.AtOnce) || !k.spend(member, limit, int64(n/speed), before+n > smallAnswer) {
			if before == empty {
				k.out[0] = msgLater
			}
			break
		}
		var sound bool
		if k.out, sound = l.AppendSent(binary.AppendUvarint(binary.AppendUvarint(l.Append(k.out), uint64(l.SentSize())), uint64(n)), c.offset, n); !sound {
			k.out = k.out[:before]
			break
		}
		f.ForSent(l, c.offset+n, n) // for the next request
		f.Fetch(tier.AtOnce)
	}
	if len(k.out) > smallAnswer {
		k.lastSent[member] = sentChunk{c, k.now}
	}
	k.send(to, k.out)
}

// spend reports whether the limits let a member be sent some bytes, and counts them if so.
func (k *Keeper) spend(to wire.NodeID, limit ratelimit.Limit, cost int64, large bool) bool {
	needed := cost
	if large {
		needed += chunkSize
	}
	if !serveOne.Has(k.served[to], k.now, needed) || !limit.Has(k.serving, k.now, min(needed, limit.Burst)) {
		return false
	}
	serveOne.Spend(&k.served[to], k.now, cost)
	limit.Spend(&k.serving, k.now, cost)
	return true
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
