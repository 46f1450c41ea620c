package pagecache

import (
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ring is a context of Linux's asynchronous reads, which takes a batch in one call. It is as fast as io_uring for these,
// and containers allow it. The kernel signals a finished read through a descriptor that Go polls with its sockets, so no
// thread waits.
type ring struct {
	disk    *disk
	context uintptr
	signal  *os.File
	fd      uint32 // of signal

	mu         sync.Mutex
	free       []*ticket
	collecting bool

	// The kernel is given the addresses of these, which on the heap do not move.
	tickets [diskDepth]ticket
	events  [diskDepth]ioEvent
	noWait  unix.Timespec
}

// ticket is a request that the kernel has.
type ticket struct {
	control ioControl
	frames  [requestPages]unix.Iovec
	request request
}

// ioControl is Linux's struct iocb, and ioEvent its struct io_event.
type (
	ioControl struct {
		data                  uint64
		_, readFlags          uint32
		opcode, _             uint16
		fd                    uint32
		buffer, count, offset uint64
		_                     uint64
		flags, signal         uint32
	}
	ioEvent struct {
		data, _   uint64
		result, _ int64
	}
)

// newRing returns nil if the kernel refuses, as when the machine's processes have used up fs.aio-max-nr.
func newRing(d *disk) *ring {
	fd, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil
	}
	r := &ring{disk: d, signal: os.NewFile(uintptr(fd), "finished reads"), fd: uint32(fd)}
	if _, _, refused := unix.Syscall(unix.SYS_IO_SETUP, diskDepth, uintptr(unsafe.Pointer(&r.context)), 0); refused != 0 { //nolint:gosec // a system call
		_ = r.signal.Close()
		return nil
	}
	for i := range r.tickets {
		r.tickets[i].control.data = uint64(i)
		r.free = append(r.free, &r.tickets[i])
	}
	return r
}

// submit hands requests to the kernel. The disk keeps their number within that of the tickets.
//
// The kernel is told to refuse one that it cannot take without a wait, which then takes a goroutine. So Go need not be
// told of the call, for which it would wake its monitor and hand the processor to another thread. Only on a disk that
// is behind is it told, since a filesystem may still wait to learn where a file lies.
func (r *ring) submit(requests []request) {
	const readVector, withSignal = 7, 1
	var room [diskDepth]*ticket // each starts with its ioControl
	tickets := room[:len(requests)]
	r.mu.Lock()
	r.free = r.free[:len(r.free)-copy(tickets, r.free[len(r.free)-len(tickets):])]
	for i, q := range requests {
		t := tickets[i]
		for j, p := range q.pages {
			t.frames[j].Base = &q.batch.cache.frame(p.frame)[0]
			t.frames[j].SetLen(PageBytes)
		}
		fd, _ := q.file().disk.Descriptor()
		t.request, t.control = q, ioControl{
			data: t.control.data, opcode: readVector, readFlags: unix.RWF_NOWAIT, fd: uint32(fd), count: uint64(len(q.pages)), offset: q.offset(),
			buffer: uint64(uintptr(unsafe.Pointer(&t.frames))), flags: withSignal, signal: r.fd, //nolint:gosec // for the system call
		}
	}
	if !r.collecting {
		r.collecting = true
		go r.collect()
	}
	r.mu.Unlock()
	for behind := r.disk.backlog() >= busyDisk; len(tickets) > 0; {
		var n uintptr
		var refused unix.Errno
		if behind {
			n, _, refused = unix.Syscall(unix.SYS_IO_SUBMIT, r.context, uintptr(len(tickets)), uintptr(unsafe.Pointer(&tickets[0]))) //nolint:gosec // a system call
		} else {
			n, _, refused = unix.RawSyscall(unix.SYS_IO_SUBMIT, r.context, uintptr(len(tickets)), uintptr(unsafe.Pointer(&tickets[0]))) //nolint:gosec // likewise
		}
		if refused != 0 {
			go r.disk.readAlone(r.redeem(tickets[0]))
			n = 1
		}
		tickets = tickets[n:]
	}
}

// redeem frees a ticket, and returns its request.
func (r *ring) redeem(t *ticket) (q request) {
	r.mu.Lock()
	defer r.mu.Unlock()
	q, t.request, r.free = t.request, request{}, append(r.free, t)
	return q
}

// collect finishes requests as the kernel does, until it finds none at one of its looks. It does not stay for good, since
// a test's virtual clock stands still while any goroutine waits for the kernel.
func (r *ring) collect() {
	const lookEvery = 50 * time.Millisecond
	conn, _ := r.signal.SyscallConn() // fails only for a nil file
	for more := true; more; {
		_ = r.signal.SetReadDeadline(time.Now().Add(lookEvery)) // fails only once it is closed
		_ = conn.Read(r.finishEvents)                           // which the deadline ends
		r.mu.Lock()
		more = len(r.free) < len(r.tickets)
		r.collecting = more
		r.mu.Unlock()
	}
}

// finishEvents is called at each signal. Go is woken by those and not by their count, so that is never read.
func (r *ring) finishEvents(uintptr) (done bool) {
	n, _, failed := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, r.context, 0, diskDepth,
		uintptr(unsafe.Pointer(&r.events)), uintptr(unsafe.Pointer(&r.noWait)), 0) //nolint:gosec // a system call
	if failed != 0 || n == 0 { // with no wait, it is not interrupted
		return false
	}
	finished := 0
	for _, e := range r.events[:n] {
		if q := r.redeem(&r.tickets[e.data]); e.result >= int64(q.size()) {
			q.finish(int(e.result))
			finished++
		} else { // it would have waited, or has failed
			go r.disk.readAlone(q)
		}
	}
	r.disk.advance(finished)
	return false
}
