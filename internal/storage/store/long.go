package store

import "sync/atomic"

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

// longMerges counts those that are running, and says whether another may begin.
type longMerges struct {
	limits  *limits
	spare   *Spare
	folder  *folder
	turn    turn
	current *current
	wake    func()
	closed  func() bool

	running int         // guarded by the turn
	led     atomic.Bool // one of them does not give way
}

// longMerge is the size above which a merge is long.
func (l limits) longMerge() int { return l.segment / 16 }

func (l *longMerges) placeFreeLocked() bool { return l.running <= l.spare.Merges }

// mayStartLocked reports whether a long merge may begin now. One beside others needs room on the disk for them all.
func (l *longMerges) mayStartLocked() bool {
	return l.running == 0 || l.placeFreeLocked() && l.folder.fs.Room()/int64(l.running+1) >= l.current.Load().lineup.largest/4*5
}

// mayRewriteLocked reports whether a merge of c alone, which makes nothing larger, may begin now.
func (l *longMerges) mayRewriteLocked(c candidate) bool {
	return c.size <= l.limits.longMerge() || l.mayStartLocked()
}

// beginLocked counts a long merge in. The merge polls stop, and calls done, without the turn, when it has ended.
func (l *longMerges) beginLocked() (stop func() bool, done func()) {
	if l.running++; l.placeFreeLocked() {
		l.wake() // there may be work for another
	}
	leads := false
	stop = func() bool {
		if leads = leads || l.led.CompareAndSwap(false, true); !leads && l.spare.GiveWay != nil {
			l.spare.GiveWay()
		}
		return l.closed()
	}
	return stop, func() {
		l.turn.lock()
		defer l.turn.unlock()
		if l.running--; leads {
			l.led.Store(false)
		}
	}
}
