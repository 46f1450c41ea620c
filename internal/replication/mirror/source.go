package mirror

import (
	"fmt"
	"path"

	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

// source is the side of a copy that is ahead. It holds the listed files, so writes and merges may go on.
type source struct {
	image *store.Image // nil unless a copy is under way
	files map[string][]byte
}

// answer replies to a List or a Read.
func (s *source) answer(conn Conn, m *message, data vfs.FS, from *store.Store) error {
	if m.List {
		return s.list(conn, data, from)
	}
	c := *m.Read
	content, listed := s.files[c.Name]
	if !listed || c.Offset < 0 || c.Offset > int64(len(content)) {
		return errOutOfTurn
	}
	c.Data = content[c.Offset:min(c.Offset+chunkSize, int64(len(content)))]
	if vfs.PageIn(c.Data); !vfs.Touch(func() { send(conn, message{Chunk: &c}) }) {
		return fmt.Errorf("%s cannot be read: %w", c.Name, vfs.ErrCorrupt)
	}
	return nil
}

// list reads the state files first, so that they claim no more than the store's image holds.
func (s *source) list(conn Conn, data vfs.FS, from *store.Store) (err error) {
	s.close()
	s.files = map[string][]byte{}
	for _, name := range datadir.StateFiles() {
		content, err := datadir.ReadState(data, name)
		if err == nil {
			s.files[name] = content
		} else if unlessAbsent(err) != nil {
			return err
		}
	}
	if s.image, err = from.Image(); err != nil {
		return err
	}
	for name, content := range s.image.Files {
		s.files[path.Join(datadir.StoreDir, name)] = content
	}
	l := listing{map[string]store.Digest{}}
	for name, content := range s.files {
		l.Files[name] = store.DigestOf(name, content)
	}
	send(conn, message{Listing: &l})
	return nil
}

// abandon ends any copy when its session does. If the other side found a file damaged, this one's next start looks for that.
func (s *source) abandon(data vfs.FS, cause error) {
	if s.image != nil {
		datadir.SuspectAfter(data, cause)
	}
	s.close()
}

func (s *source) close() {
	if s.image != nil {
		_ = s.image.Close() // unmapping fails only for a range that was never mapped
	}
	*s = source{}
}
