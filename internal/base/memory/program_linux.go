package memory

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// KeepProgram has the kernel hold the program's own file in memory, and reports whether it will do so for good. Otherwise
// it only counts those pages as just used, and the call is worth repeating.
//
// A kernel that is short of memory drops the code that has not run of late, such as that for a missed deadline. The whole
// process then waits for a disk that is slow already.
func KeepProgram() (locked bool) {
	maps, _ := os.ReadFile("/proc/self/maps") // only speed depends on any of this
	locked = true
	for _, part := range programParts(string(maps)) {
		if _, _, refused := unix.Syscall(unix.SYS_MLOCK, part.at, part.bytes, 0); refused != 0 { // by RLIMIT_MEMLOCK
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, part.at, part.bytes, unix.MADV_POPULATE_READ)
			locked = false
		}
	}
	return locked
}

type span struct{ at, bytes uintptr }

// programParts returns the mappings of the first file in a list of them, which is the program.
func programParts(maps string) (parts []span) {
	program := ""
	for line := range strings.Lines(maps) {
		fields := strings.Fields(line)
		if len(fields) < 6 || fields[4] == "0" || program != "" && fields[4] != program {
			continue
		}
		start, end, _ := strings.Cut(fields[0], "-")
		from, _ := strconv.ParseUint(start, 16, 64)
		to, _ := strconv.ParseUint(end, 16, 64)
		program, parts = fields[4], append(parts, span{uintptr(from), uintptr(to - from)})
	}
	return parts
}
