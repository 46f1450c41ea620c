package server

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf"
	"tidewater/internal/storage/shelf/layout"
)

// remains returns a piece of a file as it lies, with zeros for each page that the disk cannot read. It fails if the disk
// gives nothing of the file, since that may pass.
func (s *Server) remains(digest layout.Digest, piece uint64) ([]byte, error) {
	const pageBytes = 4096
	s.mu.Lock()
	f := s.files[digest.Name()]
	s.mu.Unlock()
	if f == nil {
		return nil, lack{byte(shelf.LacksFiles)}
	}
	file, err := s.cfg.Data.OpenRead(FileName(f.digest, f.load))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.Size()
	if err != nil || piece > uint64(size)/index.ScrubBytes {
		return nil, err
	}
	at := int64(piece) * index.ScrubBytes
	data := make([]byte, min(index.ScrubBytes, size-at))
	readable := len(data) == 0
	read := func(page []byte, at int64) {
		var n int
		n, err = file.ReadAt(page, at)
		readable = readable || n > 0
	}
	for page := range slices.Chunk(data, pageBytes) {
		read(page, at)
		at += pageBytes
	}
	for _, end := range []int64{0, max(size-1, 0)} {
		if read(make([]byte, 1), end); readable {
			return data, nil
		}
	}
	return nil, err
}

// mending is the drafts of one OpMend.
type mending struct {
	*Server
	ends []func()
}

// write returns a draft, which lasts until the request ends.
func (m *mending) write(fill func(io.Writer) error) (*draft, vfs.Mapping, error) {
	d, err := m.begin()
	if err != nil {
		return nil, nil, err
	}
	m.ends = append(m.ends, func() { m.end(d) })
	if err := fill(d); err != nil {
		return nil, nil, err
	}
	mapping, err := d.dir.Map(d.name)
	if err == nil {
		m.ends = append(m.ends, func() { _ = mapping.Close() })
	}
	return d, mapping, err
}

// gather returns what is left of this shelf's copy of a file, and of the sources'. To give up records it must have all.
func (m *mending) gather(req *shelf.Request, stop func() bool) (copies [][]byte, failure error) {
	readers := []func(piece uint64) ([]byte, error){func(piece uint64) ([]byte, error) { return m.remains(req.Digest, piece) }}
	for _, source := range req.Sources {
		readers = append(readers, func(piece uint64) ([]byte, error) {
			return shelf.Do(m.cfg.Host, &source, &shelf.Request{Op: shelf.OpRemains, Within: shelf.PieceWithin, Digest: req.Digest, At: piece}, stop)
		})
	}
	for _, read := range readers {
		_, mapping, err := m.write(func(w io.Writer) (err error) {
			for at := uint64(0); at < req.At && err == nil; at += index.ScrubBytes {
				var data []byte
				if data, err = read(at / index.ScrubBytes); err == nil {
					piece := make([]byte, min(req.At-at, index.ScrubBytes))
					copy(piece, data)
					_, err = w.Write(piece)
				}
			}
			return err
		})
		if failure = errors.Join(failure, err); err == nil {
			copies = append(copies, mapping.Bytes())
		}
	}
	if copies == nil || req.MayLose && failure != nil {
		return nil, failure
	}
	return copies, nil
}

// mend makes a segment of which no shelf has a sound copy whole again. If it cannot, it writes its live records as a new one.
func (s *Server) mend(req *shelf.Request, stop func() bool) ([]byte, error) {
	var part shelf.Part
	r := wire.NewReader(req.Data)
	if part.Read(&r); r.Done() != nil || len(part.Last) != part.Deleted || len(req.Written) != 1 {
		return nil, wire.ErrMalformed
	}
	m := &mending{Server: s}
	defer func() {
		for _, end := range slices.Backward(m.ends) {
			end()
		}
	}()
	copies, err := m.gather(req, stop)
	if err != nil {
		return nil, err
	}
	output, joined, err := m.write(func(w io.Writer) error { return index.Join(w, int64(req.At), copies) })
	var merged shelf.Merged
	if err == nil && output.digest() != req.Digest {
		output, merged.Moved, err = m.rewrite(joined, index.Bitmap{}.With(part.Last...), req, stop)
	}
	if err != nil || output == nil {
		return merged.Append(nil), err
	}
	described, err := s.install(output)
	if err != nil {
		return nil, err
	}
	merged.Outputs = []shelf.Description{*described}
	return merged.Append(nil), nil
}

// rewrite returns a draft with the live records that can be read of a damaged file, or nil if there are none.
func (m *mending) rewrite(file vfs.Mapping, deleted index.Bitmap, req *shelf.Request, stop func() bool) (d *draft, moved [][]uint32, err error) {
	seg, err := index.Remains(file, int64(req.At), nil)
	if errors.Is(err, vfs.ErrCorrupt) && req.MayLose {
		return nil, nil, nil
	} else if err != nil {
		return nil, nil, err
	}
	m.mu.Lock()
	names := slices.Sorted(maps.Keys(m.files))
	m.mu.Unlock()
	for _, name := range names { // most share a phrase book
		if other := m.use(name, 0); other != nil {
			seg.BorrowBook(other.Segment)
			other.release()
		}
	}
	lost, err := seg.Unreadable(deleted)
	if len(lost) > 0 && !req.MayLose {
		err = fmt.Errorf("%d of its records can be read in no copy: restore a backup, or run `tidewater shelf accept-loss`", len(lost))
	}
	part := index.Part{Source: seg, Deleted: deleted.With(lost...), Written: req.Written[0]}
	if err != nil || part.Deleted.Len() == seg.Len() {
		return nil, nil, err
	}
	d, _, err = m.write(func(w io.Writer) (err error) {
		moved, err = index.Mend(w, []index.Part{part}, nil, stop)
		return err
	})
	return d, moved, err
}
