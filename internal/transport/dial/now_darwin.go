package dial

import (
	"errors"
	"io"
	"time"

	"golang.org/x/sys/unix"
)

// ReadNow reads what has arrived, which may be nothing. more is false when
// another read would find neither data nor the end of the stream. macOS does not
// say when a stream's data arrived.
func ReadNow(fd uintptr, p []byte) (n int, more bool, arrived int64, err error) {
	n, err = unix.Read(int(fd), p)
	switch {
	case errors.Is(err, unix.EAGAIN):
		return 0, false, 0, nil
	case err != nil:
		return 0, false, 0, err
	case n == 0:
		return 0, false, 0, io.EOF
	}
	return n, true, 0, nil
}

// WriteNow writes what the kernel has room for, which may be nothing.
func WriteNow(fd uintptr, p []byte) (int, error) {
	n, err := unix.Write(int(fd), p)
	if errors.Is(err, unix.EAGAIN) {
		return 0, nil
	}
	return max(n, 0), err
}

// ResendAfter does nothing, since macOS has no such option.
func ResendAfter(uintptr, time.Duration) {}
