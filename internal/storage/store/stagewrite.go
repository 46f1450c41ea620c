package store

import (
	"crypto/sha256"
	"fmt"
	"io"
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/index"
)

// How a segment comes onto the stage.

// addRecords writes the records of some upserts with distinct ids as a staged segment.
func (st *stage) addRecords(ops []Op) (*stagedFile, error) {
	records := make([]*record.Record, len(ops))
	for i, op := range ops {
		records[i] = op.Record
	}
	if st.limits.founding > 0 && jsonBytes(records) >= st.limits.founding && st.founder.batches.Add(1) > 1 {
		return st.addRun(records)
	}
	return st.addSegment(func(snap *Snapshot) (*segment, error) { return st.writeRecords(snap.basis(), records) })
}

// addCopy stages and checks a segment of the other machine's. An urgent one, which deletes wait behind, may draw on the reserve.
func (st *stage) addCopy(content []byte, urgent bool) (*stagedFile, error) {
	file, err := st.addSegment(func(snap *Snapshot) (*segment, error) {
		return st.folder.writeSegment(basis{era: snap.era, shipped: urgent}, func(w io.Writer, _ *index.Segment) error {
			_, err := w.Write(content)
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	return st.unlessFailed(file, file.seg.verify())
}

func (st *stage) addSegment(write func(*Snapshot) (*segment, error)) (*stagedFile, error) {
	st.bulking.RLock()
	defer st.bulking.RUnlock()
	snap := st.current.hold()
	defer snap.Release()
	seg, err := write(snap)
	if err != nil {
		return nil, err
	}
	file := &stagedFile{Staged: Staged{Size: seg.Size()}, seg: seg}
	err = seg.read(func(content []byte) { file.Digest = sha256.Sum256(content) })
	return st.unlessFailed(st.add(file), err)
}

// unlessFailed returns a file that has just been staged, or removes it if err is not nil.
func (st *stage) unlessFailed(file *stagedFile, err error) (*stagedFile, error) {
	if err != nil {
		st.remove(func(f *stagedFile) bool { return f == file })
		return nil, err
	}
	return file, nil
}

// pause waits for the segments that are being written, and begins no other until resume is called.
func (st *stage) pause() (resume func()) {
	st.bulking.Lock()
	return st.bulking.Unlock
}

func (st *stage) tag(file *stagedFile, epoch uint64) error {
	st.mu.Lock()
	file.epoch, file.tagged = epoch, true
	st.mu.Unlock()
	return createMarker(st.folder.fs, file.tag())
}

// findTagged finds the tags among the files that Open has listed. It comes after the replay.
func (st *stage) findTagged(names []string) {
	for _, name := range names {
		var number uint64
		var digest []byte
		found := &stagedFile{tagged: true, free: true}
		if _, err := fmt.Sscanf(name, "%d.%d.%d.%x"+stagedSuffix, &number, &found.epoch, &found.Size, &digest); err != nil {
			continue
		}
		copy(found.Digest[:], digest)
		pending := st.each(func(f *stagedFile) bool {
			if f.seg.file == number {
				f.epoch, f.tagged = found.epoch, true
			}
			return f.seg.file == number
		})
		if pending || slices.ContainsFunc(st.current.Load().lineup.segments, func(seg *segment) bool { return seg.file == number }) {
			continue
		}
		var err error
		if found.seg, err = openSegment(st.folder.fs, number, found.Size); err == nil { // or else its entry calls for a refill
			st.folder.watch(found.seg)
			st.add(found)
		}
	}
}
