package vfs

import (
	"iter"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Go cannot stop a thread that waits in a page fault. So the next collection waits for the disk, and every goroutine waits
// with it. Whoever reads a mapping therefore has a system call wait for the bytes first: by PageIn for a few, by InOrder
// for many in a row, and by a Scan for any other pattern. Only speed depends on these, and any memory may be given to them.

// PageIn returns once some mapped bytes are in memory, or have proved unreadable.
func PageIn(mapped []byte) {
	for part := range slices.Chunk(mapped, scanAhead) {
		if !resident(part) {
			fetch(part)
			populate(wholePages(part))
		}
	}
}

// InOrder yields some mapped bytes in pieces, each once it is in memory.
func InOrder(mapped []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		var s Scan
		for at := 0; at < len(mapped); at += scanUnit {
			if s.Need(mapped, at, scanUnit); !yield(mapped[at:min(at+scanUnit, len(mapped))]) {
				return
			}
		}
	}
}

const (
	// scanUnit is the bytes whose presence a Scan asks about at a time, and scanTrust how long it relies on the answer.
	scanUnit  = 64 << 10
	scanTrust = 20 * time.Millisecond
	// scanAhead is the most that it has the disk read at a time, which takes an ordinary one 4 ms. The kernel's own reading
	// ahead may be thirty times that, and searches would wait behind it.
	scanAhead = 512 << 10
)

// Scan is one goroutine's reading of any mappings, mostly forwards and at several places at once. Its zero value is ready.
type Scan struct {
	units [61]struct {
		number  uintptr
		trusted time.Duration // since started: until then all of it is taken to be in memory
	}
}

var started = time.Now()

// Need is PageIn for n of some mapped bytes, from an offset. It may read the others nearby, and then gives way to searches.
func (s *Scan) Need(mapped []byte, at, n int) {
	const places = uintptr(len(s.units))
	for end := min(at+n, len(mapped)); at < end; {
		place := address(mapped) + uintptr(at)
		number, start := place/scanUnit, at-int(place%scanUnit)
		unit, bytes := &s.units[number%places], mapped[max(start, 0):min(start+scanUnit, len(mapped))]
		switch known, now := unit.number == number, time.Since(started); {
		case known && now < unit.trusted:
		case resident(bytes):
			unit.trusted = now + scanTrust
		case known || s.units[(number-1)%places].number == number-1 || n > scanUnit/4:
			giveWay()
			far := start + scanAhead - int(number*scanUnit%(scanAhead/2)) // a disk that is behind still gets large requests
			fetch(mapped[max(start, 0):min(far, len(mapped))])
			populate(wholePages(bytes))
			unit.trusted = time.Since(started) + scanTrust
		default:
			PageIn(mapped[at:min(end, start+scanUnit)])
			unit.trusted = 0
		}
		unit.number, at = number, start+scanUnit
	}
}

var pageSize = unix.Getpagesize()

func address(b []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(b))) } //nolint:gosec // only its value is used

// pages is a run of memory that starts with a page.
type pages struct {
	at    uintptr
	bytes int
}

func wholePages(b []byte) pages {
	before := address(b) % uintptr(pageSize)
	return pages{address(b) - before, len(b) + int(before)}
}

// advise may wait for the disk. Only speed depends on it.
func (p pages) advise(advice int) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, p.at, uintptr(p.bytes), uintptr(advice))
}

// fetch starts reading what is not in memory.
func fetch(mapped []byte) {
	const step = 128 << 10 // Linux may ignore any more of one request
	for part := range slices.Chunk(mapped, step) {
		wholePages(part).advise(unix.MADV_WILLNEED)
	}
}

// resident reports whether the kernel has all of some bytes in memory.
func resident(mapped []byte) bool {
	var room [64]byte
	// The first page goes alone, since each that is asked about takes time, and one that is lacking settles it.
	for p, step := wholePages(mapped), pageSize; p.bytes > 0 && len(mapped) > 0; step = len(room) * pageSize {
		step = min(step, p.bytes)
		states := room[:(step+pageSize-1)/pageSize]
		_, _, failed := unix.RawSyscall(unix.SYS_MINCORE, p.at, uintptr(step), uintptr(unsafe.Pointer(&states[0]))) //nolint:gosec // package unix has no wrapper
		if failed != 0 || slices.ContainsFunc(states, func(state byte) bool { return state&1 == 0 }) {
			return false
		}
		p = pages{p.at + uintptr(step), p.bytes - step}
	}
	return true
}
