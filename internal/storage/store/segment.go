package store

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
	"tidewater/internal/summary"
	terms "tidewater/internal/summary/entry"
)

// segment is a mapped segment file. It is unmapped with the last snapshot that shows it.
type segment struct {
	*index.Segment
	file    uint64
	era     int // of the snapshot that it was made from
	mapping vfs.Mapping
	refs    atomic.Int32
	suspect atomic.Bool // a page has failed its checksum or could not be read
	ruined  atomic.Bool // so has a page that holds records
	hollow  atomic.Bool // its deleted records take too many of its bytes
	isRun   atomic.Bool // a large batch of this process made it
	weighed int         // how many they were when the patrol last looked
	// These are as in the Offer that it was, if any.
	divided bool
	entries func(summary.Stage) (terms.Run, error)

	// These two are guarded by the saver's saving, which is also held whenever spilled changes.
	hasSpare   bool
	spillSpare uint64 // the last list of deletions that was given a spare

	// The rest is guarded by the turn.
	merging bool
	// The deleted docs are those in the file numbered spilled, if not zero, and recent.
	spilled uint64
	recent  []uint32
	respill bool // that file is damaged
}

func (seg *segment) retain() { seg.refs.Add(1) }

func (seg *segment) release() {
	if seg.refs.Add(-1) == 0 {
		_ = seg.mapping.Close() // unmapping fails only for a range that was never mapped
	}
}

func (seg *segment) verify() error {
	if err := seg.Verify(); err != nil {
		return fmt.Errorf("segment %s: %w", fileName(seg.file, segmentSuffix), err)
	}
	return nil
}

// openSegment maps a segment that must have the given size. The caller releases it.
func openSegment(fs vfs.FS, file uint64, size int64) (*segment, error) {
	name := fileName(file, segmentSuffix)
	mapping, err := fs.Map(name)
	if err != nil {
		return nil, mustExist(err)
	}
	seg := &segment{file: file, mapping: mapping}
	seg.retain()
	if got := int64(len(mapping.Bytes())); got != size {
		err = fmt.Errorf("it has %d bytes of %d: %w", got, size, vfs.ErrCorrupt)
	} else {
		seg.Segment, err = index.Open(mapping)
	}
	if err != nil {
		seg.release()
		return nil, fmt.Errorf("segment %s: %w", name, err)
	}
	return seg, nil
}

// basis is what a new segment takes from the snapshot that it is made from.
type basis struct {
	era     int
	horizon uint64
	clock   record.Time
	like    *segment // the best lender of that era, whose compression it shares, or nil
	isRun   bool     // as in index.Output
	shipped bool     // it is a copy of another store's, and may draw on the disk's reserve
}

// basis is valid while the snapshot is.
func (snap *Snapshot) basis() basis {
	b := basis{era: snap.era, horizon: snap.past.horizon, clock: snap.clock}
	snap.eachSegment(func(seg *segment) {
		if seg.era == b.era && seg.lendsBetterThan(b.like) {
			b.like = seg
		}
	})
	return b
}

// writeSegment makes a durable segment that nothing names yet. The caller releases it.
func (d *folder) writeSegment(b basis, fill func(w io.Writer, like *index.Segment) error) (*segment, error) {
	var like *index.Segment
	if b.like != nil {
		like = b.like.Segment
	}
	file := d.nextNumber()
	name := fileName(file, segmentSuffix)
	draft := name
	if b.shipped {
		draft = fileName(file, shippedSuffix)
	}
	size, err := writeSynced(d.fs, draft, name, func(w io.Writer) error {
		scratch := spiller{folder: d}
		defer scratch.close()
		return fill(&index.Output{Writer: w, Horizon: b.horizon, Clock: b.clock, IsRun: b.isRun, Spill: scratch.Spill}, like)
	})
	d.full.Store(vfs.NoRoom(err))
	var seg *segment
	if err == nil {
		seg, err = openSegment(d.fs, file, size)
	}
	if err != nil {
		d.discard(slices.Compact([]string{draft, name})...)
		return nil, fmt.Errorf("write segment %s: %w", name, err)
	}
	seg.era = b.era
	d.watch(seg)
	return seg, nil
}

// writeSegments is writeSegment for as many as into has room for, which are filled together. The caller releases those
// that are not nil, and after an error removes them too.
func (d *folder) writeSegments(b basis, into []*segment, fill func(outputs []io.Writer, like *index.Segment) error) error {
	var next func(outputs []io.Writer, like *index.Segment) error
	next = func(outputs []io.Writer, like *index.Segment) (err error) {
		if len(outputs) == len(into) {
			return fill(outputs, like)
		}
		into[len(outputs)], err = d.writeSegment(b, func(w io.Writer, like *index.Segment) error { return next(append(outputs, w), like) })
		return err
	}
	return next(nil, nil)
}

// writeSynced makes a durable file, which has the name draft until it is whole.
func writeSynced(fs vfs.FS, draft, name string, fill func(io.Writer) error) (size int64, err error) {
	f, err := fs.Create(draft)
	if err != nil {
		return 0, err
	}
	if err = fill(f); err == nil {
		err = f.Sync()
	}
	if err == nil {
		size, err = f.Size()
	}
	if err = errors.Join(err, f.Close()); err == nil && draft != name {
		err = fs.Rename(draft, name)
	}
	if err != nil {
		return 0, err
	}
	return size, fs.SyncDir(".")
}

// spiller has the index.Output.Spill of a new segment. Its scratch files lose their names as soon as
// they are mapped. They are numbered, so the next Open removes any that a crash leaves.
type spiller struct {
	folder *folder
	mapped []vfs.Mapping
}

func (s *spiller) Spill(data []byte) ([]byte, error) {
	dir, name := s.folder.fs, fileName(s.folder.nextNumber(), ".scratch")
	f, err := dir.Create(name)
	if err != nil {
		return nil, err
	}
	defer s.folder.discard(name)
	_, err = f.Write(data)
	if err = errors.Join(err, f.Close()); err != nil {
		return nil, err
	}
	mapping, err := dir.Map(name)
	if err != nil {
		return nil, err
	}
	s.mapped = append(s.mapped, mapping)
	return mapping.Bytes(), nil
}

func (s *spiller) close() {
	for _, mapping := range s.mapped {
		_ = mapping.Close() // unmapping fails only for a range that was never mapped
	}
}
