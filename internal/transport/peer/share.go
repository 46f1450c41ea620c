package peer

import (
	"context"
	"errors"
	"net"
	"sync"
	"syscall"
	"time"

	"tidewater/internal/base/clock"
)

const (
	// maxUnsorted bounds the connections that have yet to send a byte, and sortWait is how long they may take.
	maxUnsorted = 1024
	sortWait    = 5 * time.Second
)

// Shared is a socket that one Mesh after another shares with a second protocol.
type Shared struct {
	listener net.Listener
	conns    chan net.Conn // for the mesh
}

// Share opens the socket.
func Share(addr string) (*Shared, error) {
	listener, err := Listen(addr)
	return &Shared{listener, make(chan net.Conn)}, err
}

// Run accepts connections until ctx ends, and then closes the socket. It calls other, on a goroutine
// of its own, with each whose first byte is first. It closes any other that no mesh takes.
func (s *Shared) Run(ctx context.Context, first byte, other func(net.Conn)) {
	var sorting sync.WaitGroup
	defer sorting.Wait()
	defer context.AfterFunc(ctx, func() { _ = s.listener.Close() })()
	for room := make(chan struct{}, maxUnsorted); ; {
		conn, err := s.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil { // out of descriptors, most likely
			clock.Sleep(ctx, time.Second)
			continue
		}
		room <- struct{}{}
		sorting.Go(func() {
			defer func() { <-room }()
			waiting, cancel := context.WithTimeout(ctx, sortWait)
			defer cancel()
			keep := context.AfterFunc(waiting, func() { _ = conn.Close() })
			if got := peek(conn); !keep() {
				return
			} else if got == first {
				other(conn)
				return
			}
			select {
			case s.conns <- conn:
			case <-waiting.Done():
				_ = conn.Close()
			}
		})
	}
}

// peek returns the next byte of a socket without taking it, or zero if there is none.
func peek(conn net.Conn) byte {
	var next [1]byte
	if raw, err := conn.(syscall.Conn).SyscallConn(); err == nil {
		_ = raw.Read(func(fd uintptr) bool {
			_, _, err := syscall.Recvfrom(int(fd), next[:], syscall.MSG_PEEK)
			return !errors.Is(err, syscall.EAGAIN) && !errors.Is(err, syscall.EINTR)
		})
	}
	return next[0]
}

// Close closes a socket on which Run will not be called.
func (s *Shared) Close() error { return s.listener.Close() }

// Listener returns one for a Mesh. Closing it leaves the socket open.
func (s *Shared) Listener() net.Listener {
	ctx, cancel := context.WithCancel(context.Background())
	return share{s, ctx.Done(), cancel}
}

type share struct {
	*Shared
	closed <-chan struct{}
	close  func()
}

func (s share) Addr() net.Addr { return s.listener.Addr() }
func (s share) Close() error   { s.close(); return nil }

func (s share) Accept() (net.Conn, error) {
	select {
	case conn := <-s.conns:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}
