package store

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
)

func TestStressFollowed(t *testing.T) { stress(t, rig{ids: 200, followed: true}) }

// copyOf is a store that follows a life's, on a disk that fails when that one's does.
type copyOf struct {
	life *life
	disk *vfs.Mem
	s    atomic.Pointer[Store]
}

// step ships some commits, or all the files if those are gone. Now and then it keeps what a power cut would leave.
func (c *copyOf) step(r *rand.Rand) {
	l, s := c.life, c.s.Load()
	if s == nil {
		c.refill()
		return
	}
	commits, last, err := l.s.AppendCommits(nil, s.Seq(), l.s.Seq(), 1+r.Int64N(8<<10))
	if errors.Is(err, ErrBehind) {
		c.refill()
		return
	}
	if err == nil {
		err = s.Follow(commits)
	}
	if l.allow("Follow", err); err == nil && s.Seq() != last {
		l.t.Errorf("the follower is at batch %d, and was shipped %d", s.Seq(), last)
	}
	if l.s.Shipped(s.Seq(), r.IntN(2) == 0); r.IntN(20) == 0 {
		l.sights.add(sight{what: "mirror", start: l.clock.Add(1), least: s.Seq(), copied: c.disk.Crash(r.Uint64())})
		time.Sleep(rand.N(20 * time.Millisecond))
	}
}

func (c *copyOf) refill() {
	l := c.life
	image, err := l.s.Image()
	if l.allow("Image", err); err != nil {
		return
	}
	defer image.Close()
	c.close()
	c.disk = vfs.NewMem()
	for name, content := range image.Files {
		if err := errors.Join(vfs.WriteFile(c.disk, name, content), CheckFile(c.disk, name, DigestOf(name, content))); err != nil {
			l.t.Error(err)
		}
	}
	s, err := open(Config{FS: strictFS{c.disk, &l.mapped}, Archive: "a", Wake: pause}, l.limits)
	if err != nil || s.Seq() != image.Seq {
		l.t.Errorf("an image of batch %d: %v", image.Seq, err)
		return
	}
	c.disk.SetHook(func(vfs.Op, string) error {
		if pause(); rand.Int64N(200) < l.odds.Load() {
			return syscall.EIO
		}
		return nil
	})
	c.s.Store(s)
}

func (c *copyOf) maintain(*rand.Rand) {
	if s := c.s.Load(); s != nil {
		if _, err := s.Maintain(); !s.closed.Load() {
			c.life.allow("the follower's Maintain", err)
		}
	}
}

func (c *copyOf) close() {
	if s := c.s.Swap(nil); s != nil {
		c.life.allow("the follower's Close", s.Close())
	}
}
