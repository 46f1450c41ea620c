package store

import (
	"errors"
	"io"
	"slices"

	"tidewater/internal/commitlog"
	"tidewater/internal/index"
	"tidewater/internal/record"
)

// flush turns the buffer into a segment and lists it, and any bulk batches, in
// the catalogue. Writes go on into a new buffer. The caller holds flushing.
func (s *Store) flush() error {
	if err := s.freeze(); err != nil {
		return err
	}
	if err := s.flushFrozen(); err != nil {
		return err
	}
	return s.save()
}

func (s *Store) flushFrozen() error {
	snap := s.Snapshot()
	defer snap.Release()
	input := snap.parts[snap.partOf(s.frozen)]
	moved := make([]uint32, s.frozen.Len())
	var seg *segment
	if live(input) > 0 {
		var err error
		seg, err = s.writeSegment(snap, func(w io.Writer, like *index.Segment) error {
			return writeBuffer(w, s.frozen, input.Deleted, like, moved)
		})
		if err != nil {
			return err
		}
		defer seg.release()
	}

	s.lock()
	next := s.draft()
	next.flushed = s.frozenAt
	s.swapLocked(next, []index.Part{input}, [][]uint32{moved}, seg)
	for len(s.logs) > 1 { // the last was begun when the buffer froze
		s.retireLocked(fileName(s.logs[0], logSuffix))
		s.logs = s.logs[1:]
	}
	s.unlock()
	s.frozen = nil
	s.counters.flushes.Add(1)
	return nil
}

// freeze closes the buffer to writes, and the log too unless it is still small.
// It does nothing while an earlier buffer is frozen, whose records a second one would
// displace before any segment held them. The caller holds flushing.
func (s *Store) freeze() error {
	if s.frozen != nil {
		return nil
	}
	if s.nextLog != nil || s.logSize.Load() >= int64(s.limits.buffer/logFactor) {
		if err := s.prepareLog(); err != nil {
			return err
		}
	}
	s.lock()
	defer s.unlock()
	if s.nextLog != nil {
		// A refused frame must not outlive the log: the next one has its number, and is empty.
		if err := s.log.Settle(); err != nil {
			return err
		}
		_ = s.log.Close() // all of it is synced
		s.useLog(s.nextLog)
		s.nextLog = nil
	}
	s.freezeBufferLocked()
	return nil
}

func (s *Store) freezeBufferLocked() {
	next := s.draft()
	s.frozenAt, s.frozen = next.seq, next.openBuffer()
	s.buffer = index.NewBuffer()
	next.addBuffer(s.buffer)
	s.publish(next)
}

// prepareLog sets nextLog to an empty log that the catalogue durably lists.
func (s *Store) prepareLog() error {
	if s.nextLog == nil {
		file := s.lastFile.Add(1)
		name := fileName(file, logSuffix)
		log, err := commitlog.Create(s.cfg.FS, name)
		if err == nil {
			if err = s.cfg.FS.SyncDir("."); err != nil {
				err = errors.Join(err, log.Close())
			}
		}
		if err != nil {
			s.discard(name)
			return err
		}
		s.lock()
		s.nextLog, s.logs = log, append(s.logs, file)
		s.unlock()
	}
	return s.save()
}

func (s *Store) useLog(log *commitlog.Writer) {
	s.log = log
	s.logSize.Store(log.Size())
}

// writeBuffer writes the live records of view as a segment, and notes where each doc moved.
func writeBuffer(w io.Writer, view *index.View, deleted index.Bitmap, like *index.Segment, moved []uint32) error {
	var records []*record.Record
	var from []int
	for doc := range moved {
		moved[doc] = index.Dropped
		if !deleted.Has(uint32(doc)) {
			records, from = append(records, view.Record(uint32(doc))), append(from, doc)
		}
	}
	docs, err := index.Write(w, records, like)
	for i, doc := range docs {
		moved[from[i]] = doc
	}
	return err
}

func (snap *Snapshot) partOf(source index.Source) int {
	return slices.IndexFunc(snap.parts, func(p index.Part) bool { return p.Source == source })
}
