package index

import (
	"errors"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
)

// spoolBytes is how many bytes a scratch keeps on the heap, and how many a spool gathers before it hands them to one.
var spoolBytes = 8 << 20

// scratch holds what the making of one section will need again.
type scratch struct {
	spill   func([]byte) ([]byte, error) // as in an Output
	onHeap  int
	spilled [][]byte
	sums    []uint64 // of those
	err     error
}

// keep returns data, or a copy that is outside the heap.
func (s *scratch) keep(data []byte) []byte {
	if s == nil || s.spill == nil || s.err != nil || len(data) == 0 {
		return data
	}
	if s.onHeap+len(data) <= spoolBytes {
		s.onHeap += len(data)
		return data
	}
	kept, err := s.spill(data)
	if s.err = err; err != nil {
		return data
	}
	s.spilled, s.sums = append(s.spilled, kept), append(s.sums, xxh3.Hash(data))
	return kept
}

// check follows the last use of what was kept.
func (s *scratch) check() error {
	for i, data := range s.spilled {
		if xxh3.Hash(data) != s.sums[i] {
			return errors.New("a scratch file has changed: check the disk")
		}
	}
	return s.err
}

// relieve takes over the long tails of some spools.
func (s *scratch) relieve(spools ...*spool) {
	for _, p := range spools {
		if len(p.tail) >= spoolBytes {
			p.close(s)
		}
	}
}

// spool is a run of bytes that grows at its tail. The zero value is empty.
type spool struct {
	full  [][]byte
	bytes int // in those
	tail  []byte
}

func (p *spool) len() int { return p.bytes + len(p.tail) }

// close begins a new tail, and has a scratch, unless that is nil, keep the last.
func (p *spool) close(s *scratch) {
	p.full, p.bytes, p.tail = append(p.full, s.keep(p.tail)), p.len(), nil
}

// drain appends others, and empties them.
func (p *spool) drain(s *scratch, others ...*spool) {
	for _, o := range others {
		if o.bytes > 0 {
			p.close(s)
			p.full, p.bytes = append(p.full, o.full...), p.bytes+o.bytes
		}
		p.tail, *o = append(p.tail, o.tail...), spool{tail: o.tail[:0]}
	}
}

// writeTo writes in small parts, since a writer may copy each.
func (p *spool) writeTo(w io.Writer) error {
	for _, data := range append(p.full, p.tail) {
		for part := range slices.Chunk(data, writeBytes) {
			if _, err := w.Write(part); err != nil {
				return err
			}
		}
	}
	return nil
}
