package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"

	"tidewater/internal/base/vfs"
)

// Place is a folder or a bucket. Names have slashes, and errors for absent ones match fs.ErrNotExist. It is safe for concurrent use.
type Place interface {
	// Put durably stores what fill writes, which must be of that size. After an error the name is as it was.
	Put(ctx context.Context, name string, size int64, fill func(io.Writer) error) error
	// Get writes a file's content to w.
	Get(ctx context.Context, name string, w io.Writer) error
	// List returns the size of each file in a folder, by its base name.
	List(ctx context.Context, dir string) (map[string]int64, error)
	Remove(ctx context.Context, name string) error
}

// listWith lists the folder of a file that is known to be there. A listing that lacks it cannot show that any other is absent.
func listWith(ctx context.Context, place Place, known string) (map[string]int64, error) {
	files, err := place.List(ctx, path.Dir(known))
	if _, listed := files[path.Base(known)]; err == nil && !listed {
		return nil, fmt.Errorf("the listing of %s/ lacks %s, which was stored there, and so cannot be trusted", path.Dir(known), path.Base(known))
	}
	return files, err
}

// Folder is a Place on a disk.
type Folder struct{ FS vfs.FS }

// Put implements Place.
func (f Folder) Put(ctx context.Context, name string, _ int64, fill func(io.Writer) error) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return vfs.Publish(f.FS, name, func(file vfs.File) error { return fill(vfs.Uncached(file)) })
}

// Get implements Place.
func (f Folder) Get(ctx context.Context, name string, w io.Writer) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	file, err := f.FS.OpenRead(name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(w, file)
	return err
}

// List implements Place.
func (f Folder) List(_ context.Context, dir string) (map[string]int64, error) {
	names, err := f.FS.List(dir)
	sizes := map[string]int64{}
	for i := 0; i < len(names) && err == nil; i++ {
		var file vfs.File
		if file, err = f.FS.OpenRead(path.Join(dir, names[i])); err == nil {
			sizes[names[i]], err = file.Size()
			err = errors.Join(err, file.Close())
		} else if errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	return sizes, err
}

// Remove implements Place.
func (f Folder) Remove(ctx context.Context, name string) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return errors.Join(f.FS.Remove(name), f.FS.SyncDir(path.Dir(name)))
}

func writing(content []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	}
}
