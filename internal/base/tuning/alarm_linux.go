package tuning

import (
	"errors"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// onEdge takes over a descriptor that does not block, and calls f each time the kernel signals it, for the life of the
// process. The descriptor need never be read.
func onEdge(fd int, f func()) error {
	file := os.NewFile(uintptr(fd), "signals")
	if err := file.SetDeadline(time.Time{}); err != nil { // Go could not poll it
		return errors.Join(err, file.Close())
	}
	raw, err := file.SyscallConn()
	if err == nil {
		go func() { _ = raw.Read(func(uintptr) (done bool) { f(); return false }) }()
	}
	return err
}

// newAlarm returns a function that sets when ring is next called, in place of any earlier setting. Zero means never.
// It is the kernel's timer, since Go's monitor would wake for one of Go's, even for one that is then put off.
func newAlarm(ring func()) (set func(time.Duration), _ error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	return func(d time.Duration) {
		when := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(fd), 0, uintptr(unsafe.Pointer(&when)), 0, 0, 0) // it fails only for bad arguments
	}, onEdge(fd, ring)
}
