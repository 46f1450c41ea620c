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
}

func (h holder) mayLive(host string) bool {
	return time.Since(h.Renewed) < lockTime && (h.Host != host || !errors.Is(syscall.Kill(h.Process, 0), syscall.ESRCH))
}

// lock returns a context that ends if another command takes this one for dead.
func (v Vault) lock(outer context.Context) (_ context.Context, unlock func(), _ error) {
	host, _ := os.Hostname()
	own := path.Join(locksDir, rand.Text())
	renew := func(ctx context.Context) error {
		content, _ := json.Marshal(holder{host, os.Getpid(), time.Now()}) // these always encode
		return v.Put(ctx, own, int64(len(content)), writing(content))
	}
	if err := renew(outer); err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancelCause(outer)
	var renewing sync.WaitGroup
	unlock = func() {
		cancel(nil)
		renewing.Wait()
		last, cancel := context.WithTimeout(context.WithoutCancel(outer), lockEvery)
		defer cancel()
		_ = v.Remove(last, own) // it runs out otherwise
	}
	if err := v.alone(ctx, own, host); err != nil {
		unlock()
		return nil, nil, err
	}
	renewing.Go(func() {
		for clock.Sleep(ctx, lockEvery) {
			err := v.Get(ctx, own, io.Discard)
			if err == nil {
				err = renew(ctx)
			}
			if err != nil {
				cancel(fmt.Errorf("this command has lost its lock: %w", err))
			}
		}
	})
	return ctx, unlock, nil
}

// alone returns nil if no other command has a lock. It removes those of dead ones.
func (v Vault) alone(ctx context.Context, own, host string) error {
	locks, err := v.List(ctx, locksDir)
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
			if other.mayLive(host) {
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
