package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

// A large write is a segment, and its entry only names that by its digest. Until the entry is shown the segment is
// staged. With two machines, each has it before the entry is made, since the witnesses get only the entry. An empty
// file beside the segment, its tag, then keeps it over a restart:
//
//	NUMBER.EPOCH.SIZE.DIGEST.staged
const tagFormat = "%08d.%d.%d.%x" + stagedSuffix

// ErrNotStaged refuses the entry of a staged write whose file this machine lacks.
var ErrNotStaged = errors.New("the file of a large write has not been staged here")

// stage is the segments that wait for their entries to be shown. Its lock is never held over I/O, or another lock.
type stage struct {
	mu    sync.Mutex
	files []*stagedFile
}

type stagedFile struct {
	Staged
	seg    *segment // retained
	epoch  uint64   // in which it was staged, if it is tagged or free
	tagged bool
	free   bool // no batch or entry has it
}

func (f *stagedFile) tag() string {
	return fmt.Sprintf(tagFormat, f.seg.file, f.epoch, f.Size, f.Digest)
}

func (f *stagedFile) names() []string {
	if f.tagged {
		return []string{f.tag(), fileName(f.seg.file, segmentSuffix)}
	}
	return []string{fileName(f.seg.file, segmentSuffix)}
}

func (st *stage) add(f *stagedFile) *stagedFile {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.files = append(st.files, f)
	return f
}

// each calls do for every file, until it returns true, and reports whether it did.
func (st *stage) each(do func(*stagedFile) bool) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return slices.ContainsFunc(st.files, do)
}

// take removes files from the stage. The caller releases their segments.
func (st *stage) take(wanted func(*stagedFile) bool) (taken []*stagedFile) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.files = slices.DeleteFunc(st.files, func(f *stagedFile) bool {
		if !wanted(f) {
			return false
		}
		taken = append(taken, f)
		return true
	})
	return taken
}

// claim returns the segment of a free file for an entry, or nil.
func (st *stage) claim(want Staged, epoch uint64) (seg *segment) {
	st.each(func(f *stagedFile) bool {
		if f.free && f.Staged == want && f.epoch == epoch {
			f.free, seg = false, f.seg
		}
		return seg != nil
	})
	return seg
}

// giveBack frees the file of an entry that is dropped. A later leader may adopt that entry after all.
func (st *stage) giveBack(e *decoded) {
	st.each(func(f *stagedFile) bool {
		if f.seg == e.seg {
			f.free, f.epoch = true, e.Epoch
		}
		return f.seg == e.seg
	})
}

// unstage removes some staged files from the disk.
func (s *Store) unstage(wanted func(*stagedFile) bool) {
	for _, f := range s.stage.take(wanted) {
		s.folder.discard(f.names()...)
		f.seg.release()
	}
}

// stageRecords writes the records of some upserts with distinct ids as a staged segment.
func (s *Store) stageRecords(ops []Op) (*stagedFile, error) {
	records := make([]*record.Record, len(ops))
	for i, op := range ops {
		records[i] = op.Record
	}
	if s.limits.founding > 0 && jsonBytes(records) >= s.limits.founding && s.founder.batches.Add(1) > 1 {
		return s.stageRun(records)
	}
	return s.stageSegment(func(snap *Snapshot) (*segment, error) { return s.writeRecords(snap.basis(), records) })
}

// stageCopy stages and checks a segment of the other machine's. An urgent one, which deletes wait behind, may draw on the reserve.
func (s *Store) stageCopy(content []byte, urgent bool) (*stagedFile, error) {
	file, err := s.stageSegment(func(snap *Snapshot) (*segment, error) {
		return s.folder.writeSegment(basis{era: snap.era, shipped: urgent}, func(w io.Writer, _ *index.Segment) error {
			_, err := w.Write(content)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return s.unlessFailed(file, file.seg.verify())
}

func (s *Store) stageSegment(write func(*Snapshot) (*segment, error)) (*stagedFile, error) {
	s.bulking.RLock()
	defer s.bulking.RUnlock()
	snap := s.Snapshot()
	defer snap.Release()
	seg, err := write(snap)
	if err != nil {
		return nil, err
	}
	file := &stagedFile{Staged: Staged{Size: seg.Size()}, seg: seg}
	err = seg.read(func(content []byte) { file.Digest = sha256.Sum256(content) })
	return s.unlessFailed(s.stage.add(file), err)
}

// unlessFailed returns a file that has just been staged, or removes it if err is not nil.
func (s *Store) unlessFailed(file *stagedFile, err error) (*stagedFile, error) {
	if err != nil {
		s.unstage(func(f *stagedFile) bool { return f == file })
		return nil, err
	}
	return file, nil
}

// read gives use the whole file, which it must not keep.
func (seg *segment) read(use func(content []byte)) error {
	if vfs.PageIn(seg.mapping.Bytes()); !vfs.Touch(func() { use(seg.mapping.Bytes()) }) {
		return fmt.Errorf("%s cannot be read: %w", fileName(seg.file, segmentSuffix), vfs.ErrCorrupt)
	}
	return nil
}

func (s *Store) tag(file *stagedFile, epoch uint64) error {
	s.stage.mu.Lock()
	file.epoch, file.tagged = epoch, true
	s.stage.mu.Unlock()
	return createMarker(s.cfg.FS, file.tag())
}

// Staged names the batch's segment, if it has one.
func (b *Batch) Staged() (_ Staged, ok bool) {
	if b.file == nil {
		return Staged{}, false
	}
	return b.file.Staged, true
}

// Stage makes the batch's segment outlast a restart, and returns its content for the other machine's TakeStaged.
// It may be called once. The batch may then be proposed only in that epoch.
func (b *Batch) Stage(epoch uint64) (content []byte, err error) {
	s := b.store
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.working.RUnlock()
	err = b.file.seg.read(func(mapped []byte) { content = slices.Clone(mapped) })
	return content, errors.Join(err, s.tag(b.file, epoch))
}

// TakeStaged checks and durably stores a segment that the leader of an epoch has staged. It stays until its entry is
// shown, or one of a later epoch is, or GiveUpStaged removes it.
func (s *Store) TakeStaged(epoch uint64, content []byte) (Staged, error) {
	if err := s.enter(); err != nil {
		return Staged{}, err
	}
	defer s.working.RUnlock()
	if err := s.makeRoomToFollow(); err != nil {
		return Staged{}, err
	}
	file, err := s.stageCopy(content, false)
	if err == nil {
		file, err = s.unlessFailed(file, s.tag(file, epoch))
	}
	if err != nil {
		return Staged{}, err
	}
	s.stage.mu.Lock()
	defer s.stage.mu.Unlock()
	file.free = true
	return file.Staged, nil
}

// GiveUpStaged undoes one call of TakeStaged. Only the leader of that epoch knows that no entry will name the file.
func (s *Store) GiveUpStaged(epoch uint64, file Staged) {
	if seg := s.stage.claim(file, epoch); seg != nil {
		s.unstage(func(f *stagedFile) bool { return f.seg == seg })
	}
}

// restage finds the tags among the files that Open has listed. It comes after the replay.
func (s *Store) restage(names []string) {
	for _, name := range names {
		var number uint64
		var digest []byte
		found := &stagedFile{tagged: true, free: true}
		if _, err := fmt.Sscanf(name, "%d.%d.%d.%x"+stagedSuffix, &number, &found.epoch, &found.Size, &digest); err != nil {
			continue
		}
		copy(found.Digest[:], digest)
		pending := s.stage.each(func(f *stagedFile) bool {
			if f.seg.file == number {
				f.epoch, f.tagged = found.epoch, true
			}
			return f.seg.file == number
		})
		if pending || slices.ContainsFunc(s.current.Load().lineup.segments, func(seg *segment) bool { return seg.file == number }) {
			continue
		}
		var err error
		if found.seg, err = openSegment(s.cfg.FS, number, found.Size); err == nil { // or else its entry calls for a refill
			s.folder.watch(found.seg)
			s.stage.add(found)
		}
	}
}

// attach gives the entry of a staged write its segment, and finds the records that it replaces.
func (s *Store) attach(e *decoded, seg *segment) error {
	e.seg, e.ids = seg, new(sighting)
	var fresh index.Bitmap
	hidden := map[uint32]holder{} // by doc, what it replaces unless that is public
	if !e.unsought {
		if len(e.replacing) == 0 {
			return nil
		}
		masks := slices.Repeat([]uint64{1<<64 - 1}, (seg.Len()+63)/64)
		for _, r := range e.replacing {
			for _, doc := range r.docs {
				if int(doc) >= seg.Len() {
					return fmt.Errorf("entry %d names doc %d of %d: %w", e.Seq, doc, seg.Len(), vfs.ErrCorrupt)
				}
				if masks[doc/64] &^= 1 << (doc % 64); r.had != publicRecord {
					hidden[doc] = r.had
				}
			}
		}
		fresh = index.BitmapOf(masks)
	}
	var doc uint32
	if err := seg.IDs(fresh, func(id []byte) {
		for fresh.Has(doc) {
			doc++
		}
		e.replaced, doc = append(e.replaced, change{id: string(id), had: cmp.Or(hidden[doc], publicRecord)}), doc+1
		e.ids.seek(e.replaced[len(e.replaced)-1].id)
	}); err != nil {
		return err
	}
	return s.current.look(e.ids, nil)
}
