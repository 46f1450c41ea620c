package witness

import (
	"errors"
	"strconv"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// A process that is paused or cut off cannot be told that another has taken over its key. With no
// lease, it would go on answering from its disk, and acknowledging. Its witnesses cannot tell it from one that has
// ended. So a process takes over only from those that it knows to have ended, or on the operator's word. It knows that
// if the mark records a clean stop, or by their Place, which each claim carries.

// Place says where a process runs, as four hashes of 16 bits. Zero stands for a process that is no obstacle: one that has
// stopped cleanly, or is of a build that names no place.
type Place uint64

// The parts of a Place.
const (
	placeMachine Place = 0xffff << (16 * iota)
	placeBoot
	placeKeyLock
	placeFolderLock
)

// NewPlace takes a name of the machine that outlasts its reboots, a name of this boot, and names of two locks that the
// process holds until it ends: one on its key, or "" if it has none, and one on its folder.
func NewPlace(machine, boot, keyLock, folderLock string) (p Place) {
	for i, name := range []string{machine, boot, keyLock, folderLock} {
		if name != "" {
			p |= Place(xxh3.HashString(name)%0xffff+1) << (16 * i)
		}
	}
	return p
}

// outlives reports whether a process at p proves that an earlier one has ended: it holds a lock that the other held,
// or their machine has been rebooted.
func (p Place) outlives(earlier Place) bool {
	same := func(part Place) bool { return p&part != 0 && p&part == earlier&part }
	if same(placeBoot) {
		return same(placeFolderLock) || same(placeMachine) && same(placeKeyLock)
	}
	return earlier == 0 || same(placeMachine)
}

// sawEnd is outlives, but for a reboot, which a clone of the machine looks like. earlier is a Place.
func (p Place) sawEnd(earlier uint64) bool {
	return earlier == 0 || p&placeBoot == Place(earlier)&placeBoot && p.outlives(Place(earlier))
}

// MachineOf returns 31 more bits of a machine's name, which a claim carries beside its Place, or 0 for no name.
func MachineOf(machine string) wire.NodeID {
	if machine == "" {
		return 0
	}
	return wire.NodeID(xxh3.HashString(machine)>>33) | 1
}

// SystemOf returns a hash of a machine's id, or 0 for none.
func SystemOf(id string) uint64 {
	if id == "" {
		return 0
	}
	return xxh3.HashString(id) | 1
}

// renamed reports whether the folder's last process may count as ended by a reboot, though the machine has another name
// now. That takes the same machine id, and a folder which is no copy. A clone of the machine shows those too, so it also
// takes witnessed writes, so that the lease stops an original (key_lease.go).
func (ev *evidence) renamed() bool {
	return ev.cfg.System != 0 && ev.system == strconv.FormatUint(ev.cfg.System, 10) && !ev.copied && Place(ev.marked.place)&placeBoot != ev.cfg.Place&placeBoot &&
		ev.witnessed && (ev.neverRoams || ev.pledges.own().Kind == pledge.Manifest)
}

// machineField returns the Before of a claim. Earlier releases leave that empty, and store and echo it unread.
func (c *Config) machineField() []wire.NodeID {
	if c.Machine == 0 {
		return nil
	}
	return []wire.NodeID{c.Machine}
}

// isStranger reports whether a claim is that of another process which this folder does not know to have ended. Those
// before the last that passed its check here have, since that one made sure of it.
func (w *Witness) isStranger(s stamp) bool {
	return (s.Major > w.passed || s.Major == w.crashed && !w.evidence.vetted) && !s.same(w.claim)
}

// mayStillRun reports whether a claim is that of another process which is not known to have ended.
func (w *Witness) mayStillRun(s stamp) bool {
	if !w.isStranger(s) || w.cfg.Place.sawEnd(s.Minor) || s.Major == w.crashed && s.Minor == w.renamedFrom {
		return false
	}
	return !w.cfg.Place.outlives(Place(s.Minor)) || len(s.Before) > 0 && s.Before[0] != w.cfg.Machine
}

// rivalled reports whether this process must wait, because another with its key may be running. accept-loss gives the
// operator's word too. A node that stays paired needs none once its witnesses no longer hear the other, since leases stop that.
func (w *Witness) rivalled() bool {
	return w.rival && !w.vouched && !w.waives(w.lastRival) && (!w.pairer.outlasted || !w.pairer.paired())
}

// noteStop records in the mark that no process runs from this folder, so that a copy of it may start anywhere.
func (w *Witness) noteStop() error {
	if w.place == 0 || !w.cfg.Place.outlives(Place(w.place)) {
		return nil
	}
	w.place = 0
	return w.mark.reserve(w.reservation)
}

// NoteStop is noteStop for a process at p that has not opened the folder. The next start still waits out a predecessor's lease.
func NoteStop(home vfs.FS, p Place) error {
	v, err := readMark(home)
	if err != nil || v.place == 0 || v.anchor == 0 || !p.outlives(Place(v.place)) {
		return nil //nolint:nilerr // the mark stays as it is, which can only make a start wait
	}
	if !p.sawEnd(v.place) {
		if err := updateNotes(home, func(n *notes) { n.Takeover = max(n.Takeover, maybeLeased) }); err != nil {
			return err
		}
	}
	m, err := openMark(home, false)
	if err != nil {
		return err
	}
	return errors.Join(m.update(func(v *markValues) { v.place = 0 }), m.file.close())
}

// gossiped returns the highest version under this node's key that it has signed or heard of.
func (w *Witness) gossiped() (newest manifest.Version) {
	w.cfg.View.Read(func(v *view.State) { newest = v.Entry(w.cfg.Self).Newest })
	return newest
}

// outversioned reports whether gossip has brought a manifest under this node's key that is newer than this process's
// own, so that members would ignore the latter. If so, it fences this process or takes a higher incarnation.
func (w *Witness) outversioned(now clock.Instant) bool {
	switch newest := w.gossiped(); {
	case newest.Incarnation() > w.incarnation:
		w.fence(newest.Incarnation())
	case newest.Incarnation() == w.incarnation && newest > w.cfg.Courier.Version():
		// The machine was rolled back, and no witness could say that this incarnation had been used.
		w.claimIncarnation(now, w.incarnation+1)
	default:
		return false
	}
	return true
}
