package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"strings"
	"sync"
	"syscall"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/store"
)

// poolDir holds files that are named by their content, so that each is stored once however many backups have it.
const poolDir = "files"

// Tally counts the files of one backup.
type Tally struct {
	// Copied were written, and Shared were there already. Mended are those of Copied that were there, but damaged.
	Copied, Shared, Mended   int
	CopiedBytes, SharedBytes int64
}

// pool adds one backup's files to a poolDir. It is safe for concurrent use.
type pool struct {
	place Place
	spentNames

	mu    sync.Mutex
	sizes map[string]int64
	Tally
}

func openPool(ctx context.Context, place Place) (*pool, error) {
	sizes, err := place.List(ctx, poolDir)
	spent, spentErr := readSpent(ctx, place)
	return &pool{place: place, spentNames: spent, sizes: sizes}, cmp.Or(err, spentErr)
}

// add stores a file unless it is there, and is what its name says.
func (p *pool) add(ctx context.Context, name string, size int64, fill func(io.Writer) error) (err error) {
	p.mu.Lock()
	stored, there := p.sizes[name]
	p.mu.Unlock()
	sound, damaged := false, there
	if there && stored == size {
		err := readPooled(ctx, p.place, name, io.Discard)
		sound, damaged = err == nil, isDamage(err)
	}
	if !sound {
		if err := p.place.Put(ctx, path.Join(poolDir, name), size, func(w io.Writer) error { return checked(name, w, fill) }); err != nil {
			return err
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sizes[name] = size; sound {
		p.Shared, p.SharedBytes = p.Shared+1, p.SharedBytes+size
	} else if p.Copied, p.CopiedBytes = p.Copied+1, p.CopiedBytes+size; damaged {
		p.Mended++
	}
	return nil
}

// ownForm is that of the name of a segment that is not shelved. Any other file is named by its SHA-256.
const ownForm = "%x-%d.seg"

func ownName(d store.Digest) string { return fmt.Sprintf(ownForm, d.Hash, d.Size) }

// checked has fill write to w, and then returns vfs.ErrCorrupt unless that was the file which a name in a pool stands for.
func checked(name string, w io.Writer, fill func(io.Writer) error) (err error) {
	var size int64
	var fits bool
	name = contentName(name)
	if _, notOwn := fmt.Sscanf(name, ownForm, new([]byte), &size); notOwn == nil {
		digester := store.NewDigester(size)
		err = fill(io.MultiWriter(w, digester))
		fits = ownName(digester.Digest()) == name
	} else {
		sum := sha256.New()
		err = fill(io.MultiWriter(w, sum))
		fits = hex.EncodeToString(sum.Sum(nil)) == strings.TrimSuffix(name, ".seg")
	}
	if err == nil && !fits {
		return fmt.Errorf("%s has other content than its name says: %w", path.Join(poolDir, name), vfs.ErrCorrupt)
	}
	return err
}

// readPooled writes a file of a pool to w. What it has written counts only if it returns no error.
func readPooled(ctx context.Context, from Place, name string, w io.Writer) error {
	return checked(name, w, func(w io.Writer) error { return from.Get(ctx, path.Join(poolDir, name), w) })
}

// isDamage reports whether a read failed for the file's own sake, and not for that of the way to it.
func isDamage(err error) bool {
	return errors.Is(err, vfs.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EIO)
}

// stillHas returns an error unless some files are all there now.
func (p *pool) stillHas(ctx context.Context, names []string) error {
	sizes, err := p.place.List(ctx, poolDir)
	for _, name := range names {
		if size, there := sizes[name]; err == nil && (!there || size != p.sizes[name]) {
			err = fmt.Errorf("%s was removed meanwhile", path.Join(poolDir, name))
		}
	}
	return err
}
