package clustertest

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// PauseChildren stops the processes that node i has started, until the test ends. It needs Linux.
func (c *Cluster) PauseChildren(i int) {
	c.t.Helper()
	files, err := filepath.Glob("/proc/[0-9]*/status")
	c.check(err)
	parent := fmt.Sprintf("\nPPid:\t%d\n", c.pid(i))
	for _, file := range files {
		if status, _ := os.ReadFile(file); strings.Contains(string(status), parent) { // a process may have ended
			pid, err := strconv.Atoi(filepath.Base(filepath.Dir(file)))
			c.check(err)
			c.check(syscall.Kill(pid, syscall.SIGSTOP))
			c.t.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGCONT) })
		}
	}
}
