package tuning

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"runtime/debug"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// smallHeap covers the heap of a small node in an alliance of 1,000, but for its garbage. Huge
	// pages can keep all of it resident, so it also bounds what they may waste.
	smallHeap = 34 << 20
	hugePage  = 2 << 20
)

// AdviseHugePages asks the kernel to map the process's code and the start of its heap with huge pages. A node that
// wakes for one message has lost its cached address translations, and walking page tables is then an eighth of its work.
// The call must come early, while the heap is small. It only saves CPU, so the kernel may refuse.
// garbage is how many bytes the process lets gather between collections.
func AdviseHugePages(garbage int64) {
	heapBytes := uintptr(smallHeap + garbage + garbage/4)
	// Go maps its heap as it grows, which would undo advice given ahead. So grow it
	// now, without touching the pages. It is refilled from its lowest address.
	room := make([]byte, heapBytes)
	grown := reflect.ValueOf(room).Pointer()
	debug.FreeOSMemory()

	all := mappings()
	if len(all) < 2 {
		return
	}
	// The program's code and constants are its first two mappings. A huge page cannot span both, and the
	// code that would be left out is ours, so the constants in that page are counted as code. Neither can be written.
	code, constants := all[0], all[1]
	if end := (code.to + hugePage - 1) &^ (hugePage - 1); code.to == constants.from && end <= constants.to && !constants.writable {
		_, _, _ = unix.Syscall(unix.SYS_MPROTECT, code.to, end-code.to, unix.PROT_READ|unix.PROT_EXEC)
		advise(code.from, end, unix.MADV_COLLAPSE)
		advise(end, constants.to, unix.MADV_COLLAPSE)
	}
	if os.Getenv(scantVariable) == "on" {
		return
	}
	for _, heap := range all {
		if heap.from <= grown && grown < heap.to {
			advise(heap.from, grown+heapBytes, unix.MADV_HUGEPAGE)
			advise(heap.from, grown+hugePage, unix.MADV_COLLAPSE) // in use already, and holds the scheduler's state
			if Crowded() {
				(&mender{heap: (heap.from + hugePage - 1) &^ (hugePage - 1)}).afterCollection()
			}
		}
	}
}

// AdviseHugeHeap asks for huge pages for so many bytes of a heap that is about to grow, and to be used at random. Building a
// segment then takes 5 to 7% less. The kernel may refuse.
func AdviseHugeHeap(bytes int64) {
	// Go clears all of an allocation if any of it was used before, so the heap is grown in steps.
	const step = 64 << 20
	rooms := make([][]byte, bytes/step)
	for i := range rooms {
		rooms[i] = make([]byte, step)
		from := reflect.ValueOf(rooms[i]).Pointer()
		advise(from, from+step, unix.MADV_HUGEPAGE)
	}
	runtime.KeepAlive(rooms)
	debug.FreeOSMemory()
}

func advise(from, to, advice uintptr) (taken bool) {
	_, _, errno := unix.Syscall(unix.SYS_MADVISE, from, to-from, advice)
	return errno == 0
}

// mapping is a range of the process's addresses.
type mapping struct {
	from, to uintptr
	writable bool
}

func mappings() (all []mapping) {
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		var m mapping
		var access string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &m.from, &m.to, &access); err == nil {
			m.writable = strings.Contains(access, "w")
			all = append(all, m)
		}
	}
	return all
}
