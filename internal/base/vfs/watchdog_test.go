package vfs

import (
	"bytes"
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

// frozenDisk takes an hour over one kind of call.
type frozenDisk struct {
	FS
	in string
}

type frozenFile struct {
	File
	disk *frozenDisk
}

func (d *frozenDisk) wait(call string) {
	if call == d.in {
		time.Sleep(time.Hour)
	}
}

func (d *frozenDisk) Create(name string) (File, error) {
	d.wait("create " + name)
	f, err := d.FS.Create(name)
	return frozenFile{f, d}, err
}

func (d *frozenDisk) Rename(oldName, newName string) error {
	d.wait("rename")
	return d.FS.Rename(oldName, newName)
}

func (d *frozenDisk) Remove(name string) error {
	d.wait("remove")
	return d.FS.Remove(name)
}

func (f frozenFile) Write(p []byte) (int, error) {
	f.disk.wait("write")
	return f.File.Write(p)
}

func (f frozenFile) Truncate(size int64) error {
	f.disk.wait("truncate")
	return f.File.Truncate(size)
}

func TestAnyChangeThatHangsFailsAndIsOvertakenByNone(t *testing.T) {
	for in, change := range map[string]func(FS, File, []byte) error{
		"create b": func(disk FS, _ File, _ []byte) error { _, err := disk.Create("b"); return err },
		"rename":   func(disk FS, _ File, _ []byte) error { return disk.Rename("a", "b") },
		"remove":   func(disk FS, _ File, _ []byte) error { return disk.Remove("a") },
		"write":    func(_ FS, f File, p []byte) error { _, err := f.Write(p); return err },
		"truncate": func(_ FS, f File, _ []byte) error { return f.Truncate(0) },
	} {
		synctest.Test(t, func(t *testing.T) {
			disk := new(Watchdog).Watch(&frozenDisk{NewMem(), in})
			f, err := disk.Create("a")
			if err != nil {
				t.Fatal(err)
			}
			began, p := time.Now(), []byte("first")
			if err := change(disk, f, p); !errors.Is(err, ErrHung) || time.Since(began) != hungAfter {
				t.Errorf("%s, after %v: %v", in, time.Since(began), err)
			}
			copy(p, "later")
			if _, err := f.WriteAt(p, 0); !errors.Is(err, ErrHung) {
				t.Errorf("a write while %s hangs: %v", in, err)
			}
			time.Sleep(time.Hour)
			if got, err := ReadAll(f); err != nil || in == "write" && string(got) != "first" || disk.SyncDir(".") != nil {
				t.Errorf("once %s has ended: %q, %v", in, got, err)
			}
		})
	}
}

func (f frozenFile) Close() error {
	f.disk.wait("write") // as a real one waits for its writes
	return f.File.Close()
}

func TestAFileWhoseWriteHangsIsClosedWithNoWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		if err := WriteFile(new(Watchdog).Watch(&frozenDisk{NewMem(), "write"}), "a", []byte("a")); !errors.Is(err, ErrHung) || time.Since(began) != hungAfter {
			t.Errorf("after %v: %v", time.Since(began), err)
		}
		time.Sleep(2 * time.Hour)
	})
}

func TestAWatchedWriteOfManyPiecesIsWhole(t *testing.T) {
	f, err := new(Watchdog).Watch(NewMem()).Create("a")
	if err != nil {
		t.Fatal(err)
	}
	half := bytes.Repeat([]byte("abc"), pieceBytes-1)
	first, err1 := f.Write(half)
	second, err2 := f.WriteAt(half, int64(first))
	if got, err := ReadAll(f); errors.Join(err, err1, err2) != nil || first+second != len(got) || !bytes.Equal(got, bytes.Repeat(half, 2)) {
		t.Errorf("wrote %d and %d bytes, and read %d: %v", first, second, len(got), errors.Join(err, err1, err2))
	}
}
