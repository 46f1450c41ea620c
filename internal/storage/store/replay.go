package store

import (
	"fmt"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/entry"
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

// replayed is a log as far as it has been read.
type replayed struct {
	mark    entry.Mark // its Shown is the last entry that has been yielded, or that needs no replay
	pending []logged
	extents []commitlog.Extent // how far each file is whole
	yield   func(logged) error
	gaps    bool // entries may be missing
}

func (r *replayed) last() uint64 { return r.mark.Shown + uint64(len(r.pending)) }

// beginReplay returns a reader of the logs that yields, in order, each shown entry that is above the floor or not flushed.
func (c *catalogue) beginReplay(yield func(logged) error) *replayed {
	r := &replayed{mark: c.mark, yield: yield}
	r.mark.Shown = min(c.flushed, c.mark.Floor)
	return r
}

// replay reads the content of the logs. Gaps, and logs that end too soon, are damage.
func (c *catalogue) replay(logs [][]byte, yield func(logged) error) (*replayed, error) {
	return c.replayEach(func(i int) ([]byte, error) { return logs[i], nil }, yield)
}

// replayFiles is replay with one log in memory at a time.
func (c *catalogue) replayFiles(dir vfs.FS, yield func(logged) error) (*replayed, error) {
	return c.replayEach(func(i int) ([]byte, error) { return c.readLog(dir, i) }, yield)
}

func (c *catalogue) replayEach(read func(i int) ([]byte, error), yield func(logged) error) (*replayed, error) {
	r := c.beginReplay(yield)
	for i := range c.logs {
		data, err := read(i)
		if err != nil {
			return r, err
		}
		extent, err := commitlog.Read(data, r.frame)
		if err != nil {
			return r, fmt.Errorf("log %s: %w", fileName(c.logs[i], logSuffix), err)
		}
		r.extents = append(r.extents, extent)
	}
	// What the catalogue shows counts only now, since the logs may have had other entries with those sequences.
	if err := r.show(c.seq); err != nil {
		return r, err
	}
	if r.mark.Shown < c.seq {
		return r, fmt.Errorf("the log ends at entry %d of at least %d: %w", r.mark.Shown, c.seq, vfs.ErrCorrupt)
	}
	if n := len(r.pending); n > 0 && r.pending[n-1].Seq != r.last() {
		return r, fmt.Errorf("the log lacks some entry before %d: %w", r.pending[n-1].Seq, vfs.ErrCorrupt)
	}
	return r, nil
}

// stagedFiles replays the logs, and yields the segment of each staged write that is not flushed, shown or pending.
func (c *catalogue) stagedFiles(logs [][]byte, yield func(file uint64, size int64) error) (*replayed, error) {
	each := func(e logged) error {
		if e.Seq <= c.flushed {
			return nil
		}
		return e.stagedFile(yield)
	}
	r, err := c.replay(logs, each)
	for i := 0; i < len(r.pending) && err == nil; i++ {
		err = each(r.pending[i])
	}
	return r, err
}

func (r *replayed) frame(frame []byte) error {
	return readFrame(frame, r.takeEntry, r.takeMark, r.drop)
}

// takeEntry allows a gap until the entry is shown. A log that is gone may have held entries that were later dropped, like this one.
func (r *replayed) takeEntry(e logged) error {
	if e.Seq <= r.mark.Shown {
		return nil
	}
	r.drop(e.Seq)
	if r.pending = append(r.pending, e); e.Epoch == 0 {
		return r.show(e.Seq)
	}
	return nil
}

func (r *replayed) takeMark(m entry.Mark) error {
	shown := m.Shown
	m.Shown = 0
	r.mark = overlay(r.mark, m)
	return r.show(shown)
}

func (r *replayed) drop(from uint64) {
	for n := len(r.pending); n > 0 && r.pending[n-1].Seq >= from; n-- {
		r.pending = slices.Delete(r.pending, n-1, n)
	}
}

func (r *replayed) show(seq uint64) error {
	for len(r.pending) > 0 && r.pending[0].Seq <= seq {
		e := r.pending[0]
		if e.Seq != r.mark.Shown+1 && !r.gaps {
			return fmt.Errorf("entry %d follows entry %d: %w", e.Seq, r.mark.Shown, vfs.ErrCorrupt)
		}
		r.pending[0] = logged{}
		r.pending, r.mark.Shown = r.pending[1:], e.Seq
		if err := r.yield(e); err != nil {
			return err
		}
	}
	return nil
}
