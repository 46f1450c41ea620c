package mirror

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/store"
)

const (
	chunkSize = 256 << 10
	// window is the bytes that may be on their way. It is what the lanes' TCP windows come to, and fills 5 Gbit/s at a round trip of 100 ms.
	window = 64 << 20
)

// fetcher is the side of a copy that is behind. It stages the files that differ, and then swaps them all in.
// What an earlier copy staged is kept, and each file goes on from where that stopped.
type fetcher struct {
	folder
	conn      Conn
	damaged   bool // a file that looks the same must be checked too
	stateOnly bool // the two stores hold the same batches, and this one stays as it is
	swap      Swap

	wanted []transfer // in the order in which their chunks come
	asking int        // the first of wanted that has chunks yet to be asked for
	unread int        // chunks asked for that have not come
	file   vfs.File   // that of wanted[0], once it is open
	// background is as in a FollowerConfig. It runs the check of the last file, which sends its outcome.
	background func(func())
	checking   transfer
	outcome    chan error // nil unless a check is under way
	// left and total count bytes.
	left, total int64
}

// transfer is the rest of one file.
type transfer struct {
	name           string
	digest         store.Digest
	asked, written int64
	resumed        bool
}

// newFetcher begins a copy into a folder that nothing else is changing. A repair keeps the files that it replaces.
func newFetcher(now clock.Instant, f folder, conn Conn, repair bool, background func(func())) *fetcher {
	c := &fetcher{folder: f, conn: conn, background: background, swap: Swap{Staged: map[string]store.Digest{}}}
	if repair {
		c.damaged, c.swap.Aside = true, time.UnixMicro(now.Wall).UTC().Format("20060102T150405.000Z")
	}
	send(conn, message{List: true})
	return c
}

// take handles a Listing or a Chunk, and reports whether the folder has become the copy.
func (c *fetcher) take(m *message) (done bool, err error) {
	switch {
	case m.Listing != nil && c.wanted == nil:
		err = c.plan(m.Listing.Files)
	case m.Chunk != nil && c.unread > 0:
		err = c.write(m.Chunk)
	default:
		err = errOutOfTurn
	}
	if err != nil {
		return false, err
	}
	if len(c.wanted) == 0 {
		err = c.folder.swap(c.swap)
		return err == nil, err
	}
	for c.asking < len(c.wanted) && c.unread < window/chunkSize {
		t := &c.wanted[c.asking]
		send(c.conn, message{Read: &chunk{Name: t.name, Offset: t.asked}})
		if c.unread, t.asked = c.unread+1, t.asked+chunkSize; t.asked >= t.digest.Size {
			c.asking++
		}
	}
	return false, nil
}

func (c *fetcher) plan(files map[string]store.Digest) error {
	has, incoming, err := c.names()
	if err != nil {
		return err
	}
	if c.stateOnly {
		inStore := func(name string) bool { return path.Dir(name) != "." }
		has = slices.DeleteFunc(has, inStore)
		maps.DeleteFunc(files, func(name string, _ store.Digest) bool { return inStore(name) })
	}
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if !copied(name) || files[name].Size < 0 {
			return fmt.Errorf("%q is not a mirrored file, or cannot be read where it is", name)
		}
		if slices.Contains(has, name) && c.same(name, files[name]) {
			continue
		}
		t := transfer{name: name, digest: files[name]}
		if at := slices.Index(incoming, staged(name)); at >= 0 {
			incoming = slices.Delete(incoming, at, at+1)
			t.written = c.resumeAt(t)
		}
		t.asked, t.resumed = t.written, t.written > 0
		c.wanted, c.swap.Staged[name] = append(c.wanted, t), t.digest
		c.left, c.total = c.left+t.digest.Size-t.written, c.total+t.digest.Size
	}
	c.swap.Remove = slices.DeleteFunc(has, func(name string) bool { _, listed := files[name]; return listed })
	for _, name := range incoming {
		err = errors.Join(err, c.fs.Remove(name))
	}
	return err
}

// same reports whether a file that is in place needs no copy.
func (c *fetcher) same(name string, want store.Digest) bool {
	if c.damaged {
		return store.CheckFile(c.fs, name, want) == nil
	}
	mapping, err := c.fs.Map(name)
	if err != nil {
		return false
	}
	defer mapping.Close()
	return store.DigestOf(name, mapping.Bytes()) == want
}

// resumeAt returns how much of a staged file to keep. Its check shows later whether that was the same file.
func (c *fetcher) resumeAt(t transfer) int64 {
	file, err := c.fs.OpenRead(staged(t.name))
	if err != nil {
		return 0
	}
	defer file.Close()
	if size, err := file.Size(); err == nil && size <= t.digest.Size {
		return size
	}
	return 0
}

func (c *fetcher) write(got *chunk) (err error) {
	t := &c.wanted[0]
	if got.Name != t.name || got.Offset != t.written || int64(len(got.Data)) != min(chunkSize, t.digest.Size-t.written) {
		return errOutOfTurn
	}
	if c.unread--; c.file == nil && t.resumed {
		c.file, err = c.fs.Open(staged(t.name))
	} else if c.file == nil {
		c.file, err = c.fs.Create(staged(t.name))
	}
	if err == nil {
		_, err = c.file.WriteAt(got.Data, got.Offset)
	}
	t.written, c.left = t.written+int64(len(got.Data)), c.left-int64(len(got.Data))
	if err != nil || t.written < t.digest.Size {
		return err
	}
	return c.finishFile()
}

// finishFile has a file that has arrived synced and checked, while the next one arrives.
func (c *fetcher) finishFile() error {
	if err := c.awaitCheck(); err != nil {
		return err
	}
	t, file, outcome := c.wanted[0], c.file, make(chan error, 1)
	c.wanted, c.asking, c.file, c.checking, c.outcome = c.wanted[1:], c.asking-1, nil, t, outcome
	if check := func() { outcome <- c.check(t, file) }; c.background == nil {
		check()
	} else {
		c.background(check)
	}
	if len(c.wanted) == 0 {
		return c.awaitCheck()
	}
	return nil
}

// errRestart says that a file was resumed from the beginning of another.
var errRestart = errors.New("the file must be copied from its start")

func (f folder) check(t transfer, file vfs.File) error {
	if err := errors.Join(file.Sync(), file.Close()); err != nil {
		// The bytes may be readable though they are not saved, so no later copy may go on from them.
		return errors.Join(err, f.fs.Remove(staged(t.name)))
	}
	switch err := store.CheckFile(f.fs, staged(t.name), t.digest); {
	case t.resumed && errors.Is(err, vfs.ErrCorrupt):
		return errRestart
	case err != nil:
		return fmt.Errorf("the copy of %s: %w", t.name, err)
	}
	return nil
}

// awaitCheck returns the outcome of the check that is under way, if there is one.
func (c *fetcher) awaitCheck() error {
	if c.outcome == nil {
		return nil
	}
	t, err := c.checking, <-c.outcome
	if c.outcome = nil; errors.Is(err, errRestart) {
		c.wanted, c.left = append(c.wanted, transfer{name: t.name, digest: t.digest}), c.left+t.digest.Size
		return nil
	}
	return err
}

// close leaves no file open. It may be called on nil.
func (c *fetcher) close() {
	if c == nil {
		return
	}
	if _ = c.awaitCheck(); c.file != nil {
		_, c.file = c.file.Close(), nil
	}
}

// progress describes a copy for the operator.
func (c *fetcher) progress() string {
	return fmt.Sprintf("%d of %d MiB to go", c.left>>20, c.total>>20)
}
