package witness

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
)

// CheckHomeFormat returns vfs.ErrNewerFormat if a later version wrote the mark or the notes, and no other error.
func CheckHomeFormat(home vfs.FS) error {
	_, err := readSlots(home, markFile)
	return errors.Join(vfs.OnlyNewer(err), vfs.CheckFormat(home, notesFile, notesFormat))
}

// CheckDataFormats is CheckHomeFormat for this package's files in the data folder.
func CheckDataFormats(data vfs.FS) error {
	_, err := readSlots(data, heardFile)
	_, _, logErr := readAddenda(data, func([]byte) error { return nil })
	return errors.Join(vfs.CheckFormat(data, StateFile, stateFormat), vfs.OnlyNewer(err), vfs.OnlyNewer(logErr))
}

// PledgesManifest reports whether the pledge in a data folder has its writes witnessed, whatever the settings now say.
func PledgesManifest(data vfs.FS) bool {
	s, err := loadState(data)
	return err == nil && s.Own.p != nil && s.Own.p.Kind == pledge.Manifest
}

// Acknowledged is what a node's folder says that its data must hold, as read at one moment.
type Acknowledged struct {
	written, missing position
	accepting        bool
	withoutMirror    bool
	known            bool
	generation       uint64
	outrun           register.Point
	mirrored         uint64 // see NoteBehind
}

// ReadAcknowledged reads the mark of a node that may be running, and changes nothing.
// A mark that is absent or damaged asks for no write, and is not Known.
func ReadAcknowledged(home vfs.FS) (a Acknowledged, err error) {
	request, err := readAcceptance(home)
	if err != nil {
		return a, err
	}
	v, err := readMark(home)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return a, err
	}
	a.accepting, a.written, a.missing = request.accepting, v.written, v.missing
	a.generation, a.withoutMirror = v.generation, request.withoutMirror
	a.known = v.passed > 0 || v.written != position{}
	n, err := readNotes(home)
	a.mirrored, a.outrun = n.Behind.seq(v), cmp.Or(request.outrunBy(n.Lacks), request.unreported())
	return a, err
}

// Known reports whether the mark tells what was acknowledged. One that is new does so only once the node has passed its check.
func (a Acknowledged) Known() bool { return a.known }

// Accepting reports whether accept-loss takes effect at the next start.
func (a Acknowledged) Accepting() bool { return a.accepting }

// Outrun is as in a Status.
func (a Acknowledged) Outrun() register.Point { return a.outrun }

// GivesUpMirror reports whether that also gives up what a mirror took under another key or charter.
func (a Acknowledged) GivesUpMirror() bool { return a.withoutMirror }

// Mirrored returns the last write that the mirror had when a copy from it began, or zero. See NoteBehind.
func (a Acknowledged) Mirrored() uint64 { return a.mirrored }

// Seq returns the sequence number of the last acknowledged write.
func (a Acknowledged) Seq() uint64 { return a.written.seq }

// WentBack reports whether a data folder is from before the node's last run in this folder, as after a restore.
func (a Acknowledged) WentBack(data vfs.FS) bool {
	s, _ := loadState(data)
	return s.Generation < a.generation
}

// HeldBy returns an error unless a data folder whose store has reached seq holds every acknowledged write.
func (a Acknowledged) HeldBy(data vfs.FS, seq uint64) error {
	if a.accepting {
		return errors.New("accept-loss has been run, and takes effect at the node's next start: start it first")
	}
	s, err := loadState(data)
	if err != nil {
		return err
	}
	for _, p := range []position{a.missing, a.written} {
		if !s.Lineage.explains(p, seq) && !s.Lineage.mayClose(p, seq) && (p.nonce != inRegister || seq < p.seq) {
			return fmt.Errorf("the data lacks write %d, which this node has acknowledged: it is an older copy or another history, and ends at write %d", p.seq, seq)
		}
	}
	if seq < a.mirrored {
		return fmt.Errorf("the data ends at write %d, and its mirror has write %d: it is an older copy, until the node has caught up", seq, a.mirrored)
	}
	return nil
}

// WithdrawAcceptance undoes an AcceptLoss that has not taken effect, and reports whether there was one.
func WithdrawAcceptance(home vfs.FS) (withdrawn bool, err error) {
	if request, err := readAcceptance(home); !request.accepting {
		return false, err
	}
	return true, clearAcceptance(home)
}

// Pledges returns the node's committed pledge, and the pending one or nil. It does not wait for a Tick.
func (w *Witness) Pledges() (own, pending *pledge.Pledge) {
	w.gate.mu.Lock()
	defer w.gate.mu.Unlock()
	return w.gate.own, w.gate.pending
}

// Heard returns the highest incarnation that an owner has claimed at this witness, and the last of its writes that this knows of.
func (w *Witness) Heard(owner wire.NodeID) (claimed, incarnation, seq uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if i := w.wards.findWard(owner); i >= 0 {
		held := w.state.Wards[i].Stamps
		last := held[progress].position()
		if m, member := w.member.roster.ByID(owner); member {
			for _, r := range w.wards.registers {
				if tail := (position{incarnation: r.Position().Epoch, seq: r.Position().Seq}); r.Archive() == register.KeyOf(m.Key) && tail.after(last) {
					last = tail
				}
			}
		}
		return held[claim].Major, last.incarnation, last.seq
	}
	return 0, 0, 0
}

// readMark changes nothing, and gives zeros for a mark that is damaged.
func readMark(home vfs.FS) (v markValues, err error) {
	slots, err := readSlots(home, markFile)
	v.read(slots)
	return v, err
}

// read fills v from the slots of a mark.
func (v *markValues) read(slots [][]byte) {
	if len(slots) > 0 && slots[0] != nil {
		r := wire.NewReader(slots[0])
		for _, field := range v.fields() {
			*field = r.Uint64()
		}
		var anchor [8]byte
		copy(anchor[:], r.Take(anchorBytes))
		v.anchor = binary.LittleEndian.Uint64(anchor[:])
	}
}
