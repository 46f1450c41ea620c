package commitlog

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/base/vfs"
)

// A small frame that overwrites zeros changes no file metadata, so its sync is
// one write to the device and no commit of the filesystem's journal. The zeroed
// room grows with the log, so that a quiet archive wastes little.
const (
	minRoom = 32 << 10
	maxRoom = 256 << 10
	// largeFrame is the size from which writing zeros first costs more than it saves.
	largeFrame = 64 << 10
)

// Writer appends to one log. It is not safe for concurrent use.
type Writer struct {
	file vfs.File
	end  int64 // all before is durable frames
	size int64 // from end to here the file is durably zero, unless doubt
	// doubt is set while part or all of a refused frame may lie after end.
	doubt bool
	data  []byte   // the memory of the last frame, if it was small
	spare vfs.File // nil if there is none; see spare.go
}

// Create makes an empty log. The caller syncs the directory.
func Create(fs vfs.FS, name string) (*Writer, error) {
	file, err := fs.Create(name)
	if err != nil {
		return nil, err
	}
	w := &Writer{file: file}
	if err := w.Append(header()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return w, nil
}

// Resume continues a log after the extent that Read found. It needs no free space.
func Resume(fs vfs.FS, name string, extent Extent) (*Writer, error) {
	file, err := fs.Open(name)
	if err != nil {
		return nil, err
	}
	// The last frame may have been read from the page cache alone. If its sync
	// failed, the kernel counts it as clean, and only writing it again saves it.
	last := make([]byte, extent.End-extent.Last)
	if _, err = file.ReadAt(last, extent.Last); err == nil {
		_, err = file.WriteAt(last, extent.Last)
	}
	w := &Writer{file: file, end: extent.End, doubt: true}
	if err == nil {
		err = w.DiscardFailed()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("resume %s: %w", name, err), file.Close())
	}
	return w, nil
}

// Append makes a non-empty payload durable. After an error the frame may yet be
// read back, until a later Append or DiscardFailed succeeds.
func (w *Writer) Append(payload []byte) error { return w.append(payload, true) }

// AppendIfRoom is Append for a payload that may not draw on the disk's reserve.
func (w *Writer) AppendIfRoom(payload []byte) error { return w.append(payload, false) }

func (w *Writer) append(payload []byte, insists bool) error {
	if err := w.DiscardFailed(); err != nil {
		return err
	}
	data := appendFrame(slices.Grow(w.data[:0], (len(payload)/sectorPayload+1)*sectorSize), uint32(w.end/sectorSize), payload)
	if cap(data) <= 2*largeFrame {
		w.data = data
	}
	end := w.end + int64(len(data))
	if end > w.size && len(data) < largeFrame {
		data = append(data, make([]byte, min(max(4*end, minRoom), maxRoom))...)
	}
	_, err := vfs.Unbacked(w.file).WriteAt(data, w.end)
	// A few zeros keep for the log what the reserve gives up in one step. But no frame fails for want of them.
	for _, most := range [...]int{minRoom, 0} {
		if insists && vfs.NoRoom(err) {
			data = data[:max(min(len(data), most), int(end-w.end))]
			_, err = w.file.WriteAt(data, w.end)
		}
	}
	if err == nil {
		err = w.file.Sync()
	}
	if err != nil {
		w.doubt = true
		_ = w.DiscardFailed() // if this fails too, the next call tries again
		return err
	}
	w.copyToSpare(data[:end-w.end], w.end)
	w.end, w.size = end, max(w.size, w.end+int64(len(data)))
	return nil
}

// DiscardFailed durably discards whatever a failed Append left.
func (w *Writer) DiscardFailed() error {
	if !w.doubt {
		return nil
	}
	err := w.file.Truncate(w.end)
	if err == nil {
		err = w.file.Sync()
	}
	w.size, w.doubt = w.end, err != nil
	return err
}

// sealBytes is how many zeros follow the last frame of a sealed log. They make no whole sector, so they read as its end.
const sealBytes = 1

// Seal leaves a sign for Read, which Resume removes. It may follow a successful DiscardFailed, and only Close may follow it.
func (w *Writer) Seal() error { return w.file.Truncate(w.end + sealBytes) }

// Size returns the bytes that the durable frames take.
func (w *Writer) Size() int64 { return w.end }

// Close releases the file.
func (w *Writer) Close() error {
	w.closeSpare()
	return w.file.Close()
}
