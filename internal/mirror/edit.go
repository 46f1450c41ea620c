package mirror

import (
	"errors"

	"tidewater/internal/vfs"
)

// Edit changes one file's content. Its steps happen in the order of the fields.
type Edit struct {
	Name     string
	Create   bool
	Writes   []Write
	Truncate bool
	Size     int64 // to truncate to
	Sync     bool
}

// Write is bytes at an offset.
type Write struct {
	Offset int64
	Data   []byte
}

// Move renames a file, or removes it if To is empty.
type Move struct{ From, To string }

func (f folder) edit(e Edit) error {
	open := f.fs.Open
	if e.Create {
		open = f.fs.Create
	}
	file, err := open(e.Name)
	if err != nil {
		return err
	}
	return errors.Join(e.apply(file), file.Close())
}

func (e Edit) apply(file vfs.File) error {
	for _, w := range e.Writes {
		if _, err := file.WriteAt(w.Data, w.Offset); err != nil {
			return err
		}
	}
	if e.Truncate {
		if err := file.Truncate(e.Size); err != nil {
			return err
		}
	}
	if e.Sync {
		return file.Sync()
	}
	return nil
}
