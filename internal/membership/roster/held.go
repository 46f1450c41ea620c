package roster

import (
	"bytes"
	"slices"

	"tidewater/internal/base/vfs"
)

// The stored chain does not show every admission that a node has acted on: its operator may delete it to give up a side
// of a fork, and it lacks steps that came only in a roster file. So the node keeps a copy that decides nothing but which were dropped.

// HeldName is that copy, as a roster file.
const HeldName = "roster-held"

// NoteHeld keeps a copy of the current roster, if that admits or removes anyone. The calls must not overlap.
func (c *Chain) NoteHeld() error {
	r := c.Current()
	if !slices.ContainsFunc(r.entries, func(e *entry) bool { return e.step.Action == Admit || e.step.Action == Remove }) {
		return nil
	}
	file := r.File()
	if old, _ := vfs.ReadFile(c.fs, HeldName); bytes.Equal(old, file) {
		return nil
	}
	if err := c.saveDropped(); err != nil {
		return err
	}
	return vfs.WriteFile(c.fs, HeldName, file)
}

// givenUp returns the roster in that copy, if a change of stewards divides it from r. One that merely follows r will come back.
func (c *Chain) givenUp(r *Roster) *Roster {
	file, err := vfs.ReadFile(c.fs, HeldName)
	if err != nil || bytes.Equal(file, r.File()) {
		return nil
	}
	held, err := ParseFile(file)
	if err != nil || held.Alliance() != r.Alliance() || held.handover == r.handover ||
		!slices.ContainsFunc(r.heads, func(head Digest) bool { return !held.has(head) }) {
		return nil
	}
	return held
}
