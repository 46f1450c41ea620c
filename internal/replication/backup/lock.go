package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"
	"sync"
	"syscall"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
)

// One command at a time may change a vault, or one could remove a file that another has just found there. A bucket has no
// locks. So each command stores a file of its own, and then looks for those of others. Of two that start together, both may give up.
const (
	locksDir = "locks"
	// A lock is renewed every lockEvery, and counts for lockTime after that, which allows for clocks that differ.
	lockEvery, lockTime = 30 * time.Second, 10 * time.Minute
)

// holder is the content of a lock.
type holder struct {
	Host    string
	Process int
	Renewed time.Time
	// Space names the table of processes that Process is in, or is empty. Containers and machines can share a Host.
	Space string
}

// processSpace returns this process's boot and PID namespace, or nothing if the system does not say.
func processSpace() string {
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, err := os.Readlink("/proc/self/ns/pid")
	if bootErr != nil || err != nil {
		return ""
	}
	return strings.TrimSpace(string(boot)) + " " + namespace
}

func (h holder) mayLive(space string) bool {
	return time.Since(h.Renewed) < lockTime && (space == "" || h.Space != space || !errors.Is(syscall.Kill(h.Process, 0), syscall.ESRCH))
}

// locked is a place in which this command has a lock. It removes nothing once that is lost.
type locked struct {
	Place
	own     string
	release func()
}

// check returns an error if another command has taken this one for dead.
func (l locked) check(ctx context.Context) error {
	if err := l.Get(ctx, l.own, io.Discard); err != nil {
		return fmt.Errorf("this command has lost its lock: %w", err)
	}
	return nil
}

func (l locked) Remove(ctx context.Context, name string) error {
	if err := l.check(ctx); err != nil {
		return err
	}
	return l.Place.Remove(ctx, name)
}

// lock returns a context that ends if another command takes this one for dead.
func (v Vault) lock(outer context.Context) (context.Context, locked, error) {
	host, _ := os.Hostname()
	l, space := locked{Place: v.Place, own: path.Join(locksDir, rand.Text())}, processSpace()
	renew := func(ctx context.Context) error {
		content, _ := json.Marshal(holder{host, os.Getpid(), time.Now(), space}) // these always encode
		return v.Put(ctx, l.own, int64(len(content)), writing(content))
	}
	if err := renew(outer); err != nil {
		return nil, l, err
	}
	ctx, cancel := context.WithCancelCause(outer)
	var renewing sync.WaitGroup
	l.release = func() {
		cancel(nil)
		renewing.Wait()
		last, cancel := context.WithTimeout(context.WithoutCancel(outer), lockEvery)
		defer cancel()
		_ = v.Remove(last, l.own) // it runs out otherwise
	}
	if err := v.alone(ctx, l.own, space); err != nil {
		l.release()
		return nil, l, err
	}
	renewing.Go(func() {
		for clock.Sleep(ctx, lockEvery) {
			if err := l.check(ctx); err != nil {
				cancel(err)
			} else if err := renew(ctx); err != nil {
				cancel(fmt.Errorf("this command cannot renew its lock: %w", err))
			}
		}
	})
	return ctx, l, nil
}

// alone returns nil if no other command has a lock. It removes those of dead ones.
func (v Vault) alone(ctx context.Context, own, space string) error {
	locks, err := listWith(ctx, v, own)
	if err != nil {
		return err
	}
	for name := range locks {
		var content bytes.Buffer
		var other holder
		if name = path.Join(locksDir, name); name == own || path.Ext(name) == vfs.DraftSuffix {
			continue
		}
		if err = v.Get(ctx, name, &content); err == nil {
			if json.Unmarshal(content.Bytes(), &other) != nil || other.Process <= 0 {
				continue // it is no lock
			}
			if other.mayLive(space) {
				return fmt.Errorf("process %d on %s is making a backup there: try again once that has ended, or %v after it has died", other.Process, other.Host, lockTime)
			}
			err = v.Remove(ctx, name)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
