package datafile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"tidewater/internal/base/clock"
)

// A sync deletes only once its file or folder has been unchanged for restClosed, or for restOpen while a program has it open for writing.
const (
	restClosed, restOpen = time.Second, 10 * time.Second
	restPoll             = 50 * time.Millisecond
)

// ErrReplaced says that the path no longer names the file that was opened.
var ErrReplaced = errors.New("the file was replaced or removed after it was opened; import it again")

var errWritten = errors.New("it is still being written; import it again when it is whole")

// state is what a look at a file or a folder shows.
type state struct {
	// version differs once it has other rows, and written is when anything was last written to it.
	version string
	written time.Time
}

func stateOf(file fs.FileInfo) state {
	return state{fmt.Sprint(file.Size(), file.ModTime().UnixNano()), file.ModTime()}
}

func (im *File) lookAtFile() (state, error) {
	info, err := im.original.Stat()
	if err != nil || !IsAt(im.original, im.original.Name()) {
		return state{}, cmp.Or(err, ErrReplaced)
	}
	return stateOf(info), nil
}

// IsBeingWritten holds for a file that has grown, or that a program is known to have open for writing.
func (im *File) IsBeingWritten() bool {
	return im.original != nil && (openForWriting(im.original) || errors.Is(im.Changed(), errWritten))
}

// IsUncutSheet holds for a sheet that does not end where spreadsheets cut a longer table.
func (im *File) IsUncutSheet() bool { return im.worksheet != nil && !im.worksheet.Full() }

// IsFolder holds for photographs, whose list cannot have been cut short.
func (im *File) IsFolder() bool { return im.faults != nil }

// Content returns the file's bytes, once unpacked.
func (im *File) Content() io.Reader { return im.text.reader() }

// Changed returns an error if the file or folder at the path is no longer what was opened.
func (im *File) Changed() error {
	_, err := im.lookAgain()
	return err
}

func (im *File) lookAgain() (now state, err error) {
	if im.look == nil {
		return now, nil
	}
	if now, err = im.look(); err == nil && now.version != im.opened.version {
		err = errWritten
	}
	return now, err
}

// AwaitRest returns once the writer of a file or folder seems to have finished, or an error if that has changed.
func (im *File) AwaitRest(ctx context.Context) error {
	seen, first := im.opened, im.opened.written
	if now := time.Now(); first.After(now) { // by the clock of a file server
		first = now
	}
	for last := first; ; {
		done := time.Since(first) >= restOpen || time.Since(last) >= restClosed && !im.IsBeingWritten()
		now, err := im.lookAgain()
		if err != nil {
			return err
		} else if !now.written.Equal(seen.written) && time.Since(first) < restOpen { // as by a copy that has yet to get its name
			seen, last = now, time.Now()
		} else if done {
			return nil
		}
		if !clock.Sleep(ctx, restPoll) {
			return ctx.Err()
		}
	}
}

// EndsInLineBreak holds unless the last line may be cut.
func (im *File) EndsInLineBreak() bool {
	var tail [2]byte // a line break of UTF-16LE ends in a zero
	_, err := im.text.ReadAt(tail[:], im.text.size-int64(len(tail)))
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
