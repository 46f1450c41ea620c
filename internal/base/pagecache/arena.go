package pagecache

import (
	"os"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// reserve returns addresses for so many bytes of frames, or for as many as the system allows. They take no memory yet.
func reserve(bytes int64) []byte {
	for frames := min(max(bytes/PageBytes, 1), mostFrames); ; frames /= 2 {
		arena, err := unix.Mmap(-1, 0, int(frames*PageBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
		if err == nil {
			adviseArena(arena)
			return arena
		}
		if frames == 1 {
			panic(err)
		}
	}
}

// giveBack frees the memory of a part of an arena.
func giveBack(arena []byte, from, to int) {
	page := os.Getpagesize() // which may be larger than a frame
	if from, to = from+-from&(page-1), to&-page; from < to {
		_ = unix.Madvise(arena[from:to], freeAdvice) // fails only for bad arguments
	}
}
