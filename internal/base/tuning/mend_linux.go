package tuning

import (
	"bytes"
	"os"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// mendedPages is how many huge pages at the start of the heap are mended.
	mendedPages = 40
	// A page is mended once the process holds this many eighths of it, which bounds the memory that is wasted.
	mendFrom = 6
	// mendEvery is the least time between two rounds. After a refusal it is mendAgain, since the kernel may have looked long for a free huge page.
	mendEvery, mendAgain = 30 * time.Second, 5 * time.Minute
)

// mender makes the heap's pages huge again. Whenever Go gives a little memory back to the kernel, that splits a huge page,
// and it stays split when Go uses all of it again. After a load, half of a heap would be in small pages.
type mender struct {
	heap uintptr // the start of its first huge page
	next time.Time
}

// afterCollection does a round if one is due.
func (m *mender) afterCollection() {
	if now := time.Now(); now.After(m.next) && memoryToSpare() {
		if m.next = now.Add(mendEvery); !m.mend() {
			m.next = now.Add(mendAgain)
		}
	}
	runtime.AddCleanup(new(*byte), (*mender).afterCollection, m) // the next collection finds this object dead
}

// memoryToSpare reports whether a sixteenth of the machine's memory is unused. With less, the kernel
// makes a huge page by moving or evicting hundreds of pages of files, while the process stands still.
func memoryToSpare() bool {
	var machine unix.Sysinfo_t
	return unix.Sysinfo(&machine) == nil && machine.Freeram > machine.Totalram/16
}

// mend reports false if the kernel refused. Each call to it interrupts every core, so one covers a whole run of pages.
func (m *mender) mend() bool {
	resident, end := make([]byte, hugePage/os.Getpagesize()), m.heap+mendedPages*hugePage
	for from, page := m.heap, m.heap; page <= end; page += hugePage {
		if page < end && mostlyResident(page, resident) {
			continue
		}
		if from < page && !advise(from, page, unix.MADV_COLLAPSE) {
			return false
		}
		from = page + hugePage
	}
	return true
}

// mostlyResident takes room for a byte about each small page of a huge one.
func mostlyResident(page uintptr, resident []byte) bool {
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, page, hugePage, uintptr(unsafe.Pointer(&resident[0])))
	return errno == 0 && 8*bytes.Count(resident, []byte{1}) >= mendFrom*len(resident)
}
