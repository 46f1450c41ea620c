package vfs

import (
	"testing"
	"testing/synctest"
	"time"
)

// unreadDisk takes an hour to open a file for reading.
type unreadDisk struct{ FS }

func (d unreadDisk) OpenRead(name string) (File, error) {
	time.Sleep(time.Hour)
	return d.FS.OpenRead(name)
}

// This is expected to fail.
func TestKnownDiskThatHangsInARead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if _, err := ReadFile(new(Watchdog).Watch(unreadDisk{NewMem()}), "a"); time.Since(began) < time.Hour {
			t.Fatalf("this known bug no longer shows, since the read ended with %v: make it an ordinary test", err)
		}
		t.Log("fails as expected: it waits for the whole hour")
	})
}
