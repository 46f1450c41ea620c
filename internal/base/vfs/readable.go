package vfs

import "io"

// CheckReadable returns the error of any page that the disk cannot read now, which ReadFile gives as damage.
func CheckReadable(fs FS, name string) error {
	f, err := fs.OpenRead(name)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = io.Copy(io.Discard, f)
	return err
}
