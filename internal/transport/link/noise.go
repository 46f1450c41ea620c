package link

import (
	"math"
	"slices"
	"time"
)

// Packets can wait for other reasons than this machine's own queue: its host stops it, or others fill a network that they share.
// Cuts cure none of that, and would go on until almost nothing leaves. Too low a rate does much more harm than too high a one.
const (
	// After a late timer or a halt there is no cut for distrust.
	distrust = time.Second
	// A wait is noise if the line has not been calm within undoAfter of a cut. So it is at under provenShare of a rate at which
	// the line has been kept busy and calm within provenFor. The cuts are then undone, to undoFactor times where they began.
	undoAfter, provenFor = 1500 * time.Millisecond, 10 * time.Second
	provenShare          = 0.55
	undoFactor           = 2
	// A queue that lets under fullShare of the pings through is a true one. So is one that stays within steadyWait for steadySoundings.
	fullShare                   = 0.7
	steadyWait, steadySoundings = 10 * time.Millisecond, 4
	// Twice such a wait, up to maxAllowance, is then taken off later ones. That falls by a factor of e in noiseMemory.
	maxAllowance, noiseMemory = 250 * time.Millisecond, time.Minute
)

// noise is what a gauge knows of waits that are not of its machine's making.
type noise struct {
	trustAt, undoFrom time.Duration
	last              time.Duration // the latest wait
	steady            int           // how many in a row have been long, and like the one before
	// cutAt is when the first cut since the line was last calm was made, or zero, and cutTo is its rate.
	cutAt              time.Duration
	cutTo              float64
	proven             float64
	provenAt           time.Duration
	allowed, allowedAt time.Duration
}

func (n *noise) allowance(now time.Duration) time.Duration {
	return time.Duration(float64(n.allowed) * math.Exp(-float64(now-n.allowedAt)/float64(noiseMemory)))
}

func (n *noise) read(now, wait time.Duration) {
	n.steady = (n.steady + 1) * int(bit(wait >= queuedWait && (wait-n.last).Abs() < steadyWait))
	if n.last = wait; n.steady >= steadySoundings {
		n.refute(now)
	}
}

// refute forgets all, since the queue is a true one.
func (n *noise) refute(now time.Duration) { *n = noise{trustAt: n.trustAt, undoFrom: now + undoAfter} }

// calm takes a rate at which the pacer was sending all that it could, or zero.
func (n *noise) calm(now time.Duration, rate float64) {
	if n.cutAt = 0; rate >= n.proven || now-n.provenAt > provenFor {
		n.proven, n.provenAt = rate, now
	}
}

// cut takes a lowered rate.
func (n *noise) cut(now time.Duration, rate float64, manyLost bool) {
	if manyLost {
		n.refute(now)
	}
	if n.cutAt == 0 {
		n.cutAt, n.cutTo = now, rate
	}
}

// explains reports whether the wait of a sounding is noise.
func (n *noise) explains(now time.Duration, s *sounding, rate float64) bool {
	uncured := s.heldTo != 0 && n.cutAt != 0 && s.at-n.cutAt > undoAfter+2*(now-s.at)
	belied := rate != 0 && rate < provenShare*n.proven && now-n.provenAt < provenFor
	return now >= n.undoFrom && (uncured || belied && s.wait < maxAllowance)
}

// heldUp returns the wait of the sounding before one, if the two show that it met no queue, and otherwise zero.
// A queue keeps two pings as far apart as the bytes between them take. A host that has held packets back lets them go all at once.
func (g *gauge) heldUp(s *sounding) time.Duration {
	const bunching = 8
	i := slices.IndexFunc(g.soundings[:], func(other sounding) bool { return other.at < s.at })
	if i < 0 || g.soundings[i].wait == never || !g.soundings[i].complete() {
		return 0
	}
	before := &g.soundings[i]
	if apart := s.at + s.wait - before.at - before.wait; bunching*apart.Abs() >= timeAt(int64(g.found), int(s.total-before.total)) {
		return 0
	}
	return before.wait
}

// undo allows for a wait, and returns the rate to go on with.
func (n *noise) undo(now, wait time.Duration, rate float64) float64 {
	rate = undoFactor * max(rate, n.cutTo, n.proven)
	*n = noise{trustAt: n.trustAt, allowed: min(max(2*wait, n.allowance(now)), maxAllowance), allowedAt: now}
	return rate
}

// stoodStill takes a timer that was late by as much as a queue's wait. The machine may have held up its packets for as long, and it
// sends far less than its rate, so each such halt raises that.
func (g *gauge) stoodStill(now time.Duration) {
	g.noise.trustAt = now + distrust
	g.loosen()
}

func (g *gauge) loosen() {
	if g.found *= undoFactor; g.found > maxRate {
		g.found = 0
	}
}
