// Package warden resets a paused node's connections whose records are overdue.
//
// The kernel goes on sending for a paused process as long as the client acknowledges anything, and no socket option sets a deadline.
// So a second process holds a copy of each socket that has records in flight, and is told when they are due.
package warden

import (
	"encoding/binary"
	"errors"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// patience is how long a node waits for a warden that reads nothing, before it replaces it.
	patience = 2 * time.Second
	// retryAfter is how long it does without one that could not be started.
	retryAfter = 10 * time.Second
)

// order is one message to the warden. Unless At is zero, which ends the watch, the socket comes with it.
type order struct {
	Connection uint64
	At         time.Duration // since the machine's boot
}

// Warden is a node's end. The process starts at the first Watch, and ends with the node's. It is safe for concurrent use.
type Warden struct {
	// Args make this program call Serve. Failed is told why there is no warden.
	Args   []string
	Failed func(error)

	mu      sync.Mutex
	line    *net.UnixConn // nil while none runs
	process *os.Process
	retryAt time.Time
}

// Watch has a connection reset at a time, if bytes are then unacknowledged. It replaces the connection's earlier time.
func (w *Warden) Watch(connection uint64, fd int, at time.Time) {
	w.send(order{connection, max(sinceBoot()+time.Until(at), 1)}, unix.UnixRights(fd))
}

// Forget ends a Watch. Until then, closing the socket does not end its connection.
func (w *Warden) Forget(connection uint64) { w.send(order{Connection: connection}, nil) }

func (w *Warden) send(o order, rights []byte) {
	message, _ := binary.Append(nil, binary.NativeEndian, o) // it takes any struct of numbers
	w.mu.Lock()
	defer w.mu.Unlock()
	for range 2 {
		if w.line == nil {
			if rights == nil || time.Now().Before(w.retryAt) {
				return
			}
			if err := w.startLocked(); err != nil {
				w.retryAt = time.Now().Add(retryAfter)
				w.Failed(err)
				return
			}
		}
		_ = w.line.SetWriteDeadline(time.Now().Add(patience)) // if it fails, so does the write
		_, _, err := w.line.WriteMsgUnix(message, rights, nil)
		if err == nil {
			return
		}
		w.Failed(err)
		_, _, w.line = w.process.Kill(), w.line.Close(), nil
	}
}

func (w *Warden) startLocked() error {
	ours, theirs, err := socketPair()
	if err != nil {
		return err
	}
	defer func() { _, _ = ours.Close(), theirs.Close() }()
	line, err := lineOf(ours)
	if err != nil {
		return err
	}
	// In a session of its own it is not paused with the node's process group. The path is this program, even after an upgrade.
	cmd := &exec.Cmd{Path: "/proc/self/exe", Args: w.Args, Dir: "/", Stdin: theirs, SysProcAttr: &syscall.SysProcAttr{Setsid: true}}
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	if err := cmd.Start(); err != nil {
		return errors.Join(err, line.Close())
	}
	go func() { _ = cmd.Wait() }() // the next order finds that it has ended
	w.line, w.process = line, cmd.Process
	return nil
}

func lineOf(file *os.File) (*net.UnixConn, error) {
	conn, err := net.FileConn(file)
	line, ok := conn.(*net.UnixConn)
	if !ok {
		return nil, errors.Join(errors.New("a warden needs a Unix socket to its node"), err)
	}
	return line, nil
}
