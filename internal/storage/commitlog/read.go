package commitlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"tidewater/internal/base/vfs"
)

// Extent locates the whole frames of a log, in bytes.
type Extent struct {
	Last, End int64 // where the last whole frame starts and ends
	Sealed    bool  // the last thing done to the log was Seal
}

// Read yields the payload of each whole frame in a log's content, and drops a
// torn tail. A payload is valid only during the call. Damage is vfs.ErrCorrupt,
// with the extent of the frames before it.
func Read(data []byte, yield func(payload []byte) error) (Extent, error) {
	var extent Extent
	var payload []byte
	for start := 0; ; {
		var end int
		var err error
		if payload, end, err = readFrame(payload[:0], data, start); err != nil {
			return extent, err
		}
		switch {
		case end == start:
			extent.Sealed = int64(len(data)) == extent.End+sealBytes
			return extent, checkTail(data, start)
		case start > 0:
			err = yield(payload)
		default:
			err = checkHeader(payload)
		}
		if err != nil {
			return extent, err
		}
		extent, start = Extent{Last: int64(start) * sectorSize, End: int64(end) * sectorSize}, end
	}
}

// checkHeader accepts the first frame of a log of this format.
func checkHeader(payload []byte) error {
	rest, ok := bytes.CutPrefix(payload, []byte(magic))
	if !ok || len(rest) < 2 {
		return fmt.Errorf("%q is not the header of a log: %w", payload, vfs.ErrCorrupt)
	}
	if got := int(binary.LittleEndian.Uint16(rest)); got != Format {
		return vfs.FormatError("the log", got, Format)
	}
	return nil
}

// readFrame decodes the frame at sector start. It ends at start if it is absent or torn.
func readFrame(payload, data []byte, start int) (_ []byte, end int, err error) {
	length := sectorAt(data, start).length
	for end = start; end == start || len(payload) < length; end++ {
		s := sectorAt(data, end)
		if s.blank {
			return nil, start, nil
		}
		if !s.intact || s.start != start || s.length != length || length == 0 {
			return nil, start, fmt.Errorf("sector %d fails its checksum: %w", end, vfs.ErrCorrupt)
		}
		if end == start { // in one step, since a frame may be most of the process's memory
			payload = slices.Grow(payload, min(length+sectorPayload, len(data)))
		}
		payload = append(payload, s.payload...)
	}
	return slices.Clip(payload[:length]), end, nil
}

// checkTail makes sure that the unfinished frame at start is the last. A frame is
// begun only once the one before is durable, so a later one proves a loss.
func checkTail(data []byte, start int) error {
	if start == 0 {
		return fmt.Errorf("the header is missing: %w", vfs.ErrCorrupt)
	}
	for n := start; n < len(data)/sectorSize; n++ {
		if s := sectorAt(data, n); s.intact && s.start != start {
			return fmt.Errorf("the frame at sector %d is lost, and sector %d holds a later one: %w", start, n, vfs.ErrCorrupt)
		}
	}
	return nil
}

// Remains yields the payload of each frame that is still whole, passing over any
// damage. It reports whether the last sector in use belongs to such a frame.
func Remains(data []byte, yield func(payload []byte)) (lastIsWhole bool) {
	for start := 0; start < len(data)/sectorSize; {
		payload, end, _ := readFrame(nil, data, start)
		if end == start {
			lastIsWhole = lastIsWhole && sectorAt(data, start).blank
			start++
			continue
		}
		if start > 0 {
			yield(payload)
		}
		lastIsWhole, start = true, end
	}
	return lastIsWhole
}

// ReadLive returns a log that another process may be writing, with every frame that was durable
// before the call. One reading could join sectors from before and after a write, or a refused
// frame to those that followed its removal. So it keeps only what two readings agree on.
func ReadLive(file vfs.File) ([]byte, error) {
	first, err := vfs.ReadAll(file)
	if err != nil {
		return nil, err
	}
	second, err := vfs.ReadAll(file)
	if err != nil || bytes.Equal(first, second) {
		return first, err
	}
	end := 0
	for sector := range slices.Chunk(first, sectorSize) {
		if !bytes.HasPrefix(second[end:], sector) {
			break
		}
		end += len(sector)
	}
	return first[:end], nil
}
