package released

import "time"

// Stage is how far an owner has come from the heads of 0.3.0.
type Stage uint8

// The stages.
const (
	// Switched signs the new forms.
	Switched Stage = iota
	// Announcing signs the released form, and says in it that this member has no need of that.
	Announcing
	// Unsure is Announcing before the node has heard the others. Its first version waits a moment to know more.
	Unsure
	// Needing signs the released form with no announcement, for a neighbour that can read no other. So every
	// owner goes back, even before that neighbour has signed anything.
	Needing
)

// Patience is how long a member that needs the released form may be silent before the others switch without it.
const Patience = 10 * time.Minute

// Evidence is what a node knows of the releases in its alliance.
type Evidence struct {
	Heard     bool // it has caught up with the others' manifests since it started
	Neighbour bool // one of its neighbours is of 0.3.0
	// Unannounced says that another member's head has no announcement, and was vouched for within Patience.
	Unannounced bool
}

// Stage returns the stage that the evidence calls for.
func (e Evidence) Stage() Stage {
	switch {
	case e.Neighbour:
		return Needing
	case e.Unannounced:
		return Announcing
	case !e.Heard:
		return Unsure
	}
	return Switched
}
