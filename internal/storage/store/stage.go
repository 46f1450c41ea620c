package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"tidewater/internal/base/vfs"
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

// stage writes the segments of large batches, and keeps them until their entries are shown.
type stage struct {
	limits  *limits
	folder  *folder
	current *current
	// readOnly is Config.ShowsPending.
	readOnly bool

	founder founder
	bulking sync.RWMutex // shared by the segments that are being written

	mu    sync.Mutex // never held over I/O, or another lock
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

// setFree lets an entry claim a file.
func (st *stage) setFree(f *stagedFile) {
	st.mu.Lock()
	defer st.mu.Unlock()
	f.free = true
}

// close releases every segment, and leaves its files.
func (st *stage) close() {
	for _, f := range st.take(func(*stagedFile) bool { return true }) {
		f.seg.release()
	}
}

// remove removes some staged files from the disk.
func (st *stage) remove(wanted func(*stagedFile) bool) {
	for _, f := range st.take(wanted) {
		st.folder.discard(f.names()...)
		f.seg.release()
	}
}

// read gives use the whole file, which it must not keep.
func (seg *segment) read(use func(content []byte)) error {
	if vfs.PageIn(seg.mapping.Bytes()); !vfs.Touch(func() { use(seg.mapping.Bytes()) }) {
		return fmt.Errorf("%s cannot be read: %w", fileName(seg.file, segmentSuffix), vfs.ErrCorrupt)
	}
	return nil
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
	return content, errors.Join(err, s.stage.tag(b.file, epoch))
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
	file, err := s.stage.addCopy(content, false)
	if err == nil {
		file, err = s.stage.unlessFailed(file, s.stage.tag(file, epoch))
	}
	if err != nil {
		return Staged{}, err
	}
	s.stage.setFree(file)
	return file.Staged, nil
}

// GiveUpStaged undoes one call of TakeStaged. Only the leader of that epoch knows that no entry will name the file.
func (s *Store) GiveUpStaged(epoch uint64, file Staged) {
	if seg := s.stage.claim(file, epoch); seg != nil {
		s.stage.remove(func(f *stagedFile) bool { return f.seg == seg })
	}
}

// attach gives the entry of a staged write its segment, and finds the records that it replaces.
func (st *stage) attach(e *decoded, seg *segment) error {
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
	return st.current.look(e.ids, nil)
}

// claimFiles gives each staged write its segment, which may be that of an entry that it replaces.
func (st *stage) claimFiles(entries, dropped []*decoded) (err error) {
	var claimed []*decoded
	for _, e := range entries {
		if e.Kind != kindStaged || err != nil {
			continue
		}
		same := func(d *decoded) bool { return d.Epoch == e.Epoch && d.Seq == e.Seq && d.staged == e.staged }
		if at := slices.IndexFunc(dropped, same); at >= 0 {
			e.seg = dropped[at].seg
		} else if e.seg = st.claim(e.staged, e.Epoch); e.seg != nil {
			claimed = append(claimed, e)
		}
		if err = ErrNotStaged; e.seg != nil {
			e.file, err = e.seg.file, st.attach(e, e.seg)
		}
	}
	for i := 0; err != nil && i < len(claimed); i++ {
		st.giveBack(claimed[i])
	}
	return err
}

// leave follows the showing of an entry. Its segment is now a snapshot's, and no entry of an earlier epoch can come.
func (st *stage) leave(e *decoded) {
	for _, f := range st.take(func(f *stagedFile) bool { return f.seg == e.seg }) {
		if f.seg.release(); f.tagged {
			st.folder.discard(f.tag())
		}
	}
	st.remove(func(f *stagedFile) bool { return f.free && f.epoch < e.Epoch && !st.readOnly })
}
