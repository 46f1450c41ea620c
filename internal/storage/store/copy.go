package store

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/commitlog"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/index"
	"tidewater/internal/storage/shelf/layout"
)

// Verify checks every byte of a store that nobody is writing, and changes nothing.
// It returns the sequence of the last entry, shown or pending, which is zero for an empty directory.
func Verify(dir vfs.FS) (seq uint64, err error) { return VerifyUpTo(dir, math.MaxInt64) }

// VerifyUpTo is Verify, except that it only opens the segments if they come to more than limit bytes.
func VerifyUpTo(dir vfs.FS, limit int64) (seq uint64, err error) {
	p, err := pin(dir)
	defer p.release()
	if err != nil {
		return 0, err
	}
	for _, seg := range p.segments {
		if limit -= seg.Size(); limit < 0 {
			return p.seq, nil
		}
	}
	return p.seq, p.verify()
}

// Copy writes into the empty directory dst a verified copy of the store in src,
// which another process may be writing. The copy has every batch that was
// acknowledged before the call, and ends at the returned one. Once it is settled what
// the copy will hold, and before the long work of writing it, Copy calls settled unless that is nil.
func Copy(dst, src vfs.FS, settled func() error) (seq uint64, err error) {
	if settled == nil {
		return CopyBy(Copier{}, dst, src)
	}
	return CopyBy(Copier{Settled: func([]*layout.Placement) error { return settled() }}, dst, src)
}

// Copier says what else a copy does. Either field may be nil.
type Copier struct {
	// Settled is as for Copy, and is given the copy's Placements.
	Settled func([]*layout.Placement) error
	// Segment stores a segment elsewhere than with the other files. Fill writes its bytes, and checks them.
	Segment func(name string, digest Digest, fill func(io.Writer) error) error
}

// CopyBy is Copy with a Copier.
func CopyBy(by Copier, dst, src vfs.FS) (seq uint64, err error) {
	p, err := pinLive(src)
	defer p.release()
	if err == nil && by.Settled != nil {
		var placements []*layout.Placement
		if placements, err = p.placements(); err == nil {
			err = by.Settled(placements)
		}
	}
	if by.Segment == nil {
		by.Segment = func(name string, _ Digest, fill func(io.Writer) error) error {
			return vfs.Publish(dst, name, func(f vfs.File) error { return fill(vfs.Uncached(f)) })
		}
	}
	if err == nil && p.c != nil {
		p.gone = p.c.readGoneFiles(src)
	}
	if err == nil && p.c != nil {
		err = p.writeTo(dst, by)
	}
	return p.seq, err
}

// LastWrite returns the last sequence number of a store that another process may be writing. It changes nothing.
func LastWrite(dir vfs.FS) (seq uint64, err error) {
	p, err := pinLive(dir)
	defer p.release()
	return p.seq, err
}

// LastMark is LastWrite for the store's mark.
func LastMark(dir vfs.FS) (entry.Mark, error) {
	p, err := pinLive(dir)
	defer p.release()
	return p.mark, err
}

// pinLive is pin for a store that is being written. A writer may remove a file before it is
// opened, which looks like damage. But it never brings one back, so only real damage repeats.
func pinLive(dir vfs.FS) (*pinned, error) {
	const attempts, repeats = 1000, 3
	failures := map[string]int{}
	for range attempts {
		p, err := pin(dir)
		if !errors.Is(err, vfs.ErrCorrupt) {
			return p, err
		}
		if failures[err.Error()]++; failures[err.Error()] == repeats {
			return p, err
		}
		p.release()
	}
	return &pinned{}, errors.New("the store's files are replaced faster than they can be opened: try again")
}

// pinned is one consistent state of a store's files, which outlives their removal.
type pinned struct {
	seq      uint64
	mark     entry.Mark
	gone     map[string][]byte
	c        *catalogue // nil for an empty directory
	logs     [][]byte
	spilled  map[uint64]index.Bitmap
	segments []*segment
}

// pin takes hold of the files that the catalogue and the logs name. The caller
// releases the result even after an error.
func pin(dir vfs.FS) (p *pinned, err error) {
	p = &pinned{spilled: map[uint64]index.Bitmap{}}
	if p.c, _, err = findCatalogue(dir); p.c == nil {
		return p, err
	}
	// Files are opened before any is read, which leaves a writer little time to remove them.
	var logs []vfs.File
	for _, number := range p.c.logs {
		log, err := dir.OpenRead(fileName(number, logSuffix))
		if err != nil {
			return p, mustExist(err)
		}
		defer log.Close()
		logs = append(logs, log)
	}
	for _, listed := range p.c.segments {
		seg, spilled, err := listed.open(dir)
		if err != nil {
			return p, err
		}
		p.segments, p.spilled[listed.spilled] = append(p.segments, seg), spilled
	}
	if _, err := p.c.loadShelved(dir); err != nil {
		return p, err
	}
	// The newest log is read first: if it has a batch, those before it no longer change.
	p.logs = make([][]byte, len(logs))
	for i, log := range slices.Backward(logs) {
		name := fileName(p.c.logs[i], logSuffix)
		spare := readSpare(dir, name)
		if p.logs[i], err = commitlog.ReadLive(log); err == nil {
			err = checkAgainstSpare(name, p.logs[i], spare)
		}
		if err != nil {
			return p, err
		}
	}
	r, err := p.c.stagedFiles(p.logs, func(file uint64, size int64) error {
		seg, err := openSegment(dir, file, size)
		if err == nil {
			p.segments = append(p.segments, seg)
		}
		return err
	})
	p.seq, p.mark = max(r.last(), p.c.flushed), r.mark
	return p, err
}

func (p *pinned) release() {
	for _, seg := range p.segments {
		seg.release()
	}
}

func (p *pinned) verify() error {
	for _, seg := range p.segments {
		if err := seg.verify(); err != nil {
			return err
		}
	}
	return nil
}

// copyTo writes the very bytes that it has checked. It reads each once. The node needs the page cache and the disk, so
// it reads past the cache.
func (seg *segment) copyTo(dst io.Writer) error {
	for piece := range seg.Pieces() {
		sound, err := seg.Scrub(piece)
		if err != nil {
			return fmt.Errorf("segment %s: %w", fileName(seg.file, segmentSuffix), err)
		}
		if _, err = dst.Write(sound); err != nil {
			return err
		}
	}
	return nil
}

func (p *pinned) writeTo(dst vfs.FS, by Copier) error {
	for _, seg := range p.segments {
		name := fileName(seg.file, segmentSuffix)
		err := by.Segment(name, DigestOf(name, seg.mapping.Bytes()), seg.copyTo)
		if err == nil && seg.spilled != 0 {
			err = saveDeleted(dst, seg.spilled, p.spilled[seg.spilled])
		}
		if err != nil {
			return err
		}
	}
	for i, log := range p.logs {
		if err := vfs.WriteFile(dst, fileName(p.c.logs[i], logSuffix), log); err != nil {
			return err
		}
	}
	if err := p.c.shelved.save(dst, p.c.shelved.names()...); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(p.gone)) {
		if err := vfs.WriteFile(dst, name, p.gone[name]); err != nil {
			return err
		}
	}
	return p.c.save(dst)
}
