package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"tidewater/internal/storage/vfs"
)

const (
	markFile   = "mark"
	acceptFile = "accept-loss"
)

// mark is a small file that records how far the data folder has come: the last acknowledged write, and the generations
// of the state file and the addenda log. It lies beside the key, outside that folder, so a data folder that is behind
// the mark is an old copy. Those values are written only once what they name is durable, so the mark is never ahead of
// a sound disk.
type mark struct {
	saved atomic.Pointer[position] // the written position that the file last took
	file  *slotFile

	mu sync.Mutex // guards the values and orders the writes; never held over a sync
	markValues

	reserved reservation // as last synced; only Tick uses it
}

// markValues is the content of the mark.
type markValues struct {
	reservation
	generation uint64   // of the state file
	written    position // the last write acknowledged
	// keyed is 1 if the folder has only ever been run by releases that save state.Writer.
	keyed   uint64
	logged  uint64 // the generation of the log of addenda
	pledged uint64 // the highest number that a pledge had when the node's disk was known to be current
}

// reservation is the part of the mark that is synced before it is relied on.
type reservation struct {
	incarnation uint64   // the highest that this key is known to have used
	missing     position // a write that the disk was found to lack, at this start or an earlier one
	unbound     uint64   // 1 once the witnesses have stored that the pledge is anything for good
	passed      uint64   // the last incarnation that passed its check
	place       uint64   // the Place of the last process that could write, or 0 once it has stopped cleanly
}

// openMark takes a damaged mark for a missing one, which leaves the check to the witnesses.
func openMark(home vfs.FS) (*mark, error) {
	file, values, err := openSlots(home, markFile)
	if err != nil {
		return nil, err
	}
	m := &mark{file: file, markValues: markValues{keyed: 1}}
	m.read(values)
	return m, nil
}

// fields gives the layout of the mark's one slot, each a little-endian u64.
func (v *markValues) fields() [14]*uint64 {
	return [...]*uint64{
		&v.incarnation, &v.generation,
		&v.written.incarnation, &v.written.nonce, &v.written.seq,
		&v.missing.incarnation, &v.missing.nonce, &v.missing.seq,
		&v.unbound, &v.keyed, &v.logged, &v.passed, &v.place, &v.pledged,
	}
}

func (m *mark) update(change func(*markValues)) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	change(&m.markValues)
	value := make([]byte, 0, slotSize)
	for _, field := range m.fields() {
		value = binary.LittleEndian.AppendUint64(value, *field)
	}
	m.saved.Store(nil)
	if err := m.file.put(0, value); err != nil {
		return fmt.Errorf("write the mark: %w", err)
	}
	m.saved.Store(new(m.written))
	return nil
}

// reserve writes and syncs a reservation, unless the mark has it already.
func (m *mark) reserve(want reservation) error {
	if m.reserved == want {
		return nil
	}
	if err := m.update(func(v *markValues) { v.reservation = want }); err != nil {
		return err
	}
	if err := m.file.sync(); err != nil {
		return fmt.Errorf("sync the mark: %w", err)
	}
	m.reserved = want
	return nil
}

// noteState records a save of the state file, and the number of a pledge, without a sync.
func (m *mark) noteState(generation, pledged uint64) error {
	return m.update(func(v *markValues) { v.generation, v.pledged = generation, max(v.pledged, pledged) })
}

// noteWrite records p as acknowledged, without a sync. It skips the lock and the file if the mark holds p already, as
// it often does when writes have shared a commit.
func (m *mark) noteWrite(p position) error {
	if saved := m.saved.Load(); saved != nil && *saved == p {
		return nil
	}
	return m.update(func(v *markValues) {
		if p.after(v.written) {
			v.written = p
		}
	})
}

// AcceptLoss has the next start of a stopped node go on from whatever its disk holds. With
// gaps, records are missing from before the disk's last write too, so no earlier write counts as held.
// The request is a file that is empty, or with gaps holds that word.
func AcceptLoss(home vfs.FS, gaps bool) error {
	_, already, err := lossAccepted(home)
	if err != nil {
		return err
	}
	var text []byte
	if gaps || already {
		text = []byte("gaps\n")
	}
	return vfs.WriteFile(home, acceptFile, text)
}

func lossAccepted(home vfs.FS) (accepted, gaps bool, err error) {
	text, err := vfs.ReadFile(home, acceptFile)
	if errors.Is(err, fs.ErrNotExist) {
		return false, false, nil
	}
	return err == nil, len(text) > 0, err
}

func clearAcceptance(home vfs.FS) error {
	if err := home.Remove(acceptFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return home.SyncDir(".")
}
