package store

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
)

func TestARuinedSegmentIsTriedAgainEverMoreSeldom(t *testing.T) {
	disk, s, name := withLargeSegment(t, rand.New(rand.NewPCG(1, 0)))
	at := uint64(s.Stats().SegmentBytes) / 3
	ruinPage(t, disk, name, at)
	_ = s.current.Load().origins[0].segment.verify()
	var now time.Duration
	run := func(length time.Duration) (attempts int) {
		for end := now + length; now < end; now += PatrolEvery {
			_ = s.Patrol(now)
			if _, err := s.Maintain(); err != nil {
				attempts++
			}
		}
		return attempts
	}
	if attempts := run(10 * time.Minute); attempts > 10 || s.Stats().Damaged != 1 {
		t.Fatalf("%d attempts left %+v", attempts, s.Stats())
	}
	ruinPage(t, disk, name, at) // which undoes it
	if run(11 * time.Minute); s.Stats().Damaged != 0 {
		t.Errorf("%+v", s.Stats())
	}
}

// failingReads is a disk that can fail all reads.
type failingReads struct {
	vfs.FS
	fails bool
}

type unreadableFile struct{ vfs.File }

func (unreadableFile) Read([]byte) (int, error)          { return 0, syscall.EIO }
func (unreadableFile) ReadAt([]byte, int64) (int, error) { return 0, syscall.EIO }

func (u *failingReads) OpenRead(name string) (vfs.File, error) {
	f, err := u.FS.OpenRead(name)
	if u.fails {
		f = unreadableFile{f}
	}
	return f, err
}

func TestAListOfGoneRecordsIsGivenUpOnlyIfItStaysUnreadable(t *testing.T) {
	disk, now, list := &failingReads{FS: vfs.NewMem()}, clock.Instant{}, goneList{file: 99, last: 7}
	s, err := Open(Config{FS: disk, Archive: "a", Clock: func() clock.Instant { return now }})
	must(t, errors.Join(err, vfs.Save(disk, fileName(list.file, goneSuffix), goneFormat, nil)))
	for i, want := range []error{syscall.EIO, nil, syscall.EIO, ErrForgotten} {
		disk.fails, now = want != nil, now.Add(2*time.Minute)
		if _, err := s.goneLists.read(list); !errors.Is(err, want) || (s.current.Load().past.horizon == list.last) != (i == 3) {
			t.Errorf("reading %d gave %v", i, err)
		}
	}
}
