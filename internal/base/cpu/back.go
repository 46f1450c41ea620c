package cpu

import (
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// Line lets a goroutine go behind all others that can run, and those whose sockets are ready. Gosched would pass over
// the latter: while any goroutine can run, Go looks at its sockets only every 10 ms, from a thread that needs a core
// too. So the goroutine waits for a pipe, which Go finds ready together with them.
type Line struct {
	from, to *os.File
	raw      syscall.RawConn
}

// NewLine returns a Line, which the caller closes.
func NewLine() (*Line, error) {
	from, to, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	raw, _ := from.SyscallConn() // it fails only for a nil file
	return &Line{from, to, raw}, nil
}

// GoToTheBack returns once the others have had a turn.
func (l *Line) GoToTheBack() {
	var signal [1]byte
	sent := false
	_ = l.raw.Read(func(fd uintptr) (done bool) { // a closed Line makes nobody wait
		if sent {
			_, _ = unix.Read(int(fd), signal[:])
			return true
		}
		_, err := l.to.Write(signal[:])
		sent = true
		return err != nil
	})
	runtime.Gosched()
}

// Close releases the pipe.
func (l *Line) Close() {
	_, _ = l.to.Close(), l.from.Close() // nothing is lost with a pipe
}
