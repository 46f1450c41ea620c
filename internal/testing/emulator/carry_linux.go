package emulator

import (
	"bytes"
	"container/heap"
	"errors"
	"net/netip"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/testing/links"
)

// transit is a packet on its way. It is due twice: at its destination's line, and then at the router behind that.
type transit struct {
	packet
	due     time.Duration
	order   uint64
	to      *machine
	entered bool
}

type transits []*transit

func (q transits) Len() int      { return len(q) }
func (q transits) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *transits) Push(t any)   { *q = append(*q, t.(*transit)) }

func (q transits) Less(i, j int) bool {
	return q[i].due < q[j].due || q[i].due == q[j].due && q[i].order < q[j].order
}

func (q *transits) Pop() any {
	last := (*q)[len(*q)-1]
	(*q)[len(*q)-1], *q = nil, (*q)[:len(*q)-1]
	return last
}

const (
	// batch is the most packets that are read from one device before those that are due have a turn.
	batch = 64
	// longestSleep bounds how long Close waits.
	longestSleep = 50 * time.Millisecond
)

// carry moves packets until the emulator is closed.
func (e *Emulator) carry() error {
	// The processes may keep every core busy, and a packet must not wait for them. If that is refused, Lateness shows the cost.
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -20)
	ready, buffer := make([]unix.EpollEvent, batch), make([]byte, links.MTU)
	for e.ctx.Err() == nil {
		n, err := unix.EpollWait(e.poller, ready, 0)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		e.mu.Lock()
		for _, event := range ready[:max(n, 0)] {
			e.read(int(event.Fd), buffer)
		}
		wait := e.deliverDue()
		e.mu.Unlock()
		if n == 0 {
			timeout := unix.NsecToTimespec(int64(wait))
			_, _ = unix.Ppoll([]unix.PollFd{{Fd: int32(e.poller), Events: unix.POLLIN}}, &timeout, nil) // an early end does no harm
		}
	}
	return nil
}

// read takes the packets that a machine, or the clients, have sent.
func (e *Emulator) read(number int, buffer []byte) {
	from := e.machine(number)
	for range batch {
		n, err := unix.Read(from.tun, buffer)
		if err != nil {
			return
		}
		p, ok := parse(buffer[:n])
		if !ok {
			continue
		}
		to := p.address(destination)
		switch target, known := e.world.At(to.Addr()); {
		case to.Addr() == clientAddr:
			write(&e.clients, p)
		case !known || e.machines[target] == nil:
		case number == Clients:
			write(e.machines[target], p)
		default:
			e.leave(from, target, p)
		}
	}
}

func (e *Emulator) leave(from *machine, to int, p packet) {
	now := e.now()
	p.translate(source, from.router.Out(now, p.protocol(), p.address(source).Port(), p.address(destination)))
	if due, ok := from.line.Leave(now, to, len(p)); ok {
		e.schedule(&transit{packet: bytes.Clone(p), due: due, to: e.machines[to]})
	}
}

func (e *Emulator) schedule(t *transit) {
	e.scheduled++
	t.order = e.scheduled
	heap.Push(&e.transits, t)
}

// deliverDue moves on the packets that are due, and returns how long it is until the next.
func (e *Emulator) deliverDue() time.Duration {
	for now := e.now(); len(e.transits) > 0; {
		if wait := e.transits[0].due - now; wait > 0 {
			return min(max(e.transits[0].due-e.now(), 0), longestSleep)
		}
		t := heap.Pop(&e.transits).(*transit)
		if !t.entered {
			if t.due, t.entered = t.to.line.Enter(t.due, len(t.packet)); t.entered {
				e.schedule(t)
			}
		} else if port, ok := t.to.router.In(now, t.protocol(), t.address(source), t.address(destination)); ok {
			t.translate(destination, netip.AddrPortFrom(t.to.addr, port))
			write(t.to, t.packet)
			e.lateness.add(e.now() - t.due)
		}
	}
	return longestSleep
}

func write(to *machine, p packet) { _, _ = unix.Write(to.tun, p) } // a packet may be lost anywhere

// Lateness is how long after their time packets were delivered. That is the emulator's own error.
type Lateness struct {
	Packets    int64
	Sum, Worst time.Duration
}

func (l *Lateness) add(late time.Duration) {
	l.Packets, l.Sum, l.Worst = l.Packets+1, l.Sum+late, max(l.Worst, late)
}
