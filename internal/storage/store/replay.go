package store

import (
	"fmt"

	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/vfs"
)

// readLogs returns the content of the catalogue's logs, or of those before an error.
func (c *catalogue) readLogs(dir vfs.FS) (logs [][]byte, err error) {
	for i := range c.logs {
		data, err := c.readLog(dir, i)
		if err != nil {
			return logs, err
		}
		logs = append(logs, data)
	}
	return logs, nil
}

func (c *catalogue) readLog(dir vfs.FS, i int) ([]byte, error) {
	name := fileName(c.logs[i], logSuffix)
	spare := readSpare(dir, name)
	data, err := vfs.ReadFile(dir, name)
	if err != nil {
		return nil, mustExist(err)
	}
	return data, checkAgainstSpare(name, data, spare)
}

// replay yields, in order, every batch after the catalogue's segments, and returns
// how far each log is whole. Gaps and logs that end too soon are damage.
func (c *catalogue) replay(logs [][]byte, yield func(entry) error) ([]commitlog.Extent, error) {
	return c.replayEach(func(i int) ([]byte, error) { return logs[i], nil }, yield)
}

// replayFiles is replay with one log in memory at a time.
func (c *catalogue) replayFiles(dir vfs.FS, yield func(entry) error) ([]commitlog.Extent, error) {
	return c.replayEach(func(i int) ([]byte, error) { return c.readLog(dir, i) }, yield)
}

func (c *catalogue) replayEach(read func(i int) ([]byte, error), yield func(entry) error) ([]commitlog.Extent, error) {
	var extents []commitlog.Extent
	seq := c.flushed
	for i := range c.logs {
		data, err := read(i)
		if err != nil {
			return nil, err
		}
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
