package tuning

import (
	"os"

	"golang.org/x/sys/unix"
)

// SetWeight moves the process to a session of its own, and says how much of the machine that may claim.
// Linux divides CPU between sessions first. It lets a user change only ten weights a second, so a failure is worth another try.
func SetWeight(w Weight) error {
	if session, _ := unix.Getsid(0); session != os.Getpid() { // it cannot fail for the caller
		if _, err := unix.Setsid(); err != nil || w == Heavy {
			return err
		}
	}
	niceness := [...]string{Ordinary: "10", Heavy: "0"}
	return os.WriteFile("/proc/self/autogroup", []byte(niceness[w]), 0)
}
