package vfs

import (
	"bytes"
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestBothDisksBehaveAlike(t *testing.T) {
	for name, root := range map[string]FS{"os": OS(t.TempDir()), "mem": NewMem()} {
		t.Run(name, func(t *testing.T) {
			disk := Sub(root, "a/b")
			if _, err := Load(disk, "x", 1); !errors.Is(err, fs.ErrNotExist) {
				t.Fatalf("absent file: %v", err)
			}
			must(t, Save(disk, "x", 1, []byte("one")))
			must(t, WriteFile(disk, "y", []byte("two")))
			must(t, WriteFile(disk, "deeper/z", nil))
			if body, err := Load(disk, "x", 1); string(body) != "one" {
				t.Fatalf("loaded %q, %v", body, err)
			}
			if _, err := Load(disk, "x", 2); err == nil || errors.Is(err, ErrCorrupt) {
				t.Fatalf("other format: %v", err)
			}
			if names, err := disk.List("."); !slices.Equal(names, []string{"x", "y"}) {
				t.Fatalf("listed %q, %v", names, err)
			}
			m, err := disk.Map("y")
			must(t, err)
			must(t, disk.Remove("y"))
			if string(m.Bytes()) != "two" {
				t.Fatalf("mapped %q", m.Bytes())
			}
			must(t, m.Close())
		})
	}
}

func TestSaveIsAtomicAtEveryStep(t *testing.T) {
	disk := NewMem()
	old, fresh := bytes.Repeat([]byte("o"), 2000), bytes.Repeat([]byte("n"), 3000)
	must(t, Save(disk, "d/x", 1, old))
	check := func(allowed ...[]byte) {
		for seed := range uint64(50) {
			body, err := Load(disk.Crash(seed), "d/x", 1)
			if !slices.ContainsFunc(allowed, func(b []byte) bool { return bytes.Equal(b, body) }) {
				t.Fatalf("seed %d: %d bytes, %v", seed, len(body), err)
			}
		}
	}
	disk.SetHook(func(Op, string) error { check(old, fresh); return nil })
	must(t, Save(disk, "d/x", 1, fresh))
	check(fresh)
}

func TestCrashDropsUnsyncedBytesAndNames(t *testing.T) {
	disk := NewMem()
	f, err := disk.Create("x")
	must(t, err)
	_, err = f.Write(bytes.Repeat([]byte{1}, 4*SectorSize))
	must(t, err)
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		data, err := ReadFile(disk.Crash(seed), "x")
		again, _ := ReadFile(disk.Crash(seed), "x")
		switch ones := bytes.Count(data, []byte{1}); {
		case !bytes.Equal(data, again):
			t.Fatalf("seed %d does not replay", seed)
		case err != nil:
			outcomes["absent"] = true
		case ones == 0:
			outcomes["empty"] = true
		case ones < 4*SectorSize:
			outcomes["torn"] = true
		default:
			outcomes["whole"] = true
		}
	}
	if len(outcomes) != 4 {
		t.Fatalf("saw only %v", outcomes)
	}
}

func TestFaults(t *testing.T) {
	disk := NewMem()
	must(t, Save(disk, "x", 1, []byte("kept")))
	disk.SetCapacity(disk.Used() + 10)
	if err := Save(disk, "x", 1, []byte("refused")); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("full disk: %v", err)
	}
	for bit := range uint64(8 * disk.Used()) {
		rotten := disk.Clone()
		must(t, rotten.FlipBit("x", bit))
		if _, err := Load(rotten, "x", 1); !errors.Is(err, ErrCorrupt) {
			t.Fatalf("bit %d: %v", bit, err)
		}
	}
	if body, err := Load(disk, "x", 1); string(body) != "kept" {
		t.Fatalf("loaded %q, %v", body, err)
	}
}

func TestCreateOnceMakesFoldersAndNeverOverwrites(t *testing.T) {
	root := t.TempDir()
	first, second := CreateOnce(root+"/a/b/key", []byte("first")), CreateOnce(root+"/a/b/key", []byte("second"))
	if got, err := ReadFile(OS(root), "a/b/key"); first != nil || !errors.Is(second, fs.ErrExist) || string(got) != "first" {
		t.Fatalf("got %v, then %v, and %q, %v", first, second, got, err)
	}
}
