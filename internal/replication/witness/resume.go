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
)

// A start is slow because a reboot and a rollback give a node the same bytes. A restart within one boot can tell: before each reply,
// a process notes in the machine's memory how far its folder has come. A successor whose folder has come as far has forgotten
// nothing, so it resumes, which is to say two things:
//
//   - It counts itself among the half that confirm its roster, as its planner does.
//   - It is a witness of all that its predecessor was, and needs no merge.
//
// It needs a read quorum of its witnesses like any other, since the operator may have vouched for a copy that writes by the rest.
// It falls back on the whole check once it meets the claim of any other process. experiments/restarts is the model.

const (
	// resumeFile holds a resumeNote, and exists only while a successor could resume.
	resumeFile, resumeFormat = "resume", 1
	// ResumeWithin is how long a note lasts.
	ResumeWithin = 10 * time.Minute
	// mostTries is how many processes in a row may end before they have resumed.
	mostTries = 8
)

// resumeNote is what a process leaves to its successor, beside its trail.
type resumeNote struct {
	resumeTerms
	// Claims names that of the last process that passed its check, and those of its successors.
	Claims []uint64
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
	return n.resumeTerms == o.resumeTerms && slices.Equal(n.Claims, o.Claims) && slices.Equal(n.Wards, o.Wards) && slices.Equal(n.Registers, o.Registers)
}

// resumer keeps the note. The owner says when it may resume, and when a successor could.
type resumer struct {
	cfg    *Config
	member *membership
	notes  *notes // which it only reads

	runtime vfs.FS // nil on a machine with no memory to keep a note in
	trail   *trail
	// from is the note by which this process may yet pass its first check, or nil.
	from *resumeNote
	// saved is what resumeFile holds, or nil.
	saved *resumeNote
	// draft lends its lists to the note of each Tick.
	draft resumeNote
}

// open keeps the last process's note only if that fits the files beside the key. It must come before those are first written.
// It returns the trail for the mark, or nil on a machine whose memory cannot be used, which resumes nothing.
func (r *resumer) open(now clock.Instant, marked *markValues, copied bool) *trail {
	runtime, version := r.cfg.Runtime, r.member.roster.Version()
	if runtime == nil {
		return nil
	}
	t, followed := openTrail(runtime, marked, version)
	opened, n := *r, new(resumeNote)
	opened.runtime, opened.trail, opened.saved = runtime, t, new(resumeNote)
	if followed && !copied && vfs.LoadCBOR(runtime, resumeFile, resumeFormat, n) == nil && r.follows(now, n, marked.incarnation) {
		opened.saved = n
	} else if opened.save(nil) != nil {
		t = nil
	}
	if t == nil || t.putRoster(version) != nil {
		_ = opened.trail.close() // nothing rests on it
		return nil
	}
	*r = opened
	return t
}

// takeUp lets this process resume by the note that is left once it has opened its files.
func (r *resumer) takeUp() { r.from = r.saved }

// giveUp leaves it to the whole check, or follows that.
func (r *resumer) giveUp() { r.from = nil }

// follows reports whether a note is that of the folder's last process, which ran here a short while ago.
func (r *resumer) follows(now clock.Instant, n *resumeNote, incarnation uint64) bool {
	unchanged := n.Incarnation == incarnation && n.Roster == r.member.roster.Version() && n.Dropped == len(r.cfg.Chain.DroppedKeys()) && n.Notes == *r.notes
	return unchanged && n.age(now) < ResumeWithin && r.cfg.Place.sawEnd(uint64(n.Place)) && len(n.Claims) <= mostTries
}

func (n *resumeNote) age(now clock.Instant) time.Duration {
	return time.UnixMicro(now.Wall).Sub(time.UnixMicro(n.Renewed)).Abs()
}

// passOn leaves the note by which this process resumes to its successor, with its own claim added.
func (r *resumer) passOn(claim, incarnation uint64) error {
	n := *r.from
	if !slices.Contains(n.Claims, claim) {
		n.Claims = append(slices.Clip(n.Claims), claim)
	}
	return r.leave(&n, incarnation)
}

// renew leaves the note of a process that has passed its check. Without bequeath, it names the same wards as the last.
func (r *resumer) renew(now clock.Instant, claim, incarnation uint64, bequeath func(*resumeNote)) error {
	var n resumeNote
	if r.saved != nil {
		n = *r.saved
	}
	if n.age(now) >= ResumeWithin/20 {
		n.Renewed = now.Wall
	}
	r.draft.Claims = append(r.draft.Claims[:0], claim)
	if n.Claims = r.draft.Claims; bequeath != nil {
		bequeath(&r.draft)
		n.Wards, n.Registers = r.draft.Wards, r.draft.Registers
	}
	return r.leave(&n, incarnation)
}

// leave saves a note under the present terms.
func (r *resumer) leave(n *resumeNote, incarnation uint64) error {
	n.Incarnation, n.Place, n.Roster, n.Dropped, n.Notes = incarnation, r.cfg.Place, r.member.roster.Version(), len(r.cfg.Chain.DroppedKeys()), *r.notes
	return r.save(n)
}

// close notes what has changed since the last Tick.
func (r *resumer) close() error {
	if r.saved == nil {
		return r.trail.close()
	}
	n := *r.saved
	n.Notes = *r.notes
	return errors.Join(r.save(&n), r.trail.close())
}

// save replaces the note, or with nil removes it. If it cannot be replaced it is removed too.
func (r *resumer) save(n *resumeNote) error {
	if n.equal(r.saved) {
		return nil
	}
	if n != nil {
		kept := *n
		kept.Claims, kept.Wards, kept.Registers = slices.Clone(n.Claims), slices.Clone(n.Wards), slices.Clone(n.Registers)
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
