package tuning

import (
	"os"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestMendingLeavesAPageThatIsMostlyUnused(t *testing.T) {
	memory, err := unix.Mmap(-1, 0, (mendedPages+1)*hugePage, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	heap := memory[-uintptr(unsafe.Pointer(&memory[0]))%hugePage:]
	for i := range 2 * hugePage {
		heap[i] = 1
	}
	_ = unix.Madvise(heap[hugePage*7/8:hugePage*3/2], unix.MADV_DONTNEED)
	m, room := mender{heap: uintptr(unsafe.Pointer(&heap[0]))}, make([]byte, hugePage/os.Getpagesize())
	mended := m.mend()
	if !mostlyResident(m.heap, room) || mended && room[len(room)-1] != 1 {
		t.Error("the page of which an eighth was given back is not whole")
	}
	if mostlyResident(m.heap+hugePage, room) {
		t.Error("the page of which half was given back is resident again")
	}
}
