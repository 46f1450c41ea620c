package store

import (
	"errors"
	"fmt"
	"slices"

	"tidewater/internal/model/record"
	"tidewater/internal/storage/vfs"
)

// OpKind says what an Op does, and what it needs to find.
type OpKind uint8

// The kinds of Op.
const (
	Upsert  OpKind = iota // writes the record, in place of any with its id
	Insert                // fails with ErrExists if the id is taken
	Replace               // fails with ErrNotFound if it is not
	Delete                // fails with ErrNotFound likewise
)

// Op is one change. A Delete takes an ID, and the others a Record, which the
// store keeps and nobody may change afterwards.
type Op struct {
	Kind   OpKind
	ID     string
	Record *record.Record
	// If is an optional condition on the record that the op finds.
	If Condition
	// MayBeAbsent makes a Delete that finds no record do nothing, whatever its condition.
	MayBeAbsent bool
	// Queued, if the first op of a batch has it, may be called during Apply. No batch that is applied
	// after that call takes effect before this one. It must not block.
	Queued func()
}

func (op Op) id() string {
	if op.Kind == Delete {
		return op.ID
	}
	return op.Record.ID
}

// maxBatchBytes keeps a group of batches well within the 4 GiB of a log frame.
const maxBatchBytes = 1 << 30

// request is a batch waiting for its commit.
type request struct {
	ops   []Op
	ids   *sighting
	bytes int
	seq   uint64
	err   error
	done  chan struct{} // closed once seq and err are set
}

// Apply makes ops happen in order, all or none, and returns the batch's sequence
// number once it is durable and visible. After an error that is Refused, nothing
// has changed. After any other error the batch is not visible, but a restart may
// find it, until a later call has succeeded or been refused. No ops change no record.
func (s *Store) Apply(ops []Op) (seq uint64, err error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.working.RUnlock()
	if len(ops) == 0 {
		s.lock()
		defer s.unlock()
		if err := s.outnumberFailedLocked(); err != nil {
			return 0, err
		}
		return s.Seq(), nil
	}
	bytes, upsertsOnly, err := measure(ops)
	if err == nil && (!s.full.Load() || !deletesOnly(ops)) {
		err = unlessFullFor(ops, s.thinOut())
	}
	if err != nil {
		return 0, err
	}
	if upsertsOnly && bytes >= s.limits.bulk && len(ops) <= s.limits.segment && !conditionsChain(ops) {
		if err = s.makeRoom(); err == nil {
			seq, err = s.applyBulk(ops)
		}
	} else {
		seq, err = s.applyLogged(&request{ops: ops, ids: sightingOf(ops), bytes: bytes, done: make(chan struct{})})
	}
	s.wakeIfDue()
	return seq, err
}

func (s *Store) wakeIfDue() {
	if s.flushDue() || s.current.Load().wasteful {
		s.wake()
	}
}

func measure(ops []Op) (bytes int, upsertsOnly bool, err error) {
	upsertsOnly = true
	for _, op := range ops {
		upsertsOnly = upsertsOnly && op.Kind == Upsert
		switch {
		case op.Kind == Delete:
			bytes += len(op.ID)
		case op.Record == nil || op.ID != "" && op.ID != op.Record.ID:
			return 0, false, fmt.Errorf("the write of %q lacks a record with that id", op.ID)
		default:
			bytes += len(op.Record.JSON)
		}
	}
	if bytes > maxBatchBytes {
		return 0, false, errors.New("the batch is over 1 GiB: send it in parts")
	}
	return bytes, upsertsOnly, nil
}

// applyLogged queues a batch. Whichever writer leads commits all that queued
// during the last sync, so that they share the next.
func (s *Store) applyLogged(req *request) (uint64, error) {
	if err := s.look(req.ids, req.ops); err != nil {
		return 0, err
	}
	s.queueMu.Lock()
	s.queue = append(s.queue, req)
	s.queueMu.Unlock()
	if queued := req.ops[0].Queued; queued != nil {
		queued()
	}
	for {
		select {
		case <-req.done:
			return req.seq, req.err
		case s.leading <- struct{}{}:
			if !req.finished() {
				s.lead()
			}
			<-s.leading
		}
	}
}

// awaitQueued returns once every batch that is now in the queue has left it. One that has left holds the turn until it is done.
func (s *Store) awaitQueued() {
	s.queueMu.Lock()
	waiting := slices.Clone(s.queue[max(len(s.queue)-1, 0):])
	s.queueMu.Unlock()
	for _, last := range waiting {
		<-last.done
	}
}

// lead commits the next group.
func (s *Store) lead() {
	var noRoom error
	if !s.full.Load() || !s.onlyDeletesWait() {
		noRoom = s.makeRoom()
	}
	s.lock()
	defer s.unlock()
	group := s.takeGroup()
	if noRoom != nil {
		group = slices.DeleteFunc(group, func(req *request) bool {
			err := unlessFullFor(req.ops, noRoom)
			if err != nil {
				finish([]*request{req}, err)
			}
			return err != nil
		})
	}
	if len(group) > 0 {
		s.commitLocked(group)
	}
}

func (req *request) finished() bool {
	select {
	case <-req.done:
		return true
	default:
		return false
	}
}

func (s *Store) takeGroup() []*request {
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	n := 0
	for bytes := 0; n < len(s.queue) && bytes < s.limits.buffer; n++ {
		bytes += s.queue[n].bytes
	}
	group := s.queue[:n]
	s.queue = append([]*request(nil), s.queue[n:]...)
	return group
}

func adds(req *request) bool { return !deletesOnly(req.ops) }

func (s *Store) commitLocked(group []*request) {
	if slices.ContainsFunc(group, adds) {
		err := s.tryLocked(group, freeRoom)
		if !vfs.NoRoom(err) && !errors.Is(err, ErrNoHold) {
			finish(group, err)
			return
		}
		finish(slices.DeleteFunc(slices.Clone(group), func(req *request) bool { return !adds(req) }), err)
		group = slices.DeleteFunc(group, adds)
	}
	if len(group) > 0 {
		finish(group, s.tryLocked(group, reserveToo))
	}
}

// tryLocked logs and publishes those batches of a group that are not refused. Its error is that of them all.
func (s *Store) tryLocked(group []*request, in room) error {
	if err := s.skipFailedLocked(in); err != nil {
		return err
	}
	plan := newPlan(s.current.Load())
	frame := slices.Grow([]byte(nil), frameSize(group))
	for _, req := range group {
		req.seq = 0
		if req.err = plan.add(req.ops, req.ids); req.err == nil {
			req.seq = plan.seq
			frame = appendEntry(frame, req.seq, nil, req.ops)
		}
	}
	if len(frame) == 0 {
		return s.outnumberFailedLocked()
	}
	c := commit{last: plan.seq, frame: frame}
	if slices.ContainsFunc(group, adds) {
		if err := s.fitsMirrorLocked(c); err != nil {
			return err
		}
	}
	err := s.appendLocked(c, in)
	if err == nil {
		s.carryOutLocked(plan)
	}
	return err
}

// frameSize returns about how many bytes the entries of a group take.
func frameSize(group []*request) (size int) {
	for _, req := range group {
		size += req.bytes + 4*len(req.ops) + 16
	}
	return size
}

func finish(group []*request, err error) {
	for _, req := range group {
		if err != nil { // even a refusal may have rested on a batch that is now lost
			req.seq, req.err = 0, err
		}
		close(req.done)
	}
}

// appendLocked logs a commit that changes records, or may.
func (s *Store) appendLocked(c commit, in room) error {
	err := s.offerLocked(c, in)
	if err != nil {
		s.owed = c.last + 1
	}
	return err
}

func (s *Store) offerLocked(c commit, in room) error {
	s.offered = c.last
	if err := in(s.log, c.frame); err != nil {
		return fmt.Errorf("append to the log: %w", err)
	}
	s.keep(c)
	s.logSize.Store(s.log.Size())
	s.counters.commits.Add(1)
	return nil
}
