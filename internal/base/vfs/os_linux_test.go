package vfs

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

// A second sync after a real failure would succeed, with the bytes lost.
func TestOnlyAnInterruptedSyncIsRepeated(t *testing.T) {
	results := []error{unix.EINTR, unix.EINTR, unix.EIO, nil}
	err := uninterrupted(func(int) (err error) {
		err, results = results[0], results[1:]
		return err
	}, 0)
	if !errors.Is(err, unix.EIO) {
		t.Fatalf("got %v", err)
	}
}

func TestRoomIsCountedInFragments(t *testing.T) {
	if room := roomOn(&unix.Statfs_t{Bavail: 10, Frsize: 4096, Bsize: 1 << 20}); room != 40960 {
		t.Errorf("ten blocks of 4 KiB are %d bytes", room)
	}
}
