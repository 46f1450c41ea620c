package hiddentest

import (
	"net"
	"os"
	"os/exec"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The addresses of the node's machine and of a visitor's, under inOwnNetwork.
const ownAddress, visitorsAddress = "192.0.2.1", "192.0.2.2"

// inOwnNetwork reports whether a test runs in a network of its own. If not, it has run the test again in one.
func inOwnNetwork(t *testing.T) bool {
	t.Helper()
	const mark = "TIDEWATER_TEST_IN_OWN_NETWORK"
	if os.Getenv(mark) == "" {
		again := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		again.Env, again.SysProcAttr = append(os.Environ(), mark+"=1"), &unix.SysProcAttr{Cloneflags: unix.CLONE_NEWNET}
		if output, err := again.CombinedOutput(); again.Process == nil {
			t.Skipf("needs root to make a network of its own: %v", err)
		} else if err != nil {
			t.Errorf("%v: %s", err, output)
		}
		return false
	}
	device, err := netlink.LinkByName("lo")
	check(t, err)
	check(t, netlink.LinkSetUp(device))
	for _, address := range []string{ownAddress, visitorsAddress} {
		check(t, netlink.AddrAdd(device, &netlink.Addr{IPNet: netlink.NewIPNet(net.ParseIP(address).To4())}))
	}
	return true
}
