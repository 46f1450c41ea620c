package store

// A long merge takes up to a minute. Only so many run at a time, so that another caller of Maintain is always free for
// flushes soon. One of them runs at full speed, and the others only on idle cores.

// Spare lets long merges use idle cores. With the zero value they take turns.
type Spare struct {
	// Merges is how many may run beside the first. Each needs one more caller of Maintain.
	Merges int
	// GiveWay is called again and again by those, and should pause while no core is idle.
	GiveWay func()
	// CutSegments is how many segments one cut may take. Each costs it 16 MiB of heap.
	CutSegments int
	// Memory, unless it is zero, is how much one merge may take. Segments stay smaller if that is under mergeMemory.
	Memory int64
}

// mergeMemory is about what a merge takes whose output is as large as any may be.
const mergeMemory = 512 << 20

// within returns the limits for merges that may each take so much memory, as in a Spare.
func (l limits) within(memory int64) limits {
	const mostDearness = 16
	if memory > 0 {
		l.dearness = min(float64(mergeMemory)/float64(memory), mostDearness)
	}
	return l
}

// longMerge is the size above which a merge is long.
func (s *Store) longMerge() int { return s.limits.segment / 16 }

func (s *Store) longPlaceFreeLocked() bool { return s.long <= s.cfg.Spare.Merges }

// mayStartLongLocked reports whether a long merge may begin now. One beside others needs room on the disk for them all.
func (s *Store) mayStartLongLocked() bool {
	return s.long == 0 || s.longPlaceFreeLocked() && s.cfg.FS.Room()/int64(s.long+1) >= s.current.Load().lineup.largest/4*5
}

// mayStartLocked reports whether a merge of c alone, which makes nothing larger, may begin now.
func (s *Store) mayStartLocked(c candidate) bool {
	return c.size <= s.longMerge() || s.mayStartLongLocked()
}

// beginLongLocked counts a long merge in. The merge polls stop, and calls done, without the turn, when it has ended.
func (s *Store) beginLongLocked() (stop func() bool, done func()) {
	if s.long++; s.longPlaceFreeLocked() {
		s.wake() // there may be work for another
	}
	leads := false
	stop = func() bool {
		if leads = leads || s.longLed.CompareAndSwap(false, true); !leads && s.cfg.Spare.GiveWay != nil {
			s.cfg.Spare.GiveWay()
		}
		return s.closed.Load()
	}
	return stop, func() {
		s.turn.lock()
		defer s.turn.unlock()
		if s.long--; leads {
			s.longLed.Store(false)
		}
	}
}
