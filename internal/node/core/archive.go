package core

import (
	"errors"
	"time"

	"tidewater/internal/model/schema"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
)

// Archive is a machine's own archive, as its clients need it. It is a Member or a Mirror.
type Archive interface {
	NewWrite(ops []store.Op, lined time.Duration, wake func()) *Write
	// Route says where a write is to be made. At a mirror that hears no leader, it is a reason to take over.
	Route() Route
	// Readable returns the store if a writer may plan by it, and the last entry that a read must wait for. A node that can queue
	// writes needs no lease for that. So nothing that is read may be given out before a write has ended well.
	Readable() (_ *store.Store, pending uint64, _ error)
	// Load returns how long an ask now waits.
	Load() time.Duration
	// Pairing returns the machine's status in the archive's register, or nil if it is in none.
	Pairing() *register.Status
	// Keeps reports whether the store has the write with a token's incarnation and sequence, and has lost nothing since.
	Keeps(name, seq uint64) bool
	// GiveUp is for a write that the store does not keep. It reports whether the archive is sure to lack it. Whatever is acknowledged
	// afterwards makes every folder that has that write an old one.
	GiveUp(name, seq uint64) (lacks bool)
	// Local returns what the machine does for its own clients alone.
	Local() schema.Local
}

// Route is where a write is to be made.
type Route uint8

// The routes.
const (
	Here      Route = iota // this machine leads, or knows why it takes no write
	There                  // the archive's other machine does
	Undecided              // neither has the lead yet
)

// route is told whether the other machine could take over for a write.
func (r *replica) route(mayPassOn bool) Route {
	switch err, handover := r.Register.Admit(0), r.Register.Status().Handover; {
	case errors.Is(err, register.ErrFollowing), mayPassOn && handover == register.PassingOn:
		return There
	case errors.Is(err, register.ErrNotLeading), mayPassOn && handover == register.Offering:
		return Undecided
	}
	return Here
}

// Route implements Archive.
func (m *Member) Route() Route {
	if !m.paired() {
		return Here
	}
	m.renewOffer()
	if route := m.route(m.Leader != nil && m.Leader.TakesWrites()); route != There || !m.cfg.Sealed {
		return route
	}
	return Undecided // a mirror that still leads may not know of the seal
}

// Route implements Archive.
func (m *Mirror) Route() Route {
	s := m.serving.Load()
	if !s.governed() || s.Register.Status().State == register.Retired || s.Register.Status().State == register.Behind && m.Errands.Link() != 0 {
		return There
	}
	return s.route(true)
}

// Readable implements Archive.
func (m *Member) Readable() (*store.Store, uint64, error) {
	if m.queues() && m.Witness.Status().Writes {
		return m.Store, 0, nil
	}
	pending, err := m.Pending()
	return m.Store, pending, err
}

// Readable implements Archive.
func (m *Mirror) Readable() (*store.Store, uint64, error) {
	s := m.serving.Load()
	if !s.governed() {
		return nil, 0, register.ErrRetired
	}
	pending, err := s.read(m.cfg.Clock())
	return s.Store, pending, err
}

// Keeps implements Archive.
func (m *Member) Keeps(name, seq uint64) bool { return m.Holds(name, seq) && !m.Store.LostSince(seq) }

// Keeps implements Archive.
func (m *Mirror) Keeps(name, seq uint64) bool {
	s := m.serving.Load()
	return s.Store != nil && (s.holdsEntry(name, seq) || m.holdsWrite(s, name, seq)) && !s.Store.LostSince(seq)
}

// GiveUp implements Archive.
func (m *Member) GiveUp(name, seq uint64) bool {
	m.Store.OutdateOthers()
	return !m.Holds(name, seq) && knowsAllAt(m.Witness.FirstEra(), seq)
}

// GiveUp implements Archive. A mirror acknowledges only under an epoch of the register, which begins with an entry.
func (m *Mirror) GiveUp(name, seq uint64) bool {
	s := m.serving.Load()
	return s.Store != nil && !s.holdsEntry(name, seq) && !m.holdsWrite(s, name, seq) && knowsAllAt(m.lineage.Load().FirstEra(), seq)
}

// knowsAllAt reports whether a disk knows who made its write with a sequence. A new key or a salvage keeps writes, and forgets their eras.
func knowsAllAt(first manifest.Era, seq uint64) bool { return first.Start == 0 || seq > first.Start }

// Local implements Archive.
func (*Mirror) Local() schema.Local { return schema.Local{} }

// Load implements Archive.
func (m *Member) Load() time.Duration { return m.Answerer.Load() }

// Load implements Archive.
func (m *Mirror) Load() time.Duration { return m.Answerer().Load() }

// Pairing implements Archive.
func (m *Member) Pairing() *register.Status {
	if !m.paired() {
		return nil
	}
	return m.Register.Status()
}

// Pairing implements Archive.
func (m *Mirror) Pairing() *register.Status {
	if s := m.serving.Load(); s.governed() {
		return s.Register.Status()
	}
	return nil
}
