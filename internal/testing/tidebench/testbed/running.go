package testbed

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"tidewater/internal/testing/tidebench/apart"
)

// pid returns the process id that a node keeps in its folder, or 0.
func (c *Cluster) pid(node Node) int {
	text, _ := os.ReadFile(filepath.Join(c.dir, node.Dir, "pid")) // absent where the node does not run
	pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
	return pid
}

// RequireRunning fails if one of the nodes belongs on this machine and does not run. Its port may then be
// another program's, which must get neither the node's token nor a benchmark's traffic.
func (c *Cluster) RequireRunning(nodes []int) error {
	local := map[string]bool{} // by host
	for _, number := range nodes {
		node := c.Nodes[number]
		host := node.Host()
		if _, known := local[host]; !known {
			ips, err := net.LookupIP(host)
			if err != nil {
				return fmt.Errorf("the url of %s: %w", node.Archive, err)
			}
			if local[host], err = apart.IsOwn(ips...); err != nil {
				return err
			}
		}
		if local[host] && !alive(c.pid(node)) {
			return fmt.Errorf("%s is not running; `tidewater cluster up --dir %s` starts it", node.Archive, c.dir)
		}
	}
	return nil
}

// alive takes another user's process for alive too.
func alive(pid int) bool { return pid > 0 && !errors.Is(syscall.Kill(pid, 0), syscall.ESRCH) }
