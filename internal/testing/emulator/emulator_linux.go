package emulator

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"tidewater/internal/base/clock"
	"tidewater/internal/testing/links"
)

// Clients stands for the clients' namespace, where a machine's number is wanted.
const Clients = -1

var clientAddr = netip.AddrFrom4([4]byte{10, 76, 0, 1})

// Emulator is the machines of one world. It is safe for concurrent use.
type Emulator struct {
	world    *links.World
	machines []*machine // nil for one that is not used
	clients  machine
	thread   thread
	poller   int
	began    time.Time
	harsh    chan struct{} // closed by Begin

	ctx   context.Context
	stop  context.CancelFunc
	tasks errgroup.Group

	mu        sync.Mutex // guards the rest, world.From, and the lines and routers
	transits  transits
	scheduled uint64
	lateness  Lateness
}

type machine struct {
	namespace
	addr   netip.Addr
	line   *links.Line
	router *links.Router
}

// New makes some of a world's machines, each with the address that links.Addr gives it. It takes the world over.
// Until Begin, the links have only their distance and NAT.
func New(w *links.World, machines []int) (_ *Emulator, err error) {
	w.From = links.Never
	e := &Emulator{world: w, machines: make([]*machine, len(w.Machines)), began: time.Now(), harsh: make(chan struct{})}
	if e.poller, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	e.ctx, e.stop = context.WithCancel(context.Background())
	e.thread, e.clients.addr = newThread(), clientAddr
	for _, number := range machines {
		e.machines[number] = &machine{addr: links.Addr(number), line: w.Line(number), router: w.Router(number)}
	}
	for _, number := range append([]int{Clients}, machines...) {
		if err := e.thread.do(func() error { return e.connect(number) }); err != nil {
			return nil, errors.Join(err, e.Close())
		}
	}
	e.tasks.Go(e.carry)
	return e, nil
}

func (e *Emulator) connect(number int) error {
	m := e.machine(number)
	n, err := newNamespace(m.addr)
	if err != nil {
		return err
	}
	m.namespace = n
	return unix.EpollCtl(e.poller, unix.EPOLL_CTL_ADD, m.tun, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(number)})
}

func (e *Emulator) machine(number int) *machine {
	if number == Clients {
		return &e.clients
	}
	return e.machines[number]
}

func (e *Emulator) now() time.Duration { return time.Since(e.began) }

// Begin turns on the rates, losses and freezes, and sets the counts to zero. It may be called once.
func (e *Emulator) Begin() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.world.From, e.lateness = e.now(), Lateness{}
	for _, m := range e.machines {
		if m != nil {
			m.line.Up, m.line.Down = links.Traffic{}, links.Traffic{}
		}
	}
	close(e.harsh)
}

// Within calls do in a machine's namespace. The sockets that do opens on its own goroutine stay there. Calls take turns.
func (e *Emulator) Within(machine int, do func() error) error {
	return e.thread.do(func() error {
		if err := e.machine(machine).enter(); err != nil {
			return err
		}
		return do()
	})
}

// Freeze stops and continues a process of the caller's whenever its machine freezes, until either it or the emulator ends.
func (e *Emulator) Freeze(machine int, p *os.Process) {
	e.tasks.Go(func() error {
		e.freeze(e.world.Freezes(machine), p)
		return nil
	})
}

func (e *Emulator) freeze(freezes *links.Freezes, p *os.Process) {
	select {
	case <-e.harsh:
	case <-e.ctx.Done():
		return
	}
	for {
		from, until := freezes.Next(e.now())
		if from == links.Never || !clock.Sleep(e.ctx, from-e.now()) || p.Signal(syscall.SIGSTOP) != nil {
			return
		}
		if clock.Sleep(e.ctx, until-e.now()); p.Signal(syscall.SIGCONT) != nil {
			return
		}
	}
}

// Namespace returns the path of a machine's namespace, for nsenter. It is valid until Close.
func (e *Emulator) Namespace(machine int) string {
	return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), e.machine(machine).file.Fd())
}

// Renumber gives a machine's NAT another outside address.
func (e *Emulator) Renumber(machine int) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.machines[machine].router.Renumber()
}

// Traffic returns what a machine's line has carried since Begin.
func (e *Emulator) Traffic(machine int) (up, down links.Traffic) {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.machines[machine].line.Up, e.machines[machine].line.Down
}

// Lateness returns that of the packets since Begin.
func (e *Emulator) Lateness() Lateness {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.lateness
}

// Close ends the network, and leaves no process frozen.
func (e *Emulator) Close() error {
	e.stop()
	err := errors.Join(e.tasks.Wait(), unix.Close(e.poller))
	for _, m := range append(e.machines, &e.clients) {
		if m != nil && m.file != nil {
			err = errors.Join(err, m.close())
		}
	}
	close(e.thread)
	return err
}
