package register

import (
	"bytes"
	"container/heap"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/entry"
)

// world is one archive and its witnesses over a virtual clock, network and disks. After every event it checks that no
// process could give a read that lacks what any has shown.
type world struct {
	t       *testing.T
	rand    *rand.Rand
	now     time.Duration
	events  events
	made    int
	archive Archive
	keys    [2]ed25519.PrivateKey

	hosts        []*host // the two machines, and then any clones
	witnesses    []*witness
	before, want Setup
	linked       [2]*host // the ends of the link, if there is one
	removed      []Key
	unoffered    wire.Offers
	leastNumber  uint64
	session      int
	cut          map[[2]any]bool // from one host or witness to another
	loss         float64
	lag          time.Duration // is added to each message
	straggle     float64       // the share of messages and jobs that take seconds
	uplink       uplink
	slow         *witness // a long message takes slowTime more to reach it
	// cover, if set, plays the manifests. It takes each request as it is sent, and returns what a witness does with it.
	cover func(*witness, *Message) func(from Key, m *Message) *Message

	seen     []entry.Entry // the most that has been shown anywhere
	searches []search
	acked    int
	lastAck  time.Duration
}

// uplink is a line on which messages that are too long for datagrams wait their turn, if it has a rate in bytes a second.
type uplink struct {
	rate, messages int
	busyTo         time.Duration
}

func (u *uplink) timeFor(size int) time.Duration {
	return time.Duration(size) * time.Second / time.Duration(u.rate)
}

func (u *uplink) wait(now time.Duration, size int) time.Duration {
	if u.rate == 0 || size <= 48<<10 {
		return 0
	}
	u.messages, u.busyTo = u.messages+1, max(u.busyTo, now)+u.timeFor(size)
	return u.busyTo - now
}

type search struct {
	process, saw uint64
	ends         time.Duration
}

type event struct {
	at    time.Duration
	order int
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)   { *e = append(*e, x.(event)) }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}

func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

func testKey(n int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(n)}, 32))
}

func publicOf(key ed25519.PrivateKey) Key { return KeyOf(key.Public().(ed25519.PublicKey)) }

// newWorld has the first so many witnesses serve, and spares to replace them.
func newWorld(t *testing.T, seed uint64, serving, spares int) *world {
	w := &world{t: t, rand: rand.New(rand.NewPCG(seed, 1)), now: time.Second, keys: [2]ed25519.PrivateKey{testKey(1), testKey(2)}, cut: map[[2]any]bool{}}
	w.archive.First, w.want = publicOf(w.keys[0]), Setup{Origin: Origin{Second: publicOf(w.keys[1])}, Number: 1}
	for i := range serving + spares {
		v := &witness{world: w, key: Key{byte(i + 1)}}
		if w.witnesses = append(w.witnesses, v); i < serving {
			w.want.Witnesses = append(w.want.Witnesses, v.key)
		}
		v.start()
	}
	w.before = w.want
	for machine := range w.keys {
		w.addHost(machine, disk{})
	}
	w.link(w.hosts[0], w.hosts[1])
	return w
}

func (w *world) addHost(machine int, d disk) *host {
	h := &host{world: w, machine: machine, durable: d, name: fmt.Sprintf("%c%d", 'A'+machine, len(w.hosts))}
	w.hosts = append(w.hosts, h)
	h.start()
	return h
}

func (w *world) clock() clock.Instant {
	return clock.Instant{Wall: FirstTick*1e6 + w.now.Microseconds(), Mono: w.now}
}

func (w *world) logf(format string, args ...any) {
	if *trace {
		fmt.Printf("%9.3f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) failf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("at %v: %s", w.now, fmt.Sprintf(format, args...))
}

func (w *world) after(wait time.Duration, do func()) {
	w.made++
	heap.Push(&w.events, event{w.now + wait, w.made, do})
}

func (w *world) under(limit time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(limit)))
}

func (w *world) delay() time.Duration {
	if w.rand.Float64() < w.straggle {
		return w.under(5 * time.Second)
	}
	return w.lag + time.Millisecond + w.under(20*time.Millisecond)
}

// until runs the world until done reports true, and reports whether it did in time.
func (w *world) until(limit time.Duration, done func() bool) bool {
	for end := w.now + limit; !done(); {
		if len(w.events) == 0 || w.events[0].at > end {
			w.now = end
			return false
		}
		e := heap.Pop(&w.events).(event)
		w.now = e.at
		e.do()
		w.checkReads()
	}
	return true
}

func (w *world) run(length time.Duration) { w.until(length, func() bool { return false }) }

func (w *world) checkReads() {
	for _, h := range w.hosts {
		if h.Machine == nil {
			continue
		}
		pending, err := h.Read(w.clock())
		if waitsFor := int(max(pending, h.mark.Shown)); err == nil && (waitsFor < len(w.seen) || !h.holds(w.seen)) {
			w.failf("%s (%v) could read up to entry %d of its own, and %d are shown", h.name, h.Status().State, waitsFor, len(w.seen))
		}
	}
}

func (w *world) carry(from, to any, m *Message, deliver func(*Message)) {
	if w.cut[[2]any{from, to}] || w.rand.Float64() < w.loss {
		return
	}
	copied, err := Decode(m.Encode())
	if err != nil {
		w.failf("%v: %+v", err, m)
	}
	size := sizeOf(m.Entries) + len(m.Delta)
	delay := w.delay() + w.uplink.wait(w.now, size)
	if to == any(w.slow) && size >= transitRate {
		delay += slowTime
	}
	w.after(delay, func() { deliver(copied) })
}

func (w *world) link(first, second *host) {
	w.linked, w.session = [2]*host{first, second}, w.session+1
}

// isolate cuts a host or a witness off from some others, both ways.
func (w *world) isolate(one any, from ...*witness) {
	for _, v := range from {
		w.cut[[2]any{one, v}], w.cut[[2]any{v, one}] = true, true
	}
}

// disk is a log.
type disk struct {
	entries []entry.Entry
	mark    entry.Mark
}

func (d *disk) holds(log []entry.Entry) bool {
	n := len(log)
	return n == 0 || len(d.entries) >= n && d.entries[n-1].Epoch == log[n-1].Epoch && d.entries[n-1].Process == log[n-1].Process
}

// host is one folder of a machine, and the process that runs in it, if any. It is that process's Log, Link and Witnesses.
type host struct {
	bare [6]*Message // the last such Append to each witness, which a test answers itself
	*Machine
	world   *world
	name    string
	machine int
	disk
	durable, backup disk
	givesUp         bool // its operator has run accept-loss
	failing         bool
	pausedTo        time.Duration
	wakes           [3]time.Duration // when each job runs next
	arrives         time.Duration    // the last message that it has sent over the link
}

func (h *host) start() {
	w, process := h.world, h.world.rand.Uint64()|1
	h.disk, h.wakes = h.durable, [3]time.Duration{never, never, never}
	var err error
	h.Machine, err = Open(Config{
		Archive: w.archive, Key: w.keys[h.machine], Process: process, Log: h, Link: hostLink{h}, Witnesses: h, Clock: w.clock,
		Holds: func(_, _ uint64) bool { return true }, Shown: func() {}, Failed: func(error) {},
		Wake: func(job Job) { h.schedule(job, w.delay()/4) },
		Changed: func() {
			if h.Machine != nil {
				w.logf("%s %+v", h.name, h.Status().Stance)
			}
		},
		Deleted: func(seq uint64, _ []string) (wait time.Duration) {
			for _, s := range w.searches {
				if s.process == process && s.saw < seq {
					wait = max(wait, s.ends-w.now)
				}
			}
			return wait
		},
	})
	if err != nil {
		w.failf("%v", err)
	}
	if slices.Contains(w.linked[:], h) {
		w.session++
	}
	h.instruct()
}

func (h *host) instruct() {
	mandate := Mandate{IsMember: func(key Key) bool { return !slices.Contains(h.world.removed, key) }}
	if h.machine == 0 {
		mandate.Governs, mandate.MayLead, mandate.MayBegin, mandate.Want, mandate.SawEnd = true, true, h.world.want.Number == 1, h.world.want, len(h.world.hosts) <= 2
		mandate.Pledged = []*Setup{new(h.world.before), new(h.world.want)}
	}
	if mandate.LeastNumber = h.world.leastNumber; h.givesUp {
		mandate.GivesUp, mandate.GivenUp, mandate.Want.Final = MaxEpoch, Point{Epoch: MaxEpoch}, true
	}
	if h.Machine != nil {
		h.SetMandate(mandate)
	}
}

// do runs something in the present process, once that is not paused.
func (h *host) do(wait time.Duration, work func()) {
	m := h.Machine
	h.world.after(wait, func() {
		if h.Machine == m && m != nil && h.world.now < h.pausedTo {
			h.do(h.pausedTo-h.world.now, work)
		} else if h.Machine == m && m != nil {
			work()
		}
	})
}

func (h *host) schedule(job Job, wait time.Duration) {
	at := h.world.now + wait
	if wait > time.Hour || at >= h.wakes[job] {
		return
	}
	h.wakes[job] = at
	h.do(wait, func() {
		if h.wakes[job] == at {
			h.wakes[job] = never
			h.schedule(job, max(h.Run(job), time.Microsecond))
		}
	})
}

func (h *host) Mark() entry.Mark { return h.mark }
func (h *host) Last() uint64     { return uint64(len(h.entries)) }

func (h *host) RunOf(seq uint64) (run entry.Run) {
	for ; seq > 0 && (run.First == 0 || run.Made(h.entries[seq-1])); seq-- {
		run = entry.Run{Epoch: h.entries[seq-1].Epoch, Process: h.entries[seq-1].Process, First: seq}
	}
	return run
}

func (h *host) Entries(after uint64) ([]entry.Entry, error) {
	if after < h.mark.Floor {
		return nil, errors.New("below the floor")
	}
	return h.entries[after:], nil
}

func (h *host) Add(keep uint64, entries []entry.Entry, mark entry.Mark) error {
	if keep < h.mark.Shown || mark.Floor > h.mark.Shown || mark.Epoch != 0 && mark.Epoch < h.mark.Epoch {
		h.world.failf("%s keeps %d entries and marks %+v, after %+v", h.name, keep, mark, h.mark)
	}
	if keep < h.Last() || len(entries) > 0 {
		h.entries = slices.Concat(h.entries[:min(keep, h.Last())], entries)
	}
	if h.mark.Epoch, h.mark.Floor = max(h.mark.Epoch, mark.Epoch), max(h.mark.Floor, mark.Floor); mark.Note != nil {
		h.mark.Note = mark.Note
	}
	return nil
}

func (h *host) Sync() error {
	if h.failing {
		return errors.New("the disk fails")
	}
	h.durable = h.disk
	return nil
}

func (h *host) Show(seq uint64) error {
	w := h.world
	if !h.durable.holds(h.entries[:seq]) {
		w.failf("%s shows entry %d before it has synced it", h.name, seq)
	}
	for _, e := range h.entries[h.mark.Shown:seq] {
		if int(e.Seq) > len(w.seen) {
			w.seen = append(w.seen, e)
		} else if was := w.seen[e.Seq-1]; was.Epoch != e.Epoch || !bytes.Equal(was.Body, e.Body) {
			w.failf("%s shows entry %d of epoch %d, where one of epoch %d was shown", h.name, e.Seq, e.Epoch, was.Epoch)
		}
	}
	h.mark.Shown = seq
	return nil
}

func (h *host) Path(Key) wire.Path {
	return wire.Path{State: wire.Up, Offers: wire.Offered &^ h.world.unoffered}
}
func (h *host) Cover(clock.Instant, uint64, *Setup) error { return nil }
func (h *host) Outdated(clock.Instant) bool               { return false }
func (h *host) Resign()                                   {}

func (h *host) Send(to Key, m *Message) {
	w, v, process := h.world, h.world.witnesses[to[0]-1], h.Machine
	if m.has(Bare) {
		h.bare[to[0]-1] = m
		return
	}
	hear := v.hear
	if w.cover != nil {
		hear = w.cover(v, m)
	}
	w.carry(h, v, m, func(m *Message) {
		if reply := hear(publicOf(w.keys[h.machine]), m); reply != nil {
			w.carry(v, h, reply, func(reply *Message) {
				if h.Machine == process {
					h.do(0, func() { h.HearWitness(to, reply, true) })
				}
			})
		}
	})
}

type hostLink struct{ *host }

func (l hostLink) far() *host { return l.world.linked[1-l.machine] }

func (l hostLink) Up() bool { return l.world.linked[l.machine] == l.host && l.far().Machine != nil }

func (l hostLink) Send(body []byte) {
	if w, session, far := l.world, l.world.session, l.far(); l.Up() {
		l.arrives = max(l.arrives, w.now+w.delay(), far.pausedTo)
		far.do(l.arrives-w.now, func() {
			if w.session == session && far.HearOther(body) != nil {
				w.failf("a bad message")
			}
		})
	}
}

func (l hostLink) Refill() {
	l.do(l.world.under(time.Second), func() {
		if l.Up() && l.far().durable.mark.Shown >= l.mark.Shown {
			l.world.logf("%s is refilled", l.name)
			l.Machine, l.durable = nil, l.far().durable
			l.start()
		}
	})
}

// write proposes an entry, and follows it to its acknowledgement. Each is taken for a delete of all that searches hold.
func (h *host) write(size int) error {
	w, body := h.world, fmt.Appendf(make([]byte, size), "%d", h.world.made)
	var t *Ticket
	var acknowledge func()
	acknowledge = func() {
		if until := t.Drain([]string{"id"}); until > w.now {
			h.do(min(until-w.now, retryLeast), acknowledge)
			return
		}
		for _, s := range w.searches {
			if s.process != h.cfg.Process && s.saw < t.seq && s.ends > w.now {
				w.failf("%s acknowledges delete %d, while a search that saw %d has %v to go", h.name, t.seq, s.saw, s.ends-w.now)
			}
		}
	}
	var step func()
	steps := 0
	stepAfter := func(wait time.Duration) {
		steps++
		last := steps
		h.do(wait, func() {
			if last == steps {
				step()
			}
		})
	}
	step = func() {
		if progress, wait, _ := t.Step(); progress != Done {
			stepAfter(wait)
		}
	}
	t, err := h.Propose(size, func() {
		if !t.done {
			stepAfter(0)
		} else if t.err == nil {
			h.do(0, acknowledge)
			if w.acked, w.lastAck = w.acked+1, w.now; int(t.seq) > len(w.seen) || !bytes.Equal(w.seen[t.seq-1].Body, body) {
				w.failf("%s acknowledges entry %d, which is not shown", h.name, t.seq)
			}
		}
	}, func(epoch, process uint64) (uint64, error) {
		err := h.Add(KeepAll, []entry.Entry{{Epoch: epoch, Process: process, Seq: h.Last() + 1, Kind: 1, Body: body}}, entry.Mark{})
		return h.Last(), err
	})
	if err == nil {
		step()
	}
	return err
}

func (h *host) search(length time.Duration) {
	w := h.world
	if pending, err := h.Read(w.clock()); err == nil && pending <= h.mark.Shown {
		w.searches = append(slices.DeleteFunc(w.searches, func(s search) bool { return s.ends <= w.now }), search{h.cfg.Process, h.mark.Shown, w.now + length})
	}
}

// witness is one member's folder, and the process that runs in it, if any.
type witness struct {
	*Ward
	world           *world
	key             Key
	updates, backup [][]byte
	startedAt       time.Duration
	mergesAt        time.Duration
	// lies says that it agrees to everything, stores nothing and lists no lease.
	lies bool
	// old says that its folder went back, and healedAt when it had caught up since.
	old      bool
	healedAt time.Duration
}

func (v *witness) start() {
	v.Ward, v.startedAt, v.mergesAt, v.healedAt = NewWard(v.world.archive, v.key, v.world.rand.Uint64()|1), v.world.now, never, never
	for _, update := range v.updates {
		if err := v.Restore(update); err != nil {
			v.world.failf("%v", err)
		}
	}
	v.save(true)
}

func (v *witness) footing() *Footing {
	return &Footing{Votes: true, Since: v.startedAt, Mirror: v.world.want.Second}
}

func (v *witness) save(afresh bool) {
	if afresh {
		v.updates = nil
	}
	if afresh || v.Unsaved() {
		v.updates = append(slices.Clip(v.updates), v.AppendUpdate(nil, afresh))
		v.Saved(afresh)
	}
	if v.caughtUp {
		v.healedAt = min(v.healedAt, v.world.now)
	}
	if ward, due := v.Ward, v.Merge(v.world.now, v.footing(), v.ask); due < v.mergesAt {
		v.mergesAt = due
		v.world.after(due-v.world.now, func() {
			if v.Ward == ward && v.mergesAt == due {
				v.mergesAt = never
				v.save(false)
			}
		})
	}
}

func (v *witness) hear(from Key, m *Message) *Message {
	switch {
	case v.Ward == nil:
		return nil
	case v.lies:
		reply := &Message{Kind: Report, Process: 1, Nonce: m.Process, Sent: m.Sent, Standing: Voting, Flags: Led, Quiet: time.Hour}
		reply.Position, reply.Promised, reply.PromisedTo = m.Position, m.Claim.Epoch, m.Process
		return reply
	}
	defer v.save(len(v.updates) > 50)
	return v.Hear(v.world.now, v.footing(), from, m)
}

func (v *witness) ask(to Key, m *Message) {
	w, fellow, ward := v.world, v.world.witnesses[to[0]-1], v.Ward
	w.carry(v, fellow, m, func(m *Message) {
		if reply := fellow.hear(v.key, m); reply != nil {
			w.carry(fellow, v, reply, func(reply *Message) {
				if v.Ward != ward {
					return
				}
				if next := v.HearFellow(w.now, v.footing(), to, reply); next != nil {
					v.ask(to, next)
				}
				v.save(false)
			})
		}
	})
}
