package commitlog

import (
	"bytes"
	"io"
	"slices"

	"tidewater/internal/base/vfs"
)

// A log's spare is a second file with the same frames at the same places, from which Fill mends bad sectors. A frame
// reaches it only once it is durable in the log, so it never has one that failed. It is synced in turn, so a loss
// of power takes only a frame whose Append had not returned.

// KeepSpare copies the log into an empty file, and each later frame too until the file fails to take one. It takes the file over.
func (w *Writer) KeepSpare(file vfs.File) {
	w.spare = file
	_, err := io.Copy(file, io.NewSectionReader(w.file, 0, w.end))
	w.syncSpareAfter(err)
}

// HasSpare reports whether a spare has been given every frame.
func (w *Writer) HasSpare() bool { return w.spare != nil }

func (w *Writer) copyToSpare(frame []byte, at int64) {
	if w.spare != nil {
		_, err := w.spare.WriteAt(frame, at)
		w.syncSpareAfter(err)
	}
}

// syncSpareAfter follows a write. It ends the spare at an error, so that it takes none of the room that a full disk has left.
func (w *Writer) syncSpareAfter(err error) {
	if err != nil || w.spare.Sync() != nil {
		w.closeSpare()
	}
}

func (w *Writer) closeSpare() {
	if w.spare != nil {
		_ = w.spare.Close() // nothing depends on it
		w.spare = nil
	}
}

// Fill returns a log's content with the sectors that only its spare has intact, and whether that has changed it.
// The spare must have been read first. One that contradicts the log is another log's, and changes nothing.
//
// If the spare lags nowhere, bad sectors past its end are taken for the zeroed room that follows the frames.
func Fill(log, spare []byte) (filled []byte, changed bool) {
	var lost, beyond []int
	lags := !sectorAt(spare, 0).intact
	for n := range max(len(log), len(spare)) / sectorSize {
		switch own, other := sectorAt(log, n), sectorAt(spare, n); {
		case own.intact && other.intact && !bytes.Equal(log[n*sectorSize:][:sectorSize], spare[n*sectorSize:][:sectorSize]):
			return log, false
		case own.intact:
			lags = lags || !other.intact
		case other.intact:
			lost = append(lost, n)
		case !own.blank && n >= len(spare)/sectorSize:
			beyond = append(beyond, n)
		}
	}
	if lags {
		beyond = nil
	}
	if len(lost)+len(beyond) == 0 {
		return log, false
	}
	filled = append(slices.Clone(log), make([]byte, max(len(spare)-len(log), 0))...)
	for _, n := range lost {
		copy(filled[n*sectorSize:][:sectorSize], spare[n*sectorSize:])
	}
	for _, n := range beyond {
		clear(filled[n*sectorSize:][:sectorSize])
	}
	return filled, true
}
