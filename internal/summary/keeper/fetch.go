package keeper

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/ratelimit"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/transport/wire"
)

// FirstMessage is the lowest first byte of a keeper's messages, which all take the bulk lane.
//
//	msgGet   | owner | root (16) | offset
//	msgChunk | owner | root (16) | offset | the next chunkSize bytes, or none if the sender lacks them or is busy
//	msgOffer | a field for each layer that is sent unasked (offer.go): owner | pages | root (16) | all its bytes
//	msgRelay | the same, from their owner, to be passed on as an offer
const FirstMessage = 0x40

const (
	msgGet = FirstMessage + iota
	msgChunk
	msgOffer
	msgRelay
)

const tagLayer = wire.Field | wire.Blob

const (
	chunkSize = 256 << 10
	// A node has at most this many requests, for this many bytes, under way.
	maxAsking      = 32
	maxAskingBytes = 4 * chunkSize
	// A request times out after askTimeout, and as much again for each timedBytes that it asks for.
	askTimeout = time.Second
	timedBytes = chunkSize / 2
	// quickTries is how many sources are tried before the waits begin to grow.
	quickTries = 10
	// After a failure, a layer of up to cheapBytes is asked of further sources at once.
	cheapBytes, maxExtraSources = 4 << 10, 2
	maxBackoff                  = 30 * time.Second
	// restoreBytes is how much of the disk one Tick checks, as beats wait for it.
	restoreBytes = 8 << 20
)

// A popular owner says that it is busy, and its keepers then ask each other.
var (
	serveOne = ratelimit.Limit{PerSecond: 16 << 20, Burst: 16 << 20}
	relayOne = ratelimit.Limit{PerSecond: 64 << 10, Burst: 1 << 20}
	serveAll = ratelimit.Limit{PerSecond: 32 << 20, Burst: 32 << 20}
)

// fetch is one layer on its way.
type fetch struct {
	entry
	slice int
	got   int         // bytes so far
	heap  []byte      // holds them if the layer is one chunk
	file  *packWriter // holds them otherwise

	source   wire.NodeID
	proven   bool // source has just served the owner's layer before this one
	asking   bool
	failures int           // since the last chunk that came
	bad      int           // whole layers that could not be used
	due      time.Duration // when the request times out, or the next may go
}

func (f *fetch) chunk() int { return min(f.ref.Size()-f.got, chunkSize) }

func (k *Keeper) startFetch(id wire.NodeID, l manifest.ListedLayer) {
	f := &fetch{entry: entry{id, l.LayerRef}, slice: l.Slice}
	k.owners[id].fetch = f
	if k.isDuty(id, f.ref) { // others rely on these
		if l.Size() <= maxOffer {
			f.due = k.owners[id].offeredBy
		}
		k.fetching = slices.Insert(k.fetching, 0, f)
	} else {
		k.fetching = append(k.fetching, f)
	}
}

func (k *Keeper) endFetch(f *fetch) {
	k.rewind(f)
	k.owners[f.owner].fetch = nil
	k.fetching = slices.DeleteFunc(k.fetching, func(other *fetch) bool { return other == f })
}

func (k *Keeper) rewind(f *fetch) {
	if f.file != nil {
		k.discard(f.file)
	}
	f.got, f.heap, f.file = 0, nil, nil
}

// fail puts off a fetch. The first few sources are tried in quick succession.
func (k *Keeper) fail(f *fetch) {
	f.asking, f.due = false, k.now
	f.failures++
	if n := f.failures + 3*f.bad - quickTries; n > 0 {
		f.due += min(250*time.Millisecond<<min(n, 8), maxBackoff)
	}
}

// pump takes from the disk what it can, and asks for the rest. It returns how soon there will be more to do.
func (k *Keeper) pump() (wait time.Duration) {
	wait = idle
	for i, restored := 0, 0; i < len(k.fetching) && len(k.leftover) > 0; i++ {
		f := k.fetching[i]
		if _, ok := k.leftover[f.entry]; !ok {
			continue
		}
		if restored >= restoreBytes {
			wait = 0
			break
		}
		if restored += f.ref.Size(); k.restore(f.entry) {
			k.endFetch(f)
			k.pursue(f.owner)
			i = -1
		}
	}
	k.ask()
	for _, f := range k.fetching {
		if f.due > k.now && (f.asking || f.failures > 0) {
			wait = min(wait, max(f.due-k.now, askTimeout/4))
		}
	}
	return wait
}

func (k *Keeper) ask() {
	requests, bytes := 0, 0
	for _, f := range k.fetching {
		if f.asking && k.now >= f.due {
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
		if _, onDisk := k.leftover[f.entry]; f.asking || k.now < f.due || onDisk {
			continue
		}
		if f.got == 0 && !f.proven || f.failures > 0 {
			f.source = k.pickSource(f, 0)
		}
		slowness := 1 + f.chunk()*(1+min(f.failures, 9))/timedBytes + min(max(f.failures-quickTries, 0), 9)
		f.asking, f.due = true, k.now+askTimeout*time.Duration(slowness)+2*k.cfg.Net.Path(f.source.FirstMachine()).RTT
		requests, bytes = requests+1, bytes+f.chunk()
		k.startMessage(msgGet, f.owner, f.ref.Root, f.got)
		k.send(f.source, k.out)
		for extra := min(f.failures, maxExtraSources); extra > 0 && f.ref.Size() <= cheapBytes; extra-- {
			k.send(k.pickSource(f, extra), k.out)
		}
	}
}

// pickSource takes turns between the owner and its keepers. Only those keepers,
// or everyone in a small alliance, start with the owner.
func (k *Keeper) pickSource(f *fetch, later int) wire.NodeID {
	turn := f.failures + f.bad + later
	if !k.isDuty(f.owner, f.ref) && !k.small.Load() {
		turn++
	}
	if turn%3 == 0 && k.reachable(f.owner) {
		return f.owner
	}
	group := manifest.SliceGroup(f.owner, f.slice, k.groups)
	if k.small.Load() && turn%3 == 2 { // any member is likely to have it
		group = k.cfg.Rand.IntN(k.groups)
	}
	members := k.members[group]
	for try := 0; try < 8 && len(members) > 0; try++ {
		if id := members[k.cfg.Rand.IntN(len(members))]; k.reachable(id) {
			return id
		}
	}
	return f.owner
}

func (k *Keeper) startMessage(kind byte, id wire.NodeID, root manifest.Digest, offset int) {
	k.out = binary.AppendUvarint(append(k.out[:0], kind), uint64(id))
	k.out = binary.AppendUvarint(append(k.out, root[:]...), uint64(offset))
}

func (k *Keeper) send(to wire.NodeID, message []byte) {
	const retained = 32 << 10
	k.stats.BytesSent += uint64(len(message))
	k.cfg.Net.Send(to.FirstMachine(), wire.ForLayer, message)
	if cap(k.out) > retained {
		k.out = nil
	}
}

// Receive takes a message whose first byte is FirstMessage or more.
func (k *Keeper) Receive(now time.Duration, from wire.NodeID, body []byte) (err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.now = now
	k.stats.MessagesReceived++
	k.stats.BytesReceived += uint64(len(body))
	switch kind := body[0]; {
	case int(from) >= len(k.owners): // the two rosters differ
	case kind == msgGet || kind == msgChunk:
		err = k.receiveChunk(from, body)
	case kind == msgOffer || kind == msgRelay:
		err = k.receiveOffer(from, body)
	}
	if err != nil {
		k.stats.Rejected++
		return fmt.Errorf("layer from member %d: %w", from, err)
	}
	return nil
}

// receiveChunk takes a request for a chunk, or the answer to one.
func (k *Keeper) receiveChunk(from wire.NodeID, body []byte) error {
	r := wire.NewReader(body)
	var root manifest.Digest
	kind, id := r.Byte(), r.NodeID()
	copy(root[:], r.Take(len(root)))
	offset := r.Int(filter.MaxBytes)
	data := r.Take(min(r.Len(), chunkSize))
	if err := r.Done(); err != nil || int(id) >= len(k.owners) {
		return err
	}
	switch f := k.owners[id].fetch; {
	case kind == msgGet:
		k.serve(from, id, root, offset)
	case f == nil || f.ref.Root != root || f.got != offset:
	case f.asking && f.source == from:
		defer k.ask()
		return k.take(f, data)
	case len(data) == f.ref.Size() && len(data) <= cheapBytes:
		defer k.ask()
		return k.accept(id, f.ref, data)
	}
	return nil
}

func (k *Keeper) serve(to, id wire.NodeID, root manifest.Digest, offset int) {
	const messageCost = 2 << 10
	if !serveOne.Take(&k.served[to], k.now, messageCost) {
		return
	}
	k.startMessage(msgChunk, id, root, offset)
	if layer := k.Layer(id, root); layer != nil && offset < layer.Ref().Size() {
		n := min(layer.Ref().Size()-offset, chunkSize)
		if serveOne.Has(k.served[to], k.now, int64(n+messageCost)) && serveAll.Take(&k.serving, k.now, int64(n)) {
			serveOne.Spend(&k.served[to], k.now, int64(n))
			k.out = layer.AppendChunk(k.out, offset, n)
		}
	}
	k.send(to, k.out)
}

// take takes the answer to f's request.
func (k *Keeper) take(f *fetch, data []byte) error {
	if len(data) != f.chunk() {
		if k.fail(f); len(data) > 0 {
			return wire.ErrMalformed
		}
		return nil
	}
	f.asking, f.failures, f.due = false, 0, 0
	stored := k.store(f, data)
	if stored && f.got < f.ref.Size() {
		return nil
	}
	var err error
	if stored {
		stored, err = k.finish(f)
	}
	if !stored {
		k.rewind(f)
		f.bad++
		k.fail(f)
		return err
	}
	k.stats.Fetched++
	k.endFetch(f)
	k.pursue(f.owner)
	if next := k.owners[f.owner].fetch; next != nil {
		next.source, next.proven = f.source, true
	}
	if len(k.leftover) > 0 || k.onHeap > heapBytes {
		k.nextTidy = 0
		k.cfg.Wake()
	}
	return nil
}
