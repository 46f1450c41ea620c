//go:build race

package socket

import "syscall"

// The race detector knows that a read follows a write only if package syscall makes both.
// So each raw call goes with one of that package's, which moves nothing.

func beforeWrite() { _, _ = syscall.Write(-1, nil) }

func afterRead(fd int) { _, _ = syscall.Read(fd, nil) }
