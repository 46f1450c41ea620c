package store

// ProposeNothing makes an entry pending that changes nothing.
func (s *Store) ProposeNothing(epoch, process uint64) (seq uint64, err error) {
	if err := s.enter(); err != nil {
		return 0, err
	}
	defer s.working.RUnlock()
	s.turn.lock()
	defer s.turn.unlock()
	if s.mustWaitLocked(new(Batch)) {
		return 0, ErrWait
	}
	e := s.emptyEntryLocked()
	e.Body = e.appendBody(nil)
	e.Epoch, e.Process, e.proposed = epoch, process, true
	s.addLocked(e)
	return e.Seq, nil
}
