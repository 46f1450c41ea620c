package keeper

import (
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// FirstMessage is the lowest first byte of a keeper's messages, which all take the bulk lane. Those of release 0.3.0
// have the first four, and each release drops the other's. Numbers are varints.
//
//	msgGet     | owner | name (16) | a bit for each slice | offset in the first | name of the top of its stack (16)
//	msgChunk   | owner | name (16) | offset | for each layer that the sender has of that tier and those above, up to chunkSize in all: label | its bytes | length | those from the offset
//	msgOffer   | a field for each layer that is sent unasked (offer.go): owner | label | its bytes. And perhaps one that asks for a receipt
//	msgRelay   | the same, from their owner, to be passed on as an offer
//	msgReceipt | the number that was asked for
const FirstMessage = 0x40

const (
	msgGet = FirstMessage + 4 + iota
	msgChunk
	msgOffer
	msgRelay
	msgReceipt
)

const (
	tagLayer   = wire.Field | wire.Blob
	tagReceipt = 2 * wire.Field
)

const (
	chunkSize = 256 << 10
	// A node has at most this many requests, for this many bytes, under way.
	maxAsking      = 32
	maxAskingBytes = 4 * chunkSize
	// A request times out after askTimeout, and as much again for each timedBytes that it asks for.
	askTimeout = time.Second
	timedBytes = chunkSize / 2
	// A remote keeper is taken as a source one time in remoteOdds. From a geostationary line all are remote.
	remoteOdds = 8
	// quickTries is how many sources are tried before the waits begin to grow.
	quickTries = 10
	// After a failure, up to cheapBytes are asked of further sources at once.
	cheapBytes, maxExtraSources = 4 << 10, 2
	maxBackoff                  = 30 * time.Second
	// maxPartialBytes is how much of unfinished layers may be on the heap before no other large one is begun.
	maxPartialBytes = 128 << 20
)

// A popular owner says that it is busy, and its keepers then ask each other.
var (
	serveOne = ratelimit.Limit{PerSecond: 16 << 20, Burst: 16 << 20}
	relayOne = ratelimit.Limit{PerSecond: 64 << 10, Burst: 2 << 20}
	serveAll = ratelimit.Limit{PerSecond: 32 << 20, Burst: 32 << 20}
)

// serveLimit is serveAll, or half of this machine's uplink if that is less. More would only wait in its queues until the
// keepers had given up and asked again.
func (k *Keeper) serveLimit() ratelimit.Limit {
	self := k.cfg.Self.FirstMachine()
	if k.cfg.OwnOnly {
		self = k.cfg.Self.Machine(1)
	}
	if rate := int64(k.cfg.Net.Path(self).Rate); rate > 0 && rate/2 < serveAll.PerSecond {
		return ratelimit.Limit{PerSecond: (rate + 1) / 2, Burst: max(rate, chunkSize)}
	}
	return serveAll
}

// fetch is some layers of one tier on their way.
type fetch struct {
	owner wire.NodeID
	tier.Listed
	top    tier.Name // of its stack. The layers up to that come too, if they fit
	slices sliceSet
	duty   bool
	// got is the start of a layer that is longer than a chunk, and label says which.
	got   []byte
	label tier.Label

	source   wire.NodeID
	overdue  []wire.NodeID // the sources whose requests for the next chunk timed out. Their answers still count
	proven   bool          // source has just served layers of the owner's
	asking   bool
	failures int           // since the last chunk that came
	bad      int           // whole layers that could not be used
	due      time.Duration // when the request times out, or the next may go
}

// chunk returns about the bytes of the answer to the next request.
func (f *fetch) chunk() int { return int(min(int64(f.LayerSize)*int64(f.slices.len()), chunkSize)) }

func (k *Keeper) startFetch(id wire.NodeID, t *tier.Listed, lacking sliceSet) {
	o := &k.owners[id]
	o.fetch = &fetch{owner: id, Listed: *t, slices: lacking, duty: lacking&o.duties != 0}
	if lists(o.stack, t.Name) {
		o.fetch.top = o.stack[len(o.stack)-1].Name
	}
	if !o.fetch.duty {
		k.fetching = append(k.fetching, o.fetch)
		return
	}
	// Of a large fold that is not yet in use, one keeper of the group fetches the layer from its owner, and the others from that one.
	if t.LayerSize <= maxOffer {
		o.fetch.due = o.offeredBy
	} else if group := slices.DeleteFunc(slices.Clone(k.members[k.group]), func(m wire.NodeID) bool { return m == id }); len(group) > 0 && !lists(o.stack, t.Name) {
		if first := group[int(t.Name[0])%len(group)]; k.serves(first) {
			o.fetch.source, o.fetch.proven, o.fetch.due = first, true, k.now+manifest.FetchTime(t)/3
		}
	}
	k.fetching = slices.Insert(k.fetching, 0, o.fetch) // others rely on these
}

// endFetch takes one that may be nil.
func (k *Keeper) endFetch(f *fetch) {
	if f != nil {
		k.owners[f.owner].fetch = nil
		k.fetching = slices.DeleteFunc(k.fetching, func(other *fetch) bool { return other == f })
	}
}

// fail puts off a fetch. The first few sources are tried in quick succession.
func (k *Keeper) fail(f *fetch) {
	f.asking, f.due = false, k.now
	f.failures++
	if n := f.failures + 3*f.bad - quickTries; n > 0 {
		f.due += min(250*time.Millisecond<<min(n, 8), maxBackoff)
	}
}

// pump asks for what is due, and returns how soon there will be more to do.
func (k *Keeper) pump() (wait time.Duration) {
	wait = idle
	k.ask()
	for _, f := range k.fetching {
		if f.due > k.now && (f.asking || f.failures > 0 || f.proven) {
			wait = min(wait, max(f.due-k.now, askTimeout/4))
		}
	}
	return wait
}

func (k *Keeper) ask() {
	requests, bytes, partial := 0, 0, 0
	for _, f := range k.fetching {
		if partial += len(f.got); f.asking && k.now >= f.due {
			if !slices.Contains(f.overdue, f.source) {
				f.overdue = append(f.overdue, f.source)
			}
			k.fail(f)
		}
		if f.asking {
			requests, bytes = requests+1, bytes+f.chunk()
		}
	}
	for _, f := range k.fetching {
		if requests >= maxAsking || bytes >= maxAskingBytes {
			return
		}
		if partial > maxPartialBytes && !f.asking && f.failures > 2*quickTries { // it makes room for those that can be had
			partial, f.got = partial-len(f.got), nil
		}
		if f.asking || k.now < f.due || partial > maxPartialBytes && f.got == nil && f.LayerSize > chunkSize {
			continue
		}
		if !f.proven || f.failures > 0 {
			f.source = k.pickSource(f, 0)
		}
		slowness := 1 + f.chunk()*(1+min(f.failures, 9))/timedBytes + min(max(f.failures-quickTries, 0), 9)
		f.asking, f.due = true, k.now+askTimeout*time.Duration(slowness)+2*k.cfg.Net.Path(k.machineOf(f.source, f.owner)).RTT
		requests, bytes = requests+1, bytes+f.chunk()
		wanted := f.slices
		if f.got != nil {
			wanted = 1 << f.label.Slice
		}
		k.startMessage(msgGet, f.owner, &f.Name)
		k.out = binary.AppendUvarint(binary.AppendUvarint(k.out, uint64(wanted)), uint64(len(f.got)))
		k.out = append(k.out, f.top[:]...)
		k.send(k.machineOf(f.source, f.owner), k.out)
		for extra := min(f.failures, maxExtraSources); extra > 0 && f.chunk() <= cheapBytes; extra-- {
			k.send(k.machineOf(k.pickSource(f, extra), f.owner), k.out)
		}
	}
}

// pickSource takes turns between the owner and its keepers.
func (k *Keeper) pickSource(f *fetch, later int) wire.NodeID {
	turn := f.failures + f.bad + later
	if turn%3 == 0 && k.cfg.Net.Path(k.machineOf(f.owner, f.owner)).State != wire.Down {
		return f.owner
	}
	group := manifest.SliceGroup(f.owner, bits.TrailingZeros32(uint32(f.slices)), k.groups)
	if k.small.Load() && turn%3 == 2 { // any member is likely to have it
		group = k.cfg.Rand.IntN(k.groups)
	}
	members := k.members[group]
	for try := 0; try < 8 && len(members) > 0; try++ {
		if id := members[k.cfg.Rand.IntN(len(members))]; k.serves(id) {
			return id
		}
	}
	return f.owner
}

// serves reports whether a keeper is worth fetching from.
func (k *Keeper) serves(id wire.NodeID) bool {
	return k.reachable(id) && (!k.cfg.Net.Path(id.FirstMachine()).Remote() || k.cfg.Rand.IntN(remoteOdds) == 0)
}

func (k *Keeper) startMessage(kind byte, id wire.NodeID, name *tier.Name) {
	k.out = append(binary.AppendUvarint(append(k.out[:0], kind), uint64(id)), name[:]...)
}

// machineOf returns the one to ask for an owner's layers at a source. Its own are with the machine that signed its manifest.
func (k *Keeper) machineOf(source, owner wire.NodeID) wire.MachineID {
	if m := k.owners[owner].manifest; source == owner && m != nil {
		return owner.Machine(m.Machine)
	}
	return source.FirstMachine()
}

func (k *Keeper) send(to wire.MachineID, message []byte) {
	const retained = 32 << 10
	k.stats.BytesSent += uint64(len(message))
	k.cfg.Net.Send(to, wire.ForLayer, message)
	if cap(k.out) > retained {
		k.out = nil
	}
}

// Receive takes a message whose first byte is FirstMessage or more.
func (k *Keeper) Receive(now time.Duration, from wire.MachineID, body []byte) (err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.now = now
	k.stats.MessagesReceived++
	k.stats.BytesReceived += uint64(len(body))
	switch kind := body[0]; {
	case int(from.Member()) >= len(k.owners): // the two rosters differ
	case kind == msgGet || kind == msgChunk:
		err = k.receiveChunk(from, body)
	case (kind == msgOffer || kind == msgRelay) && !k.cfg.OwnOnly:
		err = k.receiveOffer(from, body)
	case kind == msgReceipt:
		err = k.receiveReceipt(from.Member(), body)
	}
	if err != nil {
		k.stats.Rejected++
		return fmt.Errorf("layer from member %d: %w", from, err)
	}
	return nil
}
