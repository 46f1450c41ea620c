package core

import (
	"errors"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/replication/witness"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// How a node and a mirror each take part in their archive's register.

// pairWait is the longest that a node which answers is not ready only because it has yet to take the lead.
const pairWait = 6 * time.Second

func (m *Member) paired() bool { return m.Witness.Status().Paired }

// Reads returns nil while the member may read its own records.
func (m *Member) Reads() error {
	_, err := m.Pending()
	return err
}

// Pending is Reads, and also returns the last entry that a read must wait for; see register.Machine.Read.
func (m *Member) Pending() (seq uint64, err error) { return m.pending(m.cfg.Clock()) }

func (m *Member) pending(now clock.Instant) (seq uint64, err error) {
	if err := m.Witness.Reads(now); err != nil || !m.paired() {
		return 0, err
	}
	return m.read(now)
}

// Holds reports whether the store has the write that was acknowledged with a token's incarnation and sequence.
func (m *Member) Holds(name, seq uint64) bool {
	return m.holdsEntry(name, seq) || m.Witness.Holds(name, seq)
}

// stillWriting reports whether any write from before the register is still on its way to the mirror or the witnesses.
func (m *Member) stillWriting() bool { return m.writing.Load() > 0 || m.Leader.Unconfirmed() }

// pairReady keeps a node that has just started from being ready until it takes writes, and its mirror could take over.
func (m *Member) pairReady() error {
	now, s := m.cfg.Clock().Mono, m.Register.Status()
	m.answeredAt.CompareAndSwap(0, int64(now))
	joining := m.Leader != nil && (m.Leader.Status().Connecting() || m.Leader.Up() && (!s.Paired || !s.InStep))
	if !m.wasReady.Load() && (s.State != register.Leading || !s.Backed || joining) && now < time.Duration(m.answeredAt.Load())+pairWait {
		return errors.New("starting: taking the lead of the archive, and bringing its mirror level")
	}
	m.wasReady.Store(true)
	return nil
}

// memberLink is a node's register.Link. The node may have dropped its mirror, and has no Leader until it has opened.
type memberLink struct{ *Member }

func (l memberLink) Up() bool         { return l.Leader != nil && l.Leader.Up() }
func (l memberLink) Send(body []byte) { l.Leader.Send(body) }
func (l memberLink) Refill()          { l.cfg.Restart(mirror.ErrBehind) }

// governed reports whether the mirror's log has a register that is open.
func (s *serving) governed() bool { return s.Register != nil && s.Register.Status().Open }

func (s *serving) pendingAtMirror(now clock.Instant) (seq uint64, err error) {
	if !s.governed() {
		return 0, nil
	}
	return s.read(now)
}

// pair gives a mirror's store a Publisher and a Register, if a steward has admitted the mirror.
func (m *Mirror) pair(s *serving) error {
	self, admitted := m.Self()
	if s.Store == nil || !admitted {
		return nil
	}
	cfg, chain := &m.cfg, m.Chain()
	owner, _ := chain.Current().ByID(self.Member())
	s.self, s.node = self, register.Archive{Alliance: chain.Current().Alliance(), First: register.KeyOf(owner.Key)}
	s.Publisher = manifest.OpenPublisher(manifest.Config{
		FS: vfs.Sub(cfg.Data, datadir.SummaryDir), Key: cfg.Key, Self: owner.ID, Ordinal: self.Ordinal(), Entropy: cfg.Entropy,
		Alliance: s.node.Alliance, Release: cfg.Release, About: cfg.About,
		Snapshot: func() manifest.Snapshot { return s.Store.Snapshot() },
		Pending:  s.Store.InheritsPending, AskPartner: s.askForTiers,
		MayVouch: func(now clock.Instant) bool { return s.Register.Status().Leased(now) },
		FirstEra: func() manifest.Era { return m.lineage.Load().FirstEra() },
		Wake:     func() { cfg.Wake(Gossiping) }, WakeMaintain: func() { cfg.Wake(Summarising) },
		WakeLapse: func() { cfg.Wake(Lapsing) }, Clock: s.archiveClock,
	}, cfg.Clock())
	current := func() *roster.Roster { return m.Chain().Current() }
	err := s.openRegister(owner, m.seeds.Uint64()|1, m.Follower, current, func(era, seq uint64) bool { return m.holdsWrite(s, era, seq) })
	if err == nil {
		m.Follower.Serve(s.Register)
		s.openShelver(owner.Key, s.authority, s.newWrite)
	}
	return err
}

// followRoster opens the mirror's parts again if the roster has given it another place. Only the Mirroring task calls it.
func (m *Mirror) followRoster() {
	s := m.serving.Load()
	if m.reseat() {
		host{m}.Opened(s.Store)
		m.cfg.Wake(Gossiping)
		m.cfg.RosterChanged(m.Chain().Current())
		return
	}
	if s.Store == nil || m.Chain() == nil || m.Chain().Current() == m.followed.Load() {
		return
	}
	self, admitted := m.Self()
	owner, _ := m.Chain().Current().ByID(self.Member())
	if admitted != (s.Publisher != nil) || admitted && (self != s.self || s.node != register.Archive{Alliance: m.Chain().Current().Alliance(), First: register.KeyOf(owner.Key)}) {
		host{m}.Opened(s.Store)
	} else {
		m.instruct()
	}
}

// unseated is as in a mirror.FollowerConfig.
func (m *Mirror) unseated() bool {
	_, admitted := m.Self()
	return m.Chain() != nil && !admitted && m.Register() == nil
}

// instruct gives the register what the roster says.
func (m *Mirror) instruct() {
	s := m.serving.Load()
	if m.Chain() == nil {
		return
	}
	r := m.Chain().Current()
	defer m.followed.Store(r)
	if owner, member := r.ByID(s.self.Member()); member && s.Register != nil {
		s.Register.SetMandate(witness.MandateOf(r, owner))
		for _, task := range [...]Task{Talking, Logging, Showing, Gossiping, Summarising} {
			m.cfg.Wake(task)
		}
	}
}

// leadIfUnjudged has a mirror take over although there is no write, if its node has been away for a lease and planners can
// neither trust the archive's manifest nor find it vouched for. Every search would otherwise ask it. Only the Witnessing task calls it.
func (m *Mirror) leadIfUnjudged(s *serving) time.Duration {
	const lookEvery = 5 * time.Second
	now, seat := m.cfg.Clock(), m.seat.Load()
	judged := seat == nil || s.judgedAt == 0 || !s.governed() || s.Register.Status().InStep
	if !judged {
		seat.View.Read(func(v *view.State) {
			_, _, judged = vouching.ReadPledges(v, now).Of(seat.Machine.Member())
			judged = judged || v.Entries[seat.Machine.Member()].Fresh(now)
		})
	}
	if judged {
		s.judgedAt = now.Mono
	} else if now.Mono >= s.judgedAt+manifest.Lease {
		_ = s.Register.Admit(0) // it refuses, and takes note
	}
	return lookEvery
}

// Register returns the mirror's part in its archive's, or nil if it has none.
func (m *Mirror) Register() *register.Machine { return m.serving.Load().Register }

// InStepUnpaired reports whether the node ships every write to the mirror. It ships none to one whose log has an open
// register, even if the roster has since replaced that mirror, so that it takes no part.
func (m *Mirror) InStepUnpaired() bool {
	s := m.serving.Load()
	if s.Register == nil && s.Store != nil {
		if open, _ := register.Inspect(s.Store.Mark()); open {
			return false
		}
	}
	return !s.governed() && s.Store != nil && m.Follower.InStep()
}

// Publisher returns the one that signs the archive's manifests while the mirror leads, or nil if it has none.
func (m *Mirror) Publisher() *manifest.Publisher { return m.serving.Load().Publisher }

// NewWrite is as for a Member. The mirror takes over if nobody leads.
func (m *Mirror) NewWrite(ops []store.Op, lined time.Duration, wake func()) *Write {
	return m.serving.Load().newWrite(ops, lined, wake)
}
