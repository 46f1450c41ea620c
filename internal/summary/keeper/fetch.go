package keeper

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
)

// FirstMessage is the lowest first byte of a keeper's messages, which all take the bulk lane. Those of release 0.3.0
// have the first four, and each release drops the other's. Numbers are varints.
//
//	msgGet     | owner | name (16) | a bit for each slice | offset in the first | name of the top of its stack (16) | how many more chunks of that layer may come at once (1)
//	msgChunk   | owner | name (16) | offset | for each layer that the sender has of that tier and those above, up to chunkSize in all: label | its bytes | length | those from the offset
//	msgOffer   | a field for each layer that is sent unasked (offer.go): owner | label | its bytes. And perhaps one that asks for a receipt
//	msgRelay   | the same, from their owner, to be passed on as an offer
//	msgReceipt | the number that was asked for
//	msgLater   | owner | name (16) | offset. It answers a msgGet that should be sent again soon
const FirstMessage = 0x40

const (
	msgGet = FirstMessage + 4 + iota
	msgChunk
	msgOffer
	msgRelay
	msgReceipt
	msgLater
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
	// A source that says "later" is asked again after a quarter of the time that it has been waited for, within these bounds.
	minPause, maxPause = 100 * time.Millisecond, 3 * time.Second
	// A request times out after askTimeout, and as much again for each timedBytes that it asks for.
	askTimeout = time.Second
	timedBytes = chunkSize / 2
	// quickTries is how many sources are tried before the waits begin to grow.
	quickTries = 10
	// triesAlone is how many are tried before a keeper turns to the spares of its group too.
	triesAlone = 4
	// After a failure, up to cheapBytes are asked of further sources at once.
	cheapBytes, maxExtraSources = 4 << 10, 2
	maxBackoff                  = 30 * time.Second
	// maxPartialBytes is how much of unfinished layers may be on the heap before no other large one is begun.
	maxPartialBytes = 128 << 20
)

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
	more     byte          // chunks that the next answer may have beyond one. It grows while answers come promptly
	failures int           // since the last chunk that came
	bad      int           // whole layers that could not be used
	putOffAt time.Duration // when source first said "later" about the next chunk, or zero
	due      time.Duration // when the request times out, or the next may go
}

// chunk returns about the bytes of the answer to the next request.
func (f *fetch) chunk() int { return int(min(int64(f.LayerSize)*int64(f.slices.len()), chunkSize)) }

// expected is chunk, but far less if the answer will probably be "later" again. Such requests must leave room for those that others wait for.
func (f *fetch) expected() int {
	if f.putOffAt != 0 {
		return f.chunk() / 8
	}
	return f.chunk()
}

// inUse reports whether the tier was in its owner's stack as the fetch began, and not only announced.
func (f *fetch) inUse() bool { return f.top != tier.Name{} }

// cheap reports whether every keeper may as well ask the owner.
func (f *fetch) cheap() bool { return f.chunk() <= cheapBytes }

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
	if offered(t, o.stack) {
		o.fetch.due = o.offeredBy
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
	f.asking, f.due, f.putOffAt = false, k.now, 0
	f.failures++
	if n := f.failures + 3*f.bad - quickTries; n > 0 {
		f.due += min(250*time.Millisecond<<min(n, 8), maxBackoff)
	}
}

// putOff takes a source's word that it will have the chunk, or time to send it, later. One that says so for too long has failed.
func (k *Keeper) putOff(f *fetch) {
	f.putOffAt = cmp.Or(f.putOffAt, k.now)
	if waited := k.now - f.putOffAt; f.cheap() || waited > 2*manifest.FetchTime(&f.Listed) {
		k.fail(f)
	} else {
		f.asking, f.due = false, k.now+min(max(waited/4, minPause), maxPause)
	}
}

// pump asks for what is due, and returns how soon there will be more to do.
func (k *Keeper) pump() (wait time.Duration) {
	wait = idle
	k.ask()
	for _, f := range k.fetching {
		switch {
		case f.due <= k.now:
		case f.asking || f.failures > 0:
			wait = min(wait, max(f.due-k.now, askTimeout/4))
		case !f.cheap():
			wait = min(wait, max(f.due-k.now, minPause))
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
			requests, bytes = requests+1, bytes+f.expected()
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
		if !f.cheap() && !transferLimit.Has(k.receiving, k.now, chunkSize) {
			f.due = transferLimit.When(k.receiving, chunkSize)
			continue
		}
		if f.putOffAt == 0 && (!f.proven || f.failures > 0) {
			f.source = k.pickSource(f, 0)
		}
		slowness := 1 + f.chunk()*(1+min(f.failures, 9))/timedBytes + min(max(f.failures-quickTries, 0), 9)
		f.asking, f.due = true, k.now+askTimeout*time.Duration(slowness)+2*k.cfg.Net.Path(k.machineOf(f.source, f.owner)).RTT
		requests, bytes = requests+1, bytes+f.expected()
		wanted := f.slices
		if f.got != nil {
			wanted = 1 << f.label.Slice
		}
		k.startMessage(msgGet, f.owner, &f.Name)
		k.out = binary.AppendUvarint(binary.AppendUvarint(k.out, uint64(wanted)), uint64(len(f.got)))
		k.out = append(append(k.out, f.top[:]...), f.more)
		k.send(k.machineOf(f.source, f.owner), k.out)
		for extra := min(f.failures, maxExtraSources); extra > 0 && f.chunk() <= cheapBytes; extra-- {
			k.send(k.machineOf(k.pickSource(f, extra), f.owner), k.out)
		}
	}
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
	k.prepare(body)
	k.mu.Lock()
	defer k.mu.Unlock()
	k.now = now
	k.stats.MessagesReceived++
	k.stats.BytesReceived += uint64(len(body))
	switch kind := body[0]; {
	case int(from.Member()) >= len(k.owners): // the two rosters differ
	case kind == msgGet || kind == msgChunk || kind == msgLater:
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

// Awaited returns, by archive, about the bytes that this node still needs of the large tier that it is fetching as its duty.
func (k *Keeper) Awaited() map[string]int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	awaited := map[string]int64{}
	for _, f := range k.fetching {
		if m, ok := k.roster.ByID(f.owner); ok && f.duty && !offered(&f.Listed, nil) {
			awaited[m.Archive] = int64(f.LayerSize) * int64(f.slices.len())
		}
	}
	return awaited
}
