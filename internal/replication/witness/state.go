package witness

import (
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
)

// What a node may do follows from its register.State alone; register/state.go has the table. This file gives the node that state.

// phase is how far the owner has come with its check, which finds out whether its disk holds every acknowledged write
// and its newest pledge. A process starts in checking, and goes to checked when enough members and witnesses have
// answered. recheck takes it back. Either can lead to lost or fenced, which last until the process ends, but for retractLoss.
type phase uint8

const (
	checking phase = iota // not yet known whether the disk is current
	checked
	lost   // the disk lacks acknowledged writes
	fenced // a newer process has this key
)

// standing returns the node's state. The first case that holds decides.
func (w *Witness) standing() register.State {
	switch paired := w.pairer.paired(); {
	case w.member.origin() == 0:
		return register.Removed
	case w.phase == fenced:
		return register.Fenced
	case w.rivalled():
		return register.Rivalled
	case w.phase == lost:
		return register.Lost
	case !w.sole:
		return register.Checking
	case paired && w.pairer.lacksMore():
		return register.Behind
	case w.phase == checking || !w.begun() || !w.pledges.trusted() && !paired:
		return register.Confirming
	case !w.pledges.admitted():
		return register.Joining
	case paired && w.pairer.logged.State.Answers() && !w.pledges.mayName() && !w.pairer.mirrorIsAway():
		return register.Dropping
	case paired:
		return max(w.pairer.logged.State, register.Following)
	case w.succession.takingOver:
		return register.Outwaiting
	case w.mirrors.dropsMirror():
		return register.Dropping
	}
	return register.Serving
}

// judge gives the status, and the error for a write outside a register if the node takes none.
func (w *Witness) judge() (Status, error) {
	state := w.standing()
	s := Status{State: state, Answers: state.Answers(), Incarnation: w.incarnation, Loss: w.loss, WentBack: w.wentBack, Paired: w.pairer.paired()}
	s.Writes = state.Writing() >= register.Holds
	s.Defers, s.Yields = state.MayBeACopy(), w.accepting && !w.sole
	if s.Outrun = w.outrunBy(w.notes.Lacks); s.Outrun == (register.Point{}) && w.pairer.logged.State == register.Stranded {
		s.Outrun = w.unreported()
	}
	s.Second = w.rivalled() || w.phase == checking && !w.Claimed()
	if w.judgeMirror(&s); w.pledges.forGood && w.cfg.Setting != pledge.Anything {
		s.Notice = "this node still pledges anything, since it once ran with that setting, or started without the witnesses that would know: " +
			"while it is down, every search needs it. A narrower pledge needs a new key"
	}
	refusal := ErrRecovering
	switch s.Problem = w.describe(state); {
	case s.Writes && (s.Paired || w.pairer.pairing == draining):
		refusal = ErrPending
	case s.Writes:
		refusal = nil
	case state == register.Joining:
		refusal = ErrNotAdmitted
	case state == register.Outwaiting:
		refusal = errTakingOver
	case state == register.Dropping:
		refusal = ErrDropping
	}
	return s, refusal
}

// voice returns that of the state, or less while the node has no lease.
func (w *Witness) voice() register.Voice {
	v := w.standing().Voice()
	if w.lapsed && v != register.Mute {
		return register.Stale
	}
	return v
}
