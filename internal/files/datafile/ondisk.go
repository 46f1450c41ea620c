package datafile

import (
	"context"
	"errors"
	"io"
	"os"
	"time"

	"tidewater/internal/base/clock"
)

// A sync deletes only once its file has been unchanged for restClosed, or for restOpen while a program has it open for writing.
const (
	restClosed, restOpen = time.Second, 10 * time.Second
	restPoll             = 50 * time.Millisecond
)

// ErrReplaced says that the path no longer names the file that was opened.
var ErrReplaced = errors.New("the file was replaced or removed after it was opened; sync it again")

// IsPipe holds for a copy of something that cannot be read twice.
func (im *File) IsPipe() bool { return im.original == nil }

// IsBeingWritten holds while a program is known to have the file open for writing.
func (im *File) IsBeingWritten() bool { return im.original != nil && openForWriting(im.original) }

// IsUncutSheet holds for a sheet that does not end where spreadsheets cut a longer table.
func (im *File) IsUncutSheet() bool { return im.worksheet != nil && !im.worksheet.Full() }

// IsFolder holds for photographs, whose list cannot have been cut short.
func (im *File) IsFolder() bool { return im.faults != nil }

// Content returns the file's bytes, once unpacked.
func (im *File) Content() io.Reader { return io.NewSectionReader(im.file, 0, im.size) }

// Changed returns an error if the file at the path is no longer what was opened. A pipe cannot change.
func (im *File) Changed() error {
	if im.original == nil {
		return nil
	}
	switch info, err := im.original.Stat(); {
	case err != nil:
		return err
	case !IsAt(im.original, im.original.Name()):
		return ErrReplaced
	case info.Size() != im.opened.Size() || !info.ModTime().Equal(im.opened.ModTime()):
		return errors.New("the file is still being written; sync it again when it is whole")
	}
	return nil
}

// AwaitRest returns once the file's writer seems to have finished, or an error if the file has changed.
func (im *File) AwaitRest(ctx context.Context) error {
	if im.original == nil {
		return nil
	}
	written := im.opened.ModTime()
	if now := time.Now(); written.After(now) { // by the clock of a file server
		written = now
	}
	for {
		rested := time.Since(written)
		done := rested >= restOpen || rested >= restClosed && !openForWriting(im.original)
		if err := im.Changed(); err != nil || done {
			return err
		}
		if !clock.Sleep(ctx, restPoll) {
			return ctx.Err()
		}
	}
}

// EndsInLineBreak holds unless the last line may be cut.
func (im *File) EndsInLineBreak() bool {
	var tail [2]byte // a line break of UTF-16LE ends in a zero
	_, err := im.file.ReadAt(tail[:], im.size-int64(len(tail)))
	if tail[1] == 0 {
		tail[1] = tail[0]
	}
	return err == nil && (tail[1] == '\n' || tail[1] == '\r')
}

// IsAt reports whether a path still names an open file.
func IsAt(file *os.File, path string) bool {
	open, errOpen := file.Stat()
	named, errNamed := os.Stat(path)
	return errOpen == nil && errNamed == nil && os.SameFile(open, named)
}
