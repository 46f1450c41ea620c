package warden

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"tidewater/internal/node/port/socket"
)

// watch is a socket that the warden holds until its timer has fired or is stopped.
type watch struct {
	fd    int
	timer *time.Timer
}

// Serve takes a node's orders until that ends. The process must then exit, which closes the sockets.
func Serve(from *os.File) error {
	line, err := lineOf(from)
	if err != nil {
		return err
	}
	var o order
	watches, message, control := map[uint64]watch{}, make([]byte, binary.Size(o)), make([]byte, unix.CmsgSpace(4))
	for {
		n, length, _, _, err := line.ReadMsgUnix(message, control)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if _, err := binary.Decode(message[:n], binary.NativeEndian, &o); err != nil {
			return err
		}
		if old, ok := watches[o.Connection]; ok && old.timer.Stop() {
			_ = unix.Close(old.fd)
		}
		if delete(watches, o.Connection); o.At == 0 {
			continue
		}
		fd, err := socketIn(control[:length])
		if err != nil {
			return err
		}
		watches[o.Connection] = watch{fd, time.AfterFunc(o.At-sinceBoot(), func() {
			if socket.SendStateOf(fd).Queued > 0 {
				socket.Reset(fd)
			}
			_ = unix.Close(fd)
		})}
	}
}

func socketIn(control []byte) (int, error) {
	messages, err := unix.ParseSocketControlMessage(control)
	if len(messages) != 1 {
		return 0, errors.Join(errors.New("an order came without its socket"), err)
	}
	fds, err := unix.ParseUnixRights(&messages[0])
	if err != nil {
		return 0, err
	}
	return fds[0], nil
}
