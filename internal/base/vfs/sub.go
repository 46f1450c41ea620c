package vfs

import "path"

// Sub returns the part of fs under dir, which need not exist yet.
func Sub(fs FS, dir string) FS { return sub{fs, dir} }

type sub struct {
	fs  FS
	dir string
}

func (s sub) in(name string) string { return path.Join(s.dir, name) }

func (s sub) Create(name string) (File, error)     { return s.fs.Create(s.in(name)) }
func (s sub) Open(name string) (File, error)       { return s.fs.Open(s.in(name)) }
func (s sub) OpenRead(name string) (File, error)   { return s.fs.OpenRead(s.in(name)) }
func (s sub) Map(name string) (Mapping, error)     { return s.fs.Map(s.in(name)) }
func (s sub) Rename(oldName, newName string) error { return s.fs.Rename(s.in(oldName), s.in(newName)) }
func (s sub) Remove(name string) error             { return s.fs.Remove(s.in(name)) }
func (s sub) List(dir string) ([]string, error)    { return s.fs.List(s.in(dir)) }
func (s sub) SyncDir(dir string) error             { return s.fs.SyncDir(s.in(dir)) }
func (s sub) Stat(name string) Stat                { return s.fs.Stat(s.in(name)) }
func (s sub) Room() int64                          { return s.fs.Room() }
