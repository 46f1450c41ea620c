package socket

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Set is some sockets, of which one short call can tell that none has anything to read. A socket leaves it when it is closed.
// It is safe for concurrent use.
type Set struct {
	mu    sync.Mutex
	epoll int // negative once closed
}

// NewSet returns an empty one, which the caller closes. If the kernel has no room for it, it is closed already.
func NewSet() *Set {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		epoll = -1
	}
	return &Set{epoll: epoll}
}

// Add adds a socket, or else closes the set.
func (s *Set) Add(fd uintptr) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, int(fd), &unix.EpollEvent{Events: unix.EPOLLIN}) != nil {
		s.closeLocked()
	}
}

// AllEmpty reports whether no socket is Readable. It is false for a closed set.
func (s *Set) AllEmpty() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	var event unix.EpollEvent
	ready, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epoll), uintptr(unsafe.Pointer(&event)), 1, 0, 0, 0)
	return ready == 0
}

// Close releases the set, and leaves its sockets open.
func (s *Set) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closeLocked()
}

func (s *Set) closeLocked() {
	_ = unix.Close(s.epoll) // it fails if it was closed before
	s.epoll = -1
}
