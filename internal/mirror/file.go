package mirror

import (
	"errors"
	"slices"

	"tidewater/internal/vfs"
)

// file gathers its changes, so that an append and its sync take one round trip.
type file struct {
	vfs.File
	disk *Disk
	pos  int64
	// pending is done here and not yet sent over link. A later session begins by copying it.
	pending Edit
	bytes   int
	link    *link
}

func (f *file) change(do func() error) error {
	return f.disk.change(func(l *link) error {
		if l != f.link {
			f.link, f.pending, f.bytes = l, Edit{Name: f.pending.Name}, 0
		}
		return do()
	})
}

func (f *file) send() (wait func() error) {
	wait = f.link.start("Edit", f.pending, nil)
	f.pending, f.bytes = Edit{Name: f.pending.Name}, 0
	return wait
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.ReadAt(p, f.pos)
	f.pos += int64(n)
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.pos)
	f.pos += int64(n)
	return n, err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.change(func() (err error) {
		if n, err = f.File.WriteAt(p, offset); err != nil {
			return err
		}
		for chunk := range slices.Chunk(p, chunkSize) {
			if f.bytes+len(chunk) > chunkSize {
				if err := f.send()(); err != nil {
					return err
				}
			}
			f.pending.Writes = append(f.pending.Writes, Write{offset, slices.Clone(chunk)})
			f.bytes, offset = f.bytes+len(chunk), offset+int64(len(chunk))
		}
		return nil
	})
	return n, err
}

func (f *file) Truncate(size int64) error {
	return f.change(func() error {
		f.pending.Truncate, f.pending.Size = true, size
		sent := f.send()
		return errors.Join(f.File.Truncate(size), sent())
	})
}

func (f *file) Sync() error {
	return f.change(func() error {
		f.pending.Sync = true
		sent := f.send()
		return errors.Join(f.File.Sync(), sent())
	})
}
