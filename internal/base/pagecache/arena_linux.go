package pagecache

import "golang.org/x/sys/unix"

const freeAdvice = unix.MADV_DONTNEED

// adviseArena asks for huge pages, since hits are scattered, and keeps records out of core dumps. Nothing depends on either.
func adviseArena(arena []byte) {
	_ = unix.Madvise(arena[min(len(arena), hugePageBytes):], unix.MADV_HUGEPAGE) // a small cache does without
	_ = unix.Madvise(arena, unix.MADV_DONTDUMP)
}
