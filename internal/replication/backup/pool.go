package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"path"
	"sync"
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
	// verify has it read each file that is there already.
	verify bool

	mu    sync.Mutex
	sizes map[string]int64
	Tally
}

func openPool(ctx context.Context, place Place, verify bool) (*pool, error) {
	sizes, err := place.List(ctx, poolDir)
	return &pool{place: place, verify: verify, sizes: sizes}, err
}

// add stores a file unless it is there. Sum is its SHA-256, or nil if only fill can tell.
func (p *pool) add(ctx context.Context, name string, size int64, sum []byte, fill func(io.Writer) error) (err error) {
	p.mu.Lock()
	stored, there := p.sizes[name]
	p.mu.Unlock()
	sound := there && stored == size
	if sound && p.verify {
		if sum == nil {
			if sum, err = sumOf(fill); err != nil {
				return err
			}
		}
		found, err := sumOf(func(w io.Writer) error { return p.place.Get(ctx, path.Join(poolDir, name), w) })
		sound = err == nil && bytes.Equal(found, sum)
	}
	if !sound {
		if err := p.place.Put(ctx, path.Join(poolDir, name), size, fill); err != nil {
			return err
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sizes[name] = size; sound {
		p.Shared, p.SharedBytes = p.Shared+1, p.SharedBytes+size
	} else if p.Copied, p.CopiedBytes = p.Copied+1, p.CopiedBytes+size; there {
		p.Mended++
	}
	return nil
}

func sumOf(fill func(io.Writer) error) ([]byte, error) {
	sum := sha256.New()
	err := fill(sum)
	return sum.Sum(nil), err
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
