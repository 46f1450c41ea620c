package pagecache

import "golang.org/x/sys/unix"

const freeAdvice = unix.MADV_FREE

func adviseArena([]byte) {}
