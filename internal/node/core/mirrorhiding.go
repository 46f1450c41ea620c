package core

import "time"

// Only a leader signs manifests. If a node goes away soon after a hiding, its last one still tells of the record, so its mirror takes over.
const (
	// narrowingTime is how long a node must have led after a hiding for its manifest to count as rebuilt.
	narrowingTime = 10 * time.Minute
	// awayTime spares a node that only restarts.
	awayTime = 4 * time.Second
)

// hidingWatch is what a mirror remembers for that. One that has just started counts its store's hidings as new.
type hidingWatch struct {
	hidings   uint64        // as last seen
	unsettled bool          // the node's manifest may be from before the last of them
	nodeSince time.Duration // from when the node has led, with no hiding
	ledAt     time.Duration // when either machine was last seen to lead
}

// leadAfterHiding is a step of the Witnessing task, which leadIfUnjudged keeps running.
func (s *serving) leadAfterHiding() {
	if !s.governed() {
		return
	}
	w, now, status, snap := &s.hiding, s.cfg.Clock().Mono, s.Register.Status(), s.Store.Snapshot()
	defer snap.Release()
	if snap.Hidings() != w.hidings || s.Store.ShelvesExpose() != 0 {
		w.hidings, w.unsettled, w.nodeSince = snap.Hidings(), true, now
	}
	if !status.InStep || status.State.Leads() {
		w.nodeSince = now
	}
	if status.InStep || status.State.Leads() || w.ledAt == 0 {
		w.ledAt = now
	}
	if w.unsettled = w.unsettled && now < w.nodeSince+narrowingTime; w.unsettled && now >= w.ledAt+awayTime {
		s.Register.StandIn()
	}
}
