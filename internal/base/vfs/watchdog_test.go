package vfs

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// slowDisk takes its time over each sync of a file.
type slowDisk struct {
	FS
	takes time.Duration
}

type slowFile struct {
	File
	takes time.Duration
}

func (d *slowDisk) Create(name string) (File, error) {
	f, err := d.FS.Create(name)
	return slowFile{f, d.takes}, err
}

func (f slowFile) Sync() error {
	time.Sleep(f.takes)
	return f.File.Sync()
}

func TestADiskFailsForAsLongAsASyncHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dog Watchdog
		slow := &slowDisk{NewMem(), 40 * time.Second}
		disk := dog.Watch(slow)
		if err := WriteFile(disk, "large", make([]byte, 16<<20)); err != nil || dog.Slow() {
			t.Errorf("a slow sync of many bytes gave %v", err)
		}
		slow.takes = time.Hour
		began := time.Now()
		for range 2 {
			if err := WriteFile(disk, "small", []byte("a")); !errors.Is(err, ErrHung) || time.Since(began) != hungAfter || !dog.Slow() {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
		slow.takes = 0
		time.Sleep(time.Hour)
		if err := WriteFile(disk, "small", []byte("a")); err != nil || dog.Slow() {
			t.Errorf("once the sync has ended: %v", err)
		}
	})
}
