package witness

import (
	"encoding/binary"
	"fmt"
	"sync"
	"sync/atomic"

	"tidewater/internal/base/vfs"
)

const markFile = "mark"

// mark is a small file that records how far the data folder has come: the last acknowledged write, and the generations
// of the state file and the addenda log. It lies beside the key, outside that folder, so a data folder that is behind
// the mark is an old copy. Those values are written only once what they name is durable, so the mark is never ahead of
// a sound disk.
type mark struct {
	saved   atomic.Pointer[position] // the written position that the file last took
	file    *slotFile
	home    vfs.FS
	anchors anchoring
	trail   *trail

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
	keyed  uint64
	logged uint64 // the generation of the log of addenda
	anchor uint64 // see anchorName; 0 in the mark of an earlier release
}

// reservation is the part of the mark that is synced before it is relied on.
type reservation struct {
	incarnation uint64   // the highest that this key is known to have used
	missing     position // a write that the disk was found to lack, at this start or an earlier one
	unbound     uint64   // 1 once the witnesses have stored that the pledge is anything for good
	passed      uint64   // the last incarnation that passed its check
	place       uint64   // the Place of the last process that could write, or 0 once it has stopped cleanly
	pledged     uint64   // the highest number that a pledge had while the disk was known to be current
}

// openMark takes a damaged mark for a missing one, which leaves the check to the witnesses. Copied is as in an Origin.
func openMark(home vfs.FS, copied bool) (*mark, error) {
	file, values, err := openSlots(home, markFile)
	if err != nil {
		return nil, err
	}
	m := &mark{file: file, home: home, markValues: markValues{keyed: 1}}
	if m.read(values); copied && m.anchor == 0 {
		m.anchor = lostAnchor
	}
	m.anchors.next = (findAnchor(home, m.anchor) + 1) % len(anchorFiles)
	return m, nil
}

// fields gives the layout of the mark's one slot, each a little-endian u64. The seven bytes after them hold the anchor.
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
	value = binary.LittleEndian.AppendUint64(value, m.anchor)[:len(value)+anchorBytes]
	m.saved.Store(nil)
	if err := m.file.put(0, value); err != nil {
		return fmt.Errorf("write the mark: %w", err)
	}
	if err := m.trail.put(trailMark, value); err != nil {
		return err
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
	if err := m.sync(); err != nil {
		return err
	}
	m.reserved = want
	return nil
}

func (m *mark) noteGeneration(generation uint64) error {
	return m.update(func(v *markValues) { v.generation = generation })
}

// sync makes durable whatever the mark has taken so far. After a failure the values must be written again.
func (m *mark) sync() error {
	if err := m.file.sync(); err != nil {
		m.saved.Store(nil)
		return fmt.Errorf("sync the mark: %w", err)
	}
	return nil
}

func (m *mark) lastWritten() position {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.written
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
