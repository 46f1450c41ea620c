package vfs

import (
	"testing"
	"testing/synctest"
	"time"
)

// frozenDisk takes an hour to create a file.
type frozenDisk struct{ FS }

func (d frozenDisk) Create(name string) (File, error) {
	time.Sleep(time.Hour)
	return d.FS.Create(name)
}

// This is expected to fail.
func TestKnownDiskThatHangsOutsideASync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if err := WriteFile(new(Watchdog).Watch(frozenDisk{NewMem()}), "a", nil); time.Since(began) < time.Hour {
			t.Fatalf("this known bug no longer shows, since the write ended with %v: make it an ordinary test", err)
		}
		t.Log("fails as expected: it waits for the whole hour")
	})
}
