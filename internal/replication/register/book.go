package register

import (
	"errors"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/storage/entry"
)

// book is what a machine knows of its own log.
type book struct {
	note
	// epoch is that in which the log was stored, and last its last entry. Both may be ahead of synced.
	epoch, last uint64
	// showable is how much is known to be shown somewhere, or allowed to be. shown is how much is applied here.
	floor, showable, shown uint64

	synced        Position
	syncedPromise uint64
	syncedPaired  bool
	// unsyncedAt is since when a sync has been needed, and untidyAt since when only the floor or what is shown has moved. Both may be never.
	unsyncedAt, untidyAt time.Duration
	// closed says that the disk has the final setup as shown.
	closed bool
	// dismissedIn is the last epoch in which a write quorum stored a final setup before this process showed it.
	dismissedIn uint64
	// predecessor is the process of this machine that last claimed from this folder, or zero.
	predecessor uint64
	// won is the last epoch that a process is known to have won from this folder, or zero.
	won uint64
}

// note is the register's part of the log's mark.
type note struct {
	claim Claim
	terms Terms
}

// The fields of a note, beside those of its Terms.
const (
	noteClaim = 4*wire.Field | wire.Blob | wire.Required
	noteMade  = 5*wire.Field | wire.Number // so that no note is empty
)

func (n *note) encode() []byte {
	return appendAny(n.terms.append(wire.AppendFlag(nil, noteMade, true)), noteClaim, n.claim.signed)
}

func parseNote(b []byte) (n note, err error) {
	f := wire.NewFields(b)
	for f.Next() {
		if f.Tag == noteClaim {
			n.claim, err = parseClaim(f.Blob())
			f.Check(err)
		} else {
			n.terms.read(&f)
		}
	}
	return n, f.Err()
}

func (t *Terms) closedAt(shown uint64) bool { return t.newest().Final && t.ended(shown) }

// Inspect reports whether a log with this mark has a register that is open. If it has a closed one, closedAt is that one's last entry.
func Inspect(mark entry.Mark) (open bool, closedAt uint64) {
	n, err := parseNote(mark.Note)
	if err == nil && n.terms.closedAt(mark.Shown) {
		return false, n.terms.Ended
	}
	return err == nil && len(n.terms.Setups) > 0, 0
}

// Promised returns the last epoch that a log with this mark has followed or promised.
func Promised(mark entry.Mark) uint64 {
	n, _ := parseNote(mark.Note) // one that cannot be read promises nothing
	return max(n.claim.Epoch, mark.Epoch)
}

// Foreign reports whether a log with this mark has an open register from under another key or charter. Its witnesses cannot be
// asked any more, so only the second machine knows whether that has taken writes.
func (a *Archive) Foreign(mark entry.Mark) bool {
	n, err := parseNote(mark.Note)
	return err == nil && !n.terms.closedAt(mark.Shown) && !a.madeTerms(&n.terms)
}

func (m *Machine) openBook() (err error) {
	mark, last := m.cfg.Log.Mark(), m.cfg.Log.Last()
	if m.note, err = parseNote(mark.Note); err != nil {
		return err
	}
	// Under another key or alliance, any entry may have been acknowledged. The second machine leaves its log as it is, for the first to compare.
	if !m.cfg.Archive.madeTerms(&m.terms) {
		if m.note = (note{}); m.first {
			mark.Shown = last
			err = errors.Join(m.cfg.Log.Show(last), m.cfg.Log.Add(KeepAll, nil, entry.Mark{Note: m.encode()}), m.cfg.Log.Sync())
		}
	}
	m.epoch, m.last, m.floor, m.showable, m.shown = mark.Epoch, last, mark.Floor, mark.Shown, mark.Shown
	m.synced, m.syncedPromise, m.unsyncedAt, m.untidyAt = Position{m.epoch, last, m.floor, m.shown}, m.claim.Epoch, never, never
	m.closed, m.highest = m.terms.closedAt(m.shown), m.promised()
	if m.claim.Machine == m.self {
		if m.predecessor = m.claim.Process; m.claim.Epoch == m.epoch {
			m.won = m.epoch
		}
	}
	return err
}

// recount takes in the writes that were made outside any register. The caller holds adding.
func (m *Machine) recount() {
	if mark := m.cfg.Log.Mark(); mark.Shown > m.last {
		m.last, m.floor, m.showable, m.shown, m.synced.Seq = mark.Shown, mark.Shown, mark.Shown, mark.Shown, mark.Shown
	}
}

func (b *book) promised() uint64 { return max(b.claim.Epoch, b.epoch) }

// spent returns the epoch below which the first machine knows every register to be closed.
func (m *Machine) spent() uint64 {
	if m.first && m.closed {
		return max(m.mandate.Spent, m.epoch+1)
	}
	return m.mandate.Spent
}

// open reports whether the log has a register that is not spent.
func (m *Machine) open() bool { return len(m.terms.Setups) > 0 && m.epoch >= m.spent() }

// wentBack reports whether the log lacks an entry that this machine has acknowledged.
func (m *Machine) wentBack() bool { return m.last < m.mandate.LeastSeq }

// own returns how far the log goes, or zero if it has no open register.
func (m *Machine) own() Position {
	if !m.open() {
		return Position{}
	}
	return Position{m.epoch, m.last, m.floor, m.showable}
}

// describe returns the tail of the log up to seq, with a signature of zeros and no chain. The other machine needs neither.
func (m *Machine) describe(seq uint64, terms Terms) *Tail {
	shown := min(m.shown, seq)
	t := &Tail{Position: Position{m.epoch, seq, min(m.floor, shown), shown}, Terms: terms.at(shown), BySecond: !m.first}
	for at := seq; ; {
		run := m.cfg.Log.RunOf(at)
		if t.Runs = append([]entry.Run{run}, t.Runs...); run.First <= max(t.Floor, 1) {
			return t
		}
		at = run.First - 1
	}
}

func (t *Tail) unsigned() *Tail {
	t.signed = append(t.fields(), make([]byte, 64)...)
	return t
}

// needSync has the log synced at once.
func (m *Machine) needSync(now clock.Instant) {
	m.unsyncedAt = min(m.unsyncedAt, now.Mono)
	m.cfg.Wake(Logging)
}

// untidy has the log synced soon, for the sake of its mark.
func (m *Machine) untidy(now clock.Instant) {
	if m.untidyAt == never {
		m.untidyAt = now.Mono
		m.cfg.Wake(Logging)
	}
}

// reveal allows the entries up to seq to be shown.
func (m *Machine) reveal(seq uint64) {
	if seq > m.showable {
		joint := len(m.inForce()) > 1
		if m.showable = seq; joint {
			m.meet()
		}
	}
	if m.toShow() > m.shown {
		m.cfg.Wake(Showing)
	}
}

func (b *book) toShow() uint64 { return min(b.showable, b.synced.Seq) }
