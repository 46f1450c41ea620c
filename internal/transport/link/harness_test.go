package link

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster/rostertest"
)

// world runs cores on one goroutine, over streams that lose nothing and datagrams with which a test can meddle.
type world struct {
	testing.TB
	*rostertest.Alliance
	now    time.Duration
	events []*timer // the earliest first
	random *rand.Rand
	// Everything takes oneWay, and a handshake up to jitter more.
	oneWay, jitter time.Duration
	window         int // the bytes that a stream's socket takes before the other end reads them
	machines       map[netip.Addr]*machine
	trace          uint64 // of all that was sent, and when
	bytes          uint64 // of that, encrypted
	datagrams      int
	absent         failure  // how a dial ends if no machine is there
	speaks         versions // of each machine that starts
}

// failure is how a dial ends.
type failure uint8

const (
	refused    failure = iota
	unanswered         // it has no answer at all
	stalled            // it connects, but its handshake times out
)

func addrOf(id int) string {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, byte(id + 1)}), 7000).String()
}

func newWorld(t testing.TB, members int, seed uint64) *world {
	var addrs []string
	for id := range members {
		addrs = append(addrs, addrOf(id))
	}
	return &world{
		TB: t, Alliance: rostertest.NewAt(addrs, 1), random: rand.New(rand.NewPCG(seed, 0)),
		speaks: spoken, absent: refused, oneWay: time.Millisecond, window: 64 << 10, machines: map[netip.Addr]*machine{},
	}
}

type timer struct {
	world *world
	at    time.Duration
	fire  func()
}

func (t *timer) Stop() bool {
	i := slices.Index(t.world.events, t)
	if i >= 0 {
		t.world.events = slices.Delete(t.world.events, i, i+1)
	}
	return i >= 0
}

func (t *timer) Reset(d time.Duration) bool {
	w, was := t.world, t.Stop()
	t.at = w.now + max(d, 0)
	i, _ := slices.BinarySearchFunc(w.events, t.at, func(e *timer, at time.Duration) int { return cmp.Or(cmp.Compare(e.at, at), -1) })
	w.events = slices.Insert(w.events, i, t)
	return was
}

func (w *world) Now() time.Duration { return w.now }

func (w *world) AfterFunc(d time.Duration, f func()) Timer {
	t := &timer{world: w, fire: f}
	t.Reset(d)
	return t
}

func (w *world) step(end time.Duration) bool {
	if len(w.events) == 0 || w.events[0].at > end {
		w.now = end
		return false
	}
	e := w.events[0]
	w.events, w.now = w.events[1:], e.at
	e.fire()
	return true
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.step(end); {
	}
}

func (w *world) until(what string, holds func() bool) {
	w.Helper()
	for end := w.now + time.Minute; !holds(); {
		if !w.step(end) {
			w.Fatalf("never happened: %s", what)
		}
	}
}

type handed struct {
	from wire.ReturnAddress
	kind wire.Kind
	body []byte
}

// machine is a core's Host and Port.
type machine struct {
	*world
	*Core
	addr     netip.Addr
	inbox    []handed
	downs    []wire.MachineID
	dials    int
	circuits []*Circuit // that it has accepted
	// paused says that it reads no stream, and leaves datagrams in its port.
	paused bool
	unread []func()
	// meddle, if set, gets each datagram that it sends, and forwards what it likes.
	meddle func(datagram []byte, forward func([]byte))
}

func dropAll([]byte, func([]byte)) {}

func (w *world) start(id int, adjust ...func(*Core)) *machine {
	m, chain := &machine{world: w, addr: netip.MustParseAddrPort(addrOf(id)).Addr()}, w.Chain(vfs.NewMem())
	var err error
	m.Core, err = New(Config{Host: m, Port: port{m}, Random: rand.New(rand.NewPCG(w.random.Uint64(), 0)), Node: Node{
		Key: w.Keys[id], Chain: chain, Log: slog.New(slog.DiscardHandler),
		Handle: func(from wire.ReturnAddress, kind wire.Kind, body []byte) {
			m.inbox = append(m.inbox, handed{from, kind, bytes.Clone(body)})
		},
		LinkDown: func(id wire.MachineID) { m.downs = append(m.downs, id) },
		CatchUp: func(entry []byte) error {
			_, err := chain.Extend(entry)
			m.SetRoster(chain.Current())
			return err
		},
	}})
	if err != nil {
		w.Fatal(err)
	}
	m.Core.speaks = w.speaks
	for _, change := range adjust {
		change(m.Core)
	}
	w.machines[m.addr] = m
	m.Start()
	return m
}

func (m *machine) stop() {
	m.Close()
	delete(m.machines, m.addr)
}

func (m *machine) ask(to wire.MachineID, body []byte) bool {
	return m.Request(wire.Request{To: to, Purpose: wire.ForAsk}, body)
}

func (m *machine) answer(ask handed, body []byte) bool { return m.Reply(ask.from, wire.ForAsk, body) }

func (m *machine) next() handed {
	m.Helper()
	m.until("a message arrives", func() bool { return len(m.inbox) > 0 })
	got := m.inbox[0]
	m.inbox = m.inbox[1:]
	return got
}

// pair returns two machines whose link is up, and has passed its trials.
func (w *world) pair() (a, b *machine) {
	a, b = w.start(0), w.start(1)
	w.run(time.Second + 20*w.oneWay)
	return a, b
}

func (m *machine) peer() Peer { return Peer{Key: m.cfg.Key.Public().(ed25519.PublicKey)} }

func (m *machine) Dial(addr string, d *Dial) (cancel func()) {
	m.dials++
	trip := func() time.Duration { return 2*m.oneWay + time.Duration(m.world.random.Int64N(int64(m.jitter)+1)) }
	var wait Timer
	wait = m.AfterFunc(trip(), func() {
		other := m.machines[netip.MustParseAddrPort(addr).Addr()]
		if other == nil {
			if m.absent == stalled {
				d.Connected()
			}
			if timeout := map[failure]time.Duration{unanswered: ConnectTimeout, stalled: HandshakeTimeout}[m.absent]; timeout > 0 {
				wait = m.AfterFunc(timeout, func() { d.Failed(errors.New("timed out")) })
			} else {
				d.Failed(errors.New("connection refused"))
			}
			return
		}
		d.Connected()
		wait = m.AfterFunc(trip(), func() {
			key := binary.LittleEndian.AppendUint64(make([]byte, 8), m.world.random.Uint64())
			near, far := &stream{machine: m, key: key}, &stream{machine: other, key: key}
			near.other, far.other = far, near
			m.AfterFunc(m.oneWay, func() {
				if other.Accept(far, m.peer()) != nil {
					far.Close()
				}
			})
			if err := d.Secured(near, other.peer()); err != nil {
				near.Close()
				d.Failed(err)
			}
		})
	})
	return func() { wait.Stop() }
}

// Secure leaves links through relays to the tests of package simlink, which has routers.
func (m *machine) Secure(c *Circuit, d *Dial) {
	if c.Service() == OtherService {
		m.circuits = append(m.circuits, c)
	} else if c.Close(); d != nil {
		m.AfterFunc(0, func() { d.Failed(errNoWay) })
	}
}

type port struct{ *machine }

func (p port) Buffer() int  { return 4 << 20 }
func (p port) Unread() bool { return len(p.unread) > 0 }

func (p port) Send(_ netip.Addr, to netip.AddrPort, datagrams [][]byte) int {
	from := netip.AddrPortFrom(p.addr, to.Port())
	forward := func(d []byte) {
		d = bytes.Clone(d)
		p.AfterFunc(p.oneWay, func() {
			if m := p.machines[to.Addr()]; m != nil && m.paused {
				arrived := p.world.now
				m.unread = append(m.unread, func() { m.ReceiveDatagram(d, from, arrived) })
			} else if m != nil {
				m.ReceiveDatagram(d, from, p.world.now)
			}
		})
	}
	for _, d := range datagrams {
		p.trace = xxh3.HashSeed(d, p.trace+uint64(p.world.now))
		p.bytes += uint64(len(d))
		p.datagrams++
		if p.meddle != nil {
			p.meddle(bytes.Clone(d), forward)
		} else {
			forward(d)
		}
	}
	return len(datagrams)
}

func (m *machine) resume() {
	m.paused = false
	for _, read := range m.unread {
		read()
	}
	m.unread = nil
}

type stream struct {
	machine *machine
	other   *stream
	conn    *Conn
	key     []byte

	unsent, arrived [][]byte // a nil record is the end
	inFlight        int
	busy, closed    bool
	poll            Timer
}

func (s *stream) Start(c *Conn)                     { s.conn = c }
func (s *stream) RoundTrip() time.Duration          { return 2 * s.machine.oneWay }
func (s *stream) SegmentSize() int                  { return 1448 }
func (s *stream) Addrs() (local, remote netip.Addr) { return s.machine.addr, s.other.machine.addr }

func (*stream) KeepAlive(_, _ time.Duration) {}

func (s *stream) Cipher(label string, context []byte) (cipher.AEAD, error) {
	key := sha256.Sum256(slices.Concat(s.key, []byte(label), context))
	block, _ := aes.NewCipher(key[:16])
	return cipher.NewGCM(block)
}

func (s *stream) Write(records [][]byte, more bool) (busy bool, err error) {
	if s.busy || s.conn.cause != nil {
		s.machine.Fatalf("a write to a stream that is busy (%v) or closed", s.busy)
	}
	err = s.take(records)
	if s.busy = more || len(s.unsent) > 0; s.busy {
		s.machine.AfterFunc(0, s.refill)
	}
	return s.busy, err
}

func (s *stream) take(records [][]byte) error {
	for _, r := range records {
		if len(r) == 0 || len(r) > MaxRecord {
			s.machine.Fatalf("a record of %d bytes", len(r))
		}
		s.machine.trace = xxh3.HashSeed(r, s.machine.trace+uint64(s.machine.world.now))
		s.machine.bytes += uint64(len(r) + RecordOverhead)
		s.unsent = append(s.unsent, bytes.Clone(r))
	}
	s.transmit()
	return nil
}

func (s *stream) transmit() {
	for ; len(s.unsent) > 0 && s.inFlight < s.machine.window; s.unsent = s.unsent[1:] {
		s.inFlight += len(s.unsent[0])
		s.other.arrive(s.unsent[0])
	}
}

func (s *stream) refill() {
	for s.transmit(); s.busy && !s.closed && len(s.unsent) == 0; {
		s.busy = s.conn.Refill(nil, s.take)
	}
}

func (s *stream) arrive(record []byte) {
	s.machine.AfterFunc(s.machine.oneWay, func() {
		s.arrived = append(s.arrived, record)
		s.read()
	})
}

func (s *stream) read() {
	for m := s.machine; len(s.arrived) > 0 && !s.closed; {
		if m.paused || s.conn.UnreadFor() > 0 {
			if s.poll == nil {
				s.poll = m.AfterFunc(10*time.Millisecond, func() { s.poll = nil; s.read() })
			}
			return
		}
		record, err := s.arrived[0], io.EOF
		if s.arrived = s.arrived[1:]; record != nil {
			err = s.conn.Receive(record)
		}
		if err != nil {
			s.end(err)
		}
		m.AfterFunc(m.oneWay, func() { s.other.inFlight -= len(record); s.other.refill() })
	}
}

func (s *stream) Close() { s.end(io.ErrClosedPipe) }

func (s *stream) end(cause error) {
	if s.closed {
		return
	}
	s.closed, s.unsent = true, nil
	s.other.arrive(nil)
	if s.conn != nil {
		s.machine.AfterFunc(0, func() { s.conn.Closed(cause) })
	}
}
