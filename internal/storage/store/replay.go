package store

import (
	"fmt"

	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/vfs"
)

// readLogs returns the content of the catalogue's logs, or of those before an error.
func (c *catalogue) readLogs(dir vfs.FS) (logs [][]byte, err error) {
	for _, file := range c.logs {
		name := fileName(file, logSuffix)
		spare := readSpare(dir, name)
		data, err := vfs.ReadFile(dir, name)
		if err == nil {
			err = checkAgainstSpare(name, data, spare)
		}
		if err != nil {
			return logs, mustExist(err)
		}
		logs = append(logs, data)
	}
	return logs, nil
}

// replay yields, in order, every batch after the catalogue's segments, and returns
// how far each log is whole. Gaps and logs that end too soon are damage.
func (c *catalogue) replay(logs [][]byte, yield func(entry) error) ([]commitlog.Extent, error) {
	var extents []commitlog.Extent
	seq := c.flushed
	for i, data := range logs {
		extent, err := replayFrom(data, &seq, yield)
		if err != nil {
			return nil, fmt.Errorf("log %s: %w", fileName(c.logs[i], logSuffix), err)
		}
		extents = append(extents, extent)
	}
	if seq < c.seq {
		return nil, fmt.Errorf("the log ends at batch %d of at least %d: %w", seq, c.seq, vfs.ErrCorrupt)
	}
	return extents, nil
}

// replayFrom yields the batches in one log that follow *seq, and advances it.
func replayFrom(log []byte, seq *uint64, yield func(entry) error) (commitlog.Extent, error) {
	return commitlog.Read(log, func(frame []byte) error {
		return readEntries(frame, func(e entry) error {
			if e.seq <= *seq {
				return nil
			}
			if e.seq != *seq+1 {
				return fmt.Errorf("batch %d follows batch %d: %w", e.seq, *seq, vfs.ErrCorrupt)
			}
			*seq = e.seq
			return yield(e)
		})
	})
}
