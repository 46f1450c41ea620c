package lossy

import (
	"cmp"
	"errors"
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// Filter has the kernel keep only as much of each packet for conn as a program says.
// Some kernels allow that only to root, and for any other user it then skips the test.
func Filter(t testing.TB, conn *net.TCPConn, program ...unix.SockFilter) {
	t.Helper()
	raw, err := conn.SyscallConn()
	if err != nil {
		t.Fatal(err)
	}
	var refusal error
	err = raw.Control(func(fd uintptr) {
		refusal = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: uint16(len(program)), Filter: &program[0]})
	})
	if errors.Is(refusal, unix.EPERM) && os.Geteuid() != 0 {
		t.Skip("needs root to filter a TCP socket")
	}
	if err := cmp.Or(err, refusal); err != nil {
		t.Fatal(err)
	}
}
