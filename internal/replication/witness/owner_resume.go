package witness

import (
	"slices"

	"tidewater/internal/base/clock"
)

// When the owner resumes, and when it lets a successor; see resume.go.

// resumes reports whether this process is in its first check, and has found no reason not to resume.
func (w *Witness) resumes() bool {
	return w.resumer.from != nil && w.phase == checking && !w.accepting && !w.rival && !w.succession.takingOver && !w.vouched
}

// endsResume reports whether a claim is of a process that the note knows nothing of, and that may have gone further.
func (w *Witness) endsResume(s stamp) bool {
	n := w.resumer.from
	return n != nil && s.exists() && s.Major >= w.passed && !s.same(w.claim) && !slices.Contains(n.Claims, s.name())
}

// endResume comes just before the check passes.
func (w *Witness) endResume() {
	if w.resumes() {
		w.wards.inherit(w.resumer.from)
		w.counts.resumes.Add(1)
	}
	w.resumer.giveUp()
}

// keepResumeNote must come after a save, and before anything that rests on that is sent.
func (w *Witness) keepResumeNote(now clock.Instant) error {
	switch r := &w.resumer; {
	case r.runtime == nil:
		return nil
	case w.resumes():
		return r.passOn(w.claim.name(), w.incarnation)
	case w.phase == checked && w.begun() && w.evidence.vettedByOthers && !w.vouched && !w.succession.takingOver && w.member.origin() > 0:
		var bequeath func(*resumeNote)
		if !w.wards.unlogged && !w.unsaved() {
			bequeath = w.wards.bequeath
		}
		return r.renew(now, w.claim.name(), w.incarnation, bequeath)
	default:
		r.giveUp()
		return r.save(nil)
	}
}
