package remote

import (
	"fmt"
	"io"

	"tidewater/internal/base/vfs"
)

// roomStep is how many bytes are written between two looks at the disk.
const roomStep = 1 << 20

// bounded fails a write once a copy has taken half of the disk's room, so that a source with no end cannot fill it.
type bounded struct {
	to   io.Writer
	size int64
	room func() int64
}

// Bounded returns a writer to the end of a file.
func Bounded(file *vfs.Scratch) io.Writer { return &bounded{file, file.Size(), file.Room} }

type tooLarge int64

func (e tooLarge) Error() string {
	return fmt.Sprintf("it has not ended after %d MiB, which is more than the disk has left", e>>20)
}

func (b *bounded) Write(p []byte) (int, error) {
	before := b.size
	if b.size += int64(len(p)); b.size/roomStep > before/roomStep && b.size > b.room() {
		return 0, tooLarge(b.size)
	}
	return b.to.Write(p)
}
