package vfs

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"
)

// scratchBlock is how many bytes of a Scratch share a checksum.
const scratchBlock = 4 << 10

var scratchSums = crc32.MakeTable(crc32.Castagnoli)

// ErrScratch is in every error of reading a Scratch. The fault is the disk's, and never that of the bytes' sender.
var ErrScratch = errors.New("a temporary file cannot be read back, so check this machine's disk")

// Scratch is a temporary file that grows at its end. A read gives the very bytes that were written, or fails. It is safe for concurrent use.
type Scratch struct {
	file *os.File
	mu   sync.RWMutex
	size int64
	sums []uint32 // of each block, the last as far as it goes
}

// ScratchFile returns one in the temporary folder.
func ScratchFile() (*Scratch, error) { return ScratchFileIn("") }

// ScratchFileIn returns one on the disk of dir.
func ScratchFileIn(dir string) (*Scratch, error) {
	f, err := NamelessFile(dir)
	if err != nil {
		return nil, err
	}
	return &Scratch{file: f}, nil
}

// NamelessFile returns a file on the disk of dir that leaves nothing behind, however the process ends. It is for bytes that have checksums of their own.
func NamelessFile(dir string) (*os.File, error) {
	f, err := os.CreateTemp(dir, "tidewater-scratch-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(f.Name()); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// Write appends.
func (s *Scratch) Write(p []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n, err := s.file.WriteAt(p, s.size)
	s.note(p[:n])
	return n, err
}

func (s *Scratch) note(appended []byte) {
	for len(appended) > 0 {
		used := int(s.size % scratchBlock)
		if used == 0 {
			s.sums = append(s.sums, 0)
		}
		n, last := min(scratchBlock-used, len(appended)), &s.sums[len(s.sums)-1]
		*last, s.size, appended = crc32.Update(*last, scratchSums, appended[:n]), s.size+int64(n), appended[n:]
	}
}

// Truncate drops all but the first bytes, of which there must be so many.
func (s *Scratch) Truncate(size int64) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	whole := size / scratchBlock
	tail := make([]byte, size%scratchBlock)
	if _, err := s.readLocked(tail, whole*scratchBlock); err != nil {
		return err
	}
	s.sums, s.size = s.sums[:whole], whole*scratchBlock
	s.note(tail)
	return s.file.Truncate(size)
}

// ReadAt gives no byte of a block that has changed.
func (s *Scratch) ReadAt(p []byte, at int64) (int, error) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.readLocked(p, at)
}

func (s *Scratch) readLocked(p []byte, at int64) (n int, _ error) {
	for n < len(p) {
		if at < 0 || at >= s.size {
			return n, io.EOF
		}
		// Whole blocks go straight into p, and a part of one by way of a copy.
		start := at - at%scratchBlock
		blocks, direct := p[n:n+int(min(int64(len(p)-n), s.size-at))/scratchBlock*scratchBlock], true
		if start != at || len(blocks) == 0 {
			blocks, direct = make([]byte, min(scratchBlock, s.size-start)), false
		}
		if err := s.readBlocks(blocks, start); err != nil {
			return n, err
		}
		read := len(blocks)
		if !direct {
			read = copy(p[n:], blocks[at-start:])
		}
		n, at = n+read, at+int64(read)
	}
	return n, nil
}

func (s *Scratch) readBlocks(blocks []byte, at int64) error {
	if _, err := s.file.ReadAt(blocks, at); errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: it was cut short", ErrScratch)
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrScratch, err)
	}
	for number := at / scratchBlock; len(blocks) > 0; number++ {
		n := min(scratchBlock, len(blocks))
		if crc32.Checksum(blocks[:n], scratchSums) != s.sums[number] {
			return fmt.Errorf("%w: it has changed", ErrScratch)
		}
		blocks = blocks[n:]
	}
	return nil
}

// Size returns how many bytes it has.
func (s *Scratch) Size() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.size
}

// Reader reads the bytes that it has now.
func (s *Scratch) Reader() *io.SectionReader { return io.NewSectionReader(s, 0, s.Size()) }

// Room returns how many more bytes its disk can take.
func (s *Scratch) Room() int64 { return OS(filepath.Dir(s.file.Name())).Room() }

// Close frees the file.
func (s *Scratch) Close() error { return s.file.Close() }
