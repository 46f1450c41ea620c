package server

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"regexp"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

// draft is a file that is being written, and is named by its digest once it is whole.
type draft struct {
	dir  vfs.FS
	name string
	file vfs.File // nil once it is closed
	out  io.Writer
	sum  hash.Hash
	size uint64
}

func newDraft(dir vfs.FS, name string) (*draft, error) {
	f, err := dir.Create(name)
	return &draft{dir: dir, name: name, file: f, out: vfs.Uncached(f), sum: sha256.New()}, err
}

func (d *draft) Write(data []byte) (int, error) {
	n, err := d.out.Write(data)
	d.sum.Write(data[:n])
	d.size += uint64(n)
	return n, err
}

func (d *draft) digest() layout.Digest { return layout.Digest(d.sum.Sum(nil)) }

func (d *draft) sync() error {
	f := d.file
	d.file = nil
	return errors.Join(f.Sync(), f.Close())
}

// publish durably gives a synced draft its name.
func (d *draft) publish(load string) error {
	if err := d.dir.Rename(d.name, FileName(d.digest(), load)); err != nil {
		return err
	}
	return d.dir.SyncDir(".")
}

// discard removes the draft, unless it was published, and reports whether it is gone.
func (d *draft) discard() bool {
	if d.file != nil {
		_ = d.file.Close()
		d.file = nil
	}
	err := d.dir.Remove(d.name)
	return err == nil || errors.Is(err, fs.ErrNotExist)
}

// begin returns a new draft, which the caller gives to end.
func (s *Server) begin() (*draft, error) {
	s.drafts.Add(1)
	d, err := newDraft(s.cfg.Data, fmt.Sprintf("%016x%s", s.serial.Add(1), draftSuffix))
	if err != nil {
		s.drafts.Add(-1)
		return nil, err
	}
	return d, nil
}

// end counts a draft until it is gone, so that no purge ends before that.
func (s *Server) end(d *draft) {
	if d.discard() {
		s.drafts.Add(-1)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.leftovers = append(s.leftovers, d)
}

func (s *Server) removeLeftovers() {
	s.mu.Lock()
	drafts := s.leftovers
	s.leftovers = nil
	s.mu.Unlock()
	for _, d := range drafts {
		s.end(d)
	}
}

// install makes a whole draft one of the shelf's segments.
func (s *Server) install(d *draft) (*shelf.Description, error) {
	err := d.sync()
	if err == nil {
		s.changing.Lock()
		if err = d.publish(""); err == nil {
			err = s.open(d.digest(), "")
		}
		s.changing.Unlock()
	}
	if err != nil {
		return nil, err
	}
	described, err := s.keep(d.digest())
	if described == nil && err == nil {
		err = errors.New("the file is no segment that this release can read")
	}
	return described, err
}

var loadName = regexp.MustCompile(`^[a-z0-9-]{1,64}\.[a-z0-9-]{1,32}$`)

// Offer writes a segment into the data folder of a shelf, which may be running, for the archive to adopt as part of a
// layout.Load. So a load can be built on all the shelves at once, and none of it passes through the head. Load is
// the load's name, a dot, and the name of this piece. If fill gives its writer to index.Build or index.Write, the
// shelf is spared reading the segment for its entries and its sketch.
func Offer(data vfs.FS, load string, fill func(io.Writer) error) error {
	if !loadName.MatchString(load) {
		return fmt.Errorf("%q cannot name a load and a piece: use small letters, digits and hyphens", load)
	}
	d, err := newDraft(data, load+vfs.DraftSuffix)
	if err != nil {
		return err
	}
	defer d.discard()
	var made index.Byproducts
	if err = fill(&index.Output{Writer: d, Byproducts: &made}); err == nil {
		err = d.sync()
	}
	if err != nil {
		return err
	}
	if writeByproducts(data, d.digest(), &made) != nil { // they only spare work, and a full disk is better rid of them
		if err := removeByproducts(data, d.digest()); err != nil {
			return err
		}
	}
	return d.publish(load)
}
