package datafile

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// summedBytes is the size of the blocks that a content checks.
const summedBytes = 128 << 10

var errRewritten = errors.New("the file was cut short or rewritten while it was read; import it again when it is whole")

// content is the bytes that a file had when it was opened. An import reads them several times. Each read gives those very
// bytes or fails, and once one has failed all do. Bytes that are appended later are not seen. It is safe for concurrent use.
type content struct {
	file   stored
	size   int64
	sums   []uint64 // of each block
	last   atomic.Pointer[block]
	failed atomic.Pointer[error]
}

// stored is a user's file, or a vfs.Scratch.
type stored interface {
	io.ReaderAt
	io.Closer
}

type block struct {
	number int64
	text   []byte
}

// contentOf reads a file through, up to a size.
func contentOf(ctx context.Context, file stored, size int64) (_ *content, err error) {
	c, buffer := &content{file: file, size: size}, make([]byte, min(summedBytes, size))
	for number := int64(0); number*summedBytes < size && err == nil; number++ {
		text, errRead := c.read(number, buffer)
		c.sums, err = append(c.sums, xxh3.Hash(text)), cmp.Or(errRead, ctx.Err())
	}
	return c, err
}

func (c *content) read(number int64, buffer []byte) ([]byte, error) {
	at := number * summedBytes
	n, err := c.file.ReadAt(buffer[:min(summedBytes, c.size-at)], at)
	if errors.Is(err, io.EOF) {
		err = errRewritten
	}
	return buffer[:n], err
}

func (c *content) ReadAt(to []byte, at int64) (n int, _ error) {
	for n < len(to) && c.err() == nil {
		if at < 0 || at >= c.size {
			return n, io.EOF
		}
		b := c.last.Load()
		if number := at / summedBytes; b == nil || b.number != number {
			text, err := c.read(number, make([]byte, min(summedBytes, c.size)))
			if err != nil || xxh3.Hash(text) != c.sums[number] {
				c.failed.Store(new(cmp.Or(err, errRewritten)))
				break
			}
			b = &block{number, text}
			c.last.Store(b)
		}
		copied := copy(to[n:], b.text[at%summedBytes:])
		n, at = n+copied, at+int64(copied)
	}
	return n, c.err()
}

func (c *content) reader() *io.SectionReader { return io.NewSectionReader(c, 0, c.size) }

// err is why a read has failed, or nil.
func (c *content) err() error {
	if err := c.failed.Load(); err != nil {
		return *err
	}
	return nil
}
