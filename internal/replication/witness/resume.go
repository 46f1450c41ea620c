package witness

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
)

// A start is slow because a reboot and a rollback give a node the same bytes. A restart within one boot can tell: before each reply,
// a process notes in the machine's memory how far its folder has come. A successor whose folder has come as far has forgotten
// nothing, so it resumes, which is to say three things:
//
//   - It counts itself among the half that confirm its roster, as its planner does.
//   - It needs only one of two witnesses, as its lease does. The note says which, so two processes that read one note meet there.
//   - It is a witness of all that its predecessor was, and needs no merge.
//
// It falls back on the whole check once it meets the claim of any other process. experiments/restarts is the model.

const (
	// resumeFile holds a resumeNote, and exists only while a successor could resume.
	resumeFile, resumeFormat = "resume", 1
	// ResumeWithin is how long a note lasts. An operator who vouches for another copy must count a node as running for that long.
	ResumeWithin = 10 * time.Minute
	// mostTries is how many processes in a row may end before they have resumed.
	mostTries = 8
)

// resumeNote is what a process leaves to its successor, beside its trail.
type resumeNote struct {
	resumeTerms
	// Claims names that of the last process that passed its check, and those of its successors.
	Claims []uint64
	// Via is empty, or the witness that last gave a lease.
	Via []wire.NodeID
	// Wards are the owners that it could list, and Registers the archives for which it had caught up.
	Wards     []wire.NodeID
	Registers []register.Key
}

// resumeTerms says which process may take a note up.
type resumeTerms struct {
	Incarnation uint64
	Place       Place
	// Renewed is when a process that had passed its check was last running, by the wall clock.
	Renewed int64
	Roster  uint64
	Dropped int // counts the chain's dropped keys
	Notes   notes
}

func (n *resumeNote) equal(o *resumeNote) bool {
	if n == nil || o == nil {
		return n == o
	}
	return n.resumeTerms == o.resumeTerms && slices.Equal(n.Claims, o.Claims) && slices.Equal(n.Via, o.Via) && slices.Equal(n.Wards, o.Wards) && slices.Equal(n.Registers, o.Registers)
}

// resumer keeps the note. Its zero value is that of a machine with no memory to keep one in.
type resumer struct {
	runtime vfs.FS
	trail   *trail
	// from is the note by which this process may yet pass its first check, or nil.
	from *resumeNote
	// saved is what resumeFile holds, or nil.
	saved *resumeNote
	// draft lends its lists to the note of each Tick.
	draft resumeNote
}

// openResumer keeps the last process's note only if that fits the files beside the key. It must come before those are first written.
// A machine whose memory cannot be used resumes nothing.
func (w *Witness) openResumer(now clock.Instant) {
	runtime := w.cfg.Runtime
	if runtime == nil {
		return
	}
	t, followed := openTrail(runtime, &w.mark.markValues, w.member.roster.Version())
	r, n := resumer{runtime: runtime, trail: t, saved: new(resumeNote)}, new(resumeNote)
	if followed && !w.copied && vfs.LoadCBOR(runtime, resumeFile, resumeFormat, n) == nil && w.follows(now, n) {
		r.saved = n
	} else if r.save(nil) != nil {
		t = nil
	}
	if t == nil || t.putRoster(w.member.roster.Version()) != nil {
		_ = r.trail.close() // nothing rests on it
		return
	}
	w.resumer, w.mark.trail = r, t
}

// follows reports whether a note is that of the folder's last process, which ran here a short while ago.
func (w *Witness) follows(now clock.Instant, n *resumeNote) bool {
	unchanged := n.Incarnation == w.mark.incarnation && n.Roster == w.member.roster.Version() && n.Dropped == len(w.cfg.Chain.DroppedKeys()) && n.Notes == w.notes
	return unchanged && n.age(now) < ResumeWithin && w.cfg.Place.sawEnd(uint64(n.Place)) && len(n.Claims) <= mostTries
}

func (n *resumeNote) age(now clock.Instant) time.Duration {
	return time.UnixMicro(now.Wall).Sub(time.UnixMicro(n.Renewed)).Abs()
}

// resumes reports whether this process is in its first check, and has found no reason not to resume.
func (w *Witness) resumes() bool {
	return w.resumer.from != nil && w.phase == checking && !w.accepting && !w.rival && !w.takingOver && !w.vouched
}

// endsResume reports whether a claim is of a process that the note knows nothing of, and that may have gone further.
func (w *Witness) endsResume(s stamp) bool {
	n := w.resumer.from
	return n != nil && s.exists() && s.Major >= w.passed && !s.same(w.claim) && !slices.Contains(n.Claims, s.name())
}

// checkQuorum reports whether enough of some witnesses agree for the check. Of three or more it takes a read quorum even
// from a process that resumes, which could not write with fewer.
func (w *Witness) checkQuorum(witnesses []wire.NodeID, agrees func(*contact) bool) bool {
	if w.resumes() && rules.WriteQuorum(len(witnesses)) == 1 {
		for _, via := range w.resumer.from.Via {
			if c := w.panel.contact(via); c != nil && slices.Contains(witnesses, via) && agrees(c) {
				return true
			}
		}
	}
	return w.panel.quorum(rules.ReadQuorum, witnesses, agrees)
}

// endResume comes just before the check passes.
func (w *Witness) endResume() {
	if w.resumes() {
		w.wards.inherit(w.resumer.from)
		w.counts.resumes.Add(1)
	}
	w.resumer.from = nil
}

// keepResumeNote must come after a save, and before anything that rests on that is sent.
func (w *Witness) keepResumeNote(now clock.Instant) error {
	r := &w.resumer
	if r.runtime == nil {
		return nil
	}
	var n resumeNote
	switch {
	case w.resumes():
		if n = *r.from; !slices.Contains(n.Claims, w.claim.name()) {
			n.Claims = append(slices.Clip(n.Claims), w.claim.name())
		}
	case w.phase == checked && w.begun() && w.vettedByOthers && !w.vouched && !w.takingOver && w.member.origin() > 0:
		if r.saved != nil {
			n = *r.saved
		}
		if n.age(now) >= ResumeWithin/20 {
			n.Renewed = now.Wall
		}
		r.draft.Claims = append(r.draft.Claims[:0], w.claim.name())
		if n.Claims, n.Via = r.draft.Claims, w.panel.lastLessor(n.Via); !w.wards.unlogged && !w.unsaved() {
			w.wards.bequeath(&r.draft)
			n.Wards, n.Registers = r.draft.Wards, r.draft.Registers
		}
	default:
		r.from = nil
		return r.save(nil)
	}
	n.Incarnation, n.Place, n.Roster, n.Dropped, n.Notes = w.incarnation, w.cfg.Place, w.member.roster.Version(), len(w.cfg.Chain.DroppedKeys()), w.notes
	return r.save(&n)
}

// closeResumer notes what has changed since the last Tick.
func (w *Witness) closeResumer() error {
	r := &w.resumer
	if r.saved == nil {
		return r.trail.close()
	}
	n := *r.saved
	if n.Notes = w.notes; w.phase == checked {
		n.Via = w.panel.lastLessor(n.Via)
	}
	return errors.Join(r.save(&n), r.trail.close())
}

// LinkDown keeps the note from naming a witness that has just stopped, since this process may be the next.
func (w *Witness) LinkDown(now clock.Instant, to wire.MachineID) {
	if w.cfg.Runtime != nil {
		w.panel.noteBroken(now, to)
		w.cfg.Wake()
	}
}

// save replaces the note, or with nil removes it. If it cannot be replaced it is removed too.
func (r *resumer) save(n *resumeNote) error {
	if n.equal(r.saved) {
		return nil
	}
	if n != nil {
		kept := *n
		kept.Claims, kept.Via, kept.Wards, kept.Registers = slices.Clone(n.Claims), slices.Clone(n.Via), slices.Clone(n.Wards), slices.Clone(n.Registers)
		if vfs.SaveCBOR(r.runtime, resumeFile, resumeFormat, &kept) == nil {
			r.saved = &kept
			return nil
		}
	}
	if err := r.runtime.Remove(resumeFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove the note in the runtime folder: %w", err)
	}
	r.saved = nil
	return nil
}

// bequeath notes about whom this process is up to date. All that it holds must be saved.
func (w *Wards) bequeath(n *resumeNote) {
	n.Wards, n.Registers = n.Wards[:0], n.Registers[:0]
	for _, d := range w.state.Wards {
		if !d.Doubt && (d.inherited || d.confirmed && d.current) {
			n.Wards = append(n.Wards, d.Owner)
		}
	}
	for _, r := range w.registers {
		if r.Intact() {
			n.Registers = append(n.Registers, r.Archive())
		}
	}
}

func (w *Wards) inherit(n *resumeNote) {
	for _, id := range n.Wards {
		if _, stays := w.node.members().ByID(id); stays {
			w.ward(id).inherited = true
		}
	}
	for _, r := range w.registers {
		if slices.Contains(n.Registers, r.Archive()) {
			r.Inherit()
		}
	}
}
