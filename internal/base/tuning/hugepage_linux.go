package tuning

import (
	"fmt"
	"os"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

// heapBytes covers the heap of a small node in an alliance of 1,000. Huge pages
// can keep all of it resident, so it also bounds what they may waste.
const heapBytes = 44 << 20

// AdviseHugePages asks the kernel to map the process's code and the start of its heap with huge pages. A node that
// wakes for one message has lost its cached address translations, and walking page tables is then an eighth of its work.
// The call must come early, while the heap is small. It only saves CPU, so the kernel may refuse.
func AdviseHugePages() {
	// Go maps its heap as it grows, which would undo advice given ahead. So grow it
	// now, without touching the pages. It is refilled from its lowest address.
	_ = unix.Madvise(make([]byte, heapBytes), unix.MADV_HUGEPAGE)
	debug.FreeOSMemory()

	// The program's code and constants are its first two mappings.
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &from, &to, &access); err != nil || strings.Contains(access, "w") {
			return
		}
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
	}
}
