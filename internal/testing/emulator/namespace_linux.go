package emulator

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"tidewater/internal/testing/links"
)

// thread runs functions on one thread, whose namespace they may change.
type thread chan func()

func newThread() thread {
	t := make(thread)
	go func() {
		runtime.LockOSThread() // and never unlocked, so that it ends with the goroutine
		for do := range t {
			do()
		}
	}()
	return t
}

func (t thread) do(f func() error) error {
	done := make(chan error)
	t <- func() { done <- f() }
	return <-done
}

// namespace is a network namespace, and the device that all its packets leave by.
type namespace struct {
	file *os.File
	tun  int
}

const device = "wan"

// newNamespace moves the calling thread into a new namespace, which has one address.
func newNamespace(addr netip.Addr) (n namespace, err error) {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return n, fmt.Errorf("making a network namespace, which takes root: %w", err)
	}
	if n.file, err = os.Open("/proc/thread-self/ns/net"); err != nil {
		return n, err
	}
	if n.tun, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err != nil {
		return n, errors.Join(fmt.Errorf("opening /dev/net/tun: %w", err), n.file.Close())
	}
	if err := configure(n.tun, addr); err != nil {
		return n, errors.Join(fmt.Errorf("setting up the network of %v: %w", addr, err), n.close())
	}
	return n, nil
}

func configure(tun int, addr netip.Addr) error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	set := func(fd int, name string, request uint, fill func(*unix.Ifreq)) error {
		r, err := unix.NewIfreq(name)
		if err != nil {
			return err
		}
		fill(r)
		return unix.IoctlIfreq(fd, request, r)
	}
	address := func(b ...byte) func(*unix.Ifreq) { return func(r *unix.Ifreq) { _ = r.SetInet4Addr(b) } } // it has four bytes
	up := func(r *unix.Ifreq) { r.SetUint16(unix.IFF_UP) }
	const queued = 10_000 // packets that may wait for the emulator
	return errors.Join(
		set(tun, device, unix.TUNSETIFF, func(r *unix.Ifreq) { r.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI) }),
		set(socket, device, unix.SIOCSIFMTU, func(r *unix.Ifreq) { r.SetUint32(links.MTU) }),
		set(socket, device, unix.SIOCSIFTXQLEN, func(r *unix.Ifreq) { r.SetUint32(queued) }),
		set(socket, device, unix.SIOCSIFADDR, address(addr.AsSlice()...)),
		set(socket, device, unix.SIOCSIFNETMASK, address(255, 0, 0, 0)),
		set(socket, device, unix.SIOCSIFFLAGS, up),
		set(socket, "lo", unix.SIOCSIFFLAGS, up),
		// Members have CUBIC, which a kernel may not allow here. Every kernel allows Reno, which starts in the same way.
		os.WriteFile("/proc/sys/net/ipv4/tcp_congestion_control", []byte("reno"), 0),
	)
}

// enter moves the calling thread into the namespace.
func (n namespace) enter() error { return unix.Setns(int(n.file.Fd()), unix.CLONE_NEWNET) }

func (n namespace) close() error { return errors.Join(unix.Close(n.tun), n.file.Close()) }
