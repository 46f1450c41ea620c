package importer

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"tidewater/internal/base/clock"
)

const (
	// A sync deletes only once its file has been unchanged for restClosed, or for restOpen while a program has it open for writing.
	restClosed, restOpen = time.Second, 10 * time.Second
	restPoll             = 50 * time.Millisecond
	// blockSize divides the size of a file that a full disk, or the death of a program that buffers its writes, has cut.
	blockSize = 4096
)

// doubt says why a file that has been read to its end may have rows that were not seen.
// Before is the file's state from before that reading.
func (im *Import) doubt(ctx context.Context, c *collector, before fs.FileInfo) error {
	switch {
	case c.roll.doubt != nil:
		return c.roll.doubt
	case c.summary.Records+c.summary.Bad == 0:
		return errors.New("the file has no rows; 'tidewater delete' empties a source")
	case c.roll.lastInDoubt && !im.endsInLineBreak():
		return errors.New("the file seems cut short, since its last row is incomplete and has no line break")
	case im.size%blockSize == 0 && !im.endsInLineBreak():
		return errors.New("the file seems cut short, since it ends without a line break at a whole number of disk blocks; add a line break if it is whole")
	}
	return im.awaitRest(ctx, before)
}

// awaitRest returns once the file's writer seems to have finished, or an error if the file has changed since before.
func (im *Import) awaitRest(ctx context.Context, before fs.FileInfo) error {
	if im.copied {
		return nil
	}
	written := before.ModTime()
	if now := time.Now(); written.After(now) { // by the clock of a file server
		written = now
	}
	for {
		rested := time.Since(written)
		done := rested >= restOpen || rested >= restClosed && !openForWriting(im.file)
		switch info, err := im.file.Stat(); {
		case err != nil:
			return err
		case info.Size() != im.size || !info.ModTime().Equal(before.ModTime()):
			return errors.New("the file is still being written; sync it again when it is whole")
		case done:
			return nil
		case !clock.Sleep(ctx, restPoll):
			return ctx.Err()
		}
	}
}

func (im *Import) endsInLineBreak() bool {
	var tail [2]byte // a line break of UTF-16LE ends in a zero
	_, err := im.file.ReadAt(tail[:], im.size-int64(len(tail)))
	if tail[1] == 0 {
		tail[1] = tail[0]
	}
	return err == nil && (tail[1] == '\n' || tail[1] == '\r')
}
