package witness

import (
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/placement"
)

// A ward can replace a witness only with the consent of four, so it is stranded if three stop together. A node that stops cleanly
// therefore gives notice, and stays until each ward can do without it (pledge_notice.go). It closes those that do not answer.
// No safety rests on any of that.

const (
	// answerWait is how long a node that has given notice waits to hear from a ward, and how often it asks.
	answerWait = time.Second
	// spreadWait is how long it gives a closing to leave with its last manifest.
	spreadWait = time.Second
)

// notice is the state of a node that is about to stop.
type notice struct {
	givenAt, calledAt time.Duration // zero until it is given
	// staysTo is until when some ward needs the node.
	staysTo time.Duration
	// general says that all members may be stopping. Closings would then only slow their next starts.
	general bool
}

func (n *notice) given() bool { return n.givenAt != 0 }

func (n *notice) stayTo(at time.Duration) { n.staysTo = max(n.staysTo, at) }

// setGeneral takes what the node has found out as an owner.
func (w *Wards) setGeneral(general bool) {
	if w.notice.general && !general {
		w.nextLook = 0
	}
	w.notice.general = general && w.notice.given()
}

// giveNotice tells the wards, and reports whether any still needs this node. A small alliance has too few members to spare.
func (w *Wards) giveNotice(now clock.Instant) (needed bool) {
	n := &w.notice
	if !placement.HasJuries(w.node.members()) {
		return false
	}
	if !n.given() {
		n.givenAt, w.nextLook = now.Mono, 0
	}
	calls := now.Mono >= n.calledAt+retryFirst
	for _, d := range w.state.Wards {
		if _, stays := w.node.members().ByID(d.Owner); !stays || !d.names(w.cfg.Self) || d.listed {
			continue
		}
		switch {
		case d.toldAt <= n.givenAt && !d.silent && !n.general:
			needed = needed || now.Mono < n.givenAt+answerWait+retryFirst
		case d.needs && d.toldAt > n.givenAt:
			needed = needed || now.Mono < d.toldAt+2*answerWait
		default:
			continue
		}
		if calls && (d.toldAt <= n.givenAt || now.Mono >= d.toldAt+answerWait/2) { // one that has just answered is left to its move
			n.calledAt = now.Mono
			w.call(d.Owner)
		}
	}
	return needed || w.nextLook <= n.givenAt || now.Mono < n.staysTo
}

// unanswered reports whether a ward has left this node's notice without an answer. It may have stopped a moment before.
func (w *Wards) unanswered(now clock.Instant, d *ward) bool {
	n := &w.notice
	return n.given() && max(d.toldAt, d.heardAt) <= n.givenAt && (now.Mono >= n.givenAt+answerWait || w.cfg.Net.Path(d.Owner.FirstMachine()).State == wire.Down)
}
