package roster

import (
	"bytes"
	"errors"
	"slices"

	"tidewater/internal/base/vfs"
)

// The stored chain does not show every admission that a node has acted on: its operator may delete it to give up a side
// of a fork, and it lacks steps that came only in a roster file. So the node keeps a copy, which shows which were dropped,
// and keeps it from forgetting a step that parted a member from its witnesses.

// HeldName is that copy, as a roster file.
const HeldName = "roster-held"

// heldHeader begins a copy whose steps bind the node, and readers of PEM skip it. A copy without it is from release 0.4.0,
// which let an alliance give up a removal and could leave that in the copy for good.
const heldHeader = "Format 2\n"

// NoteHeld keeps a copy of the current roster, if that admits anyone or parts. The calls must not overlap.
func (c *Chain) NoteHeld() error {
	r := c.Current()
	if !slices.ContainsFunc(r.entries, func(e *entry) bool { return e.step.Action == Admit || e.parts() }) {
		return nil
	}
	file := append([]byte(heldHeader), r.File()...)
	if old, _ := vfs.ReadFile(c.fs, HeldName); bytes.Equal(old, file) {
		return nil
	}
	if err := c.saveDropped(); err != nil {
		return err
	}
	return vfs.WriteFile(c.fs, HeldName, file)
}

// parts reports whether a step lets members leave their witnesses without telling them.
func (e *entry) parts() bool { return e.step.Action == Remove || e.step.Action == ResetWitnesses }

// readHeld returns the roster in that copy, or nil unless it is another of r's alliance. For binds, see heldHeader.
func readHeld(disk vfs.FS, r *Roster) (held *Roster, binds bool) {
	file, err := vfs.ReadFile(disk, HeldName)
	if file, binds = bytes.CutPrefix(file, []byte(heldHeader)); err != nil || bytes.Equal(file, r.File()) {
		return nil, false
	}
	if held, err = ParseFile(file); err != nil || held.Alliance() != r.Alliance() {
		return nil, false
	}
	return held, binds
}

// givenUp returns the roster in that copy, if a change of stewards divides it from r. One that merely follows r will come back.
func (c *Chain) givenUp(r *Roster) *Roster {
	held, _ := readHeld(c.fs, r)
	if held == nil || held.handover == r.handover || !slices.ContainsFunc(r.heads, func(head Digest) bool { return !held.has(head) }) {
		return nil
	}
	return held
}

// ErrDropsSteps refuses a roster under which witnesses would count again, with nothing to warn the members of that.
var ErrDropsSteps = errors.New("the roster file lacks a removal or a reset of witnesses that this node has stored, and has no new change of stewards. " +
	"To give up that step, have a steward run `tidewater steward set-stewards` on the file. Otherwise copy in the current one")

// keepingParted returns r with the steps of an earlier roster, which may be nil, if one of them parts. Only a change of stewards
// that is new to the node may drop such a step, since every member then stops trusting what witnesses said before.
func (r *Roster) keepingParted(earlier *Roster) (*Roster, error) {
	if earlier == nil || !earlier.has(r.handover) || !slices.ContainsFunc(earlier.entries, func(e *entry) bool { return e.parts() && !r.has(e.digest) }) {
		return r, nil
	}
	merged, err := earlier.with(r.Entries(1), true)
	if err != nil {
		return nil, ErrDropsSteps
	}
	return merged, nil
}
