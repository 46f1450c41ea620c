package core

import (
	"errors"
	"math"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
)

// openLeader notes this start in the data folder's history, and begins to ship to the mirror if there is one.
func (m *Member) openLeader() error {
	cfg := &m.cfg
	if cfg.Mirror == nil {
		return mirror.RunAlone(cfg.Data, cfg.Entropy, m.Store.Seq())
	}
	acknowledged, err := witness.ReadAcknowledged(cfg.Home)
	if err != nil {
		return err
	}
	m.Leader, err = mirror.NewLeader(mirror.LeaderConfig{
		Data: cfg.Data, Store: m.Store, Mirror: cfg.Mirror, Entropy: cfg.Entropy, About: cfg.About, Acknowledged: acknowledged.Seq(),
		Standing: m.standing, GoingBack: m.goingBack, Met: m.Witness.MirrorMet, Roster: cfg.Chain.Current, Log: cfg.Log,
		Mirrored: func() uint64 { return m.Register.Status().Mirrored },
		Wake:     func() { cfg.Wake(Mirroring) },
		Changed:  func() { cfg.Wake(Witnessing); m.changed() },
		Stop: func(cause error) {
			if errors.Is(cause, mirror.ErrBehind) {
				cfg.Restart(cause)
			} else {
				cfg.Stop(cause)
			}
		},
	})
	m.Leader.Serve(m.Register)
	return err
}

// goingBack is as in a mirror.LeaderConfig. A node that is stranded or leads may need its mirror to go on.
func (m *Member) goingBack() bool {
	state := m.Register.Status().State
	return state != register.Stranded && !state.Leads() && m.acceptsLoss()
}

// disowned reports whether a machine of this archive is neither the node nor the mirror in its settings. A steward's word alone gives it no rights.
func (m *Member) disowned(id wire.MachineID) bool {
	if id.Member() != m.Self.ID || id == m.Machine {
		return false
	}
	if m.cfg.Mirror == nil {
		return true
	}
	named, admitted := m.cfg.Chain.Current().MachineOf(m.cfg.Mirror)
	return !admitted || id != named
}

// lead is the Mirroring task: it ships to the mirror, and sends the replies that waited for its receipts.
func (m *Member) lead() time.Duration {
	if m.Leader == nil {
		if deadline, pending := m.Answerer.Release(m.cfg.Clock().Mono); pending {
			return deadline
		}
		return Idle
	}
	wait := m.Leader.Tick(m.cfg.Clock())
	if deadline, pending := m.Answerer.Release(m.cfg.Clock().Mono); pending {
		if s := m.Leader.Status(); s.Problem != nil && !s.Connecting() {
			m.Witness.OutdateMirror(m.Store.Seq())
		}
		return min(wait, deadline)
	}
	return wait
}

// showable returns the last write that a read may show.
func (m *Member) showable() uint64 {
	switch {
	case m.Witness.Status().Parting:
		return 0
	case m.Leader == nil:
		return math.MaxUint64
	}
	return m.Leader.Showable()
}

func (m *Member) standing() mirror.Standing {
	status := m.Witness.Status()
	checked := status.Answers && (!status.Paired || m.Register.Status().State.Leads())
	return mirror.Standing{
		Checked: checked, Unleased: !m.Witness.IsCurrent(m.cfg.Clock()), Paired: status.Paired, Second: status.Second, Named: status.MirrorNamed, ShowsAlone: status.ShowsAlone,
		WentBack: status.WentBack, Outrun: status.Outrun, Saves: m.Witness.Stats().Saves,
	}
}

func (m *Member) mirrorLevel() (level bool, saves uint64) {
	if m.Leader == nil {
		return false, 0
	}
	s := m.Leader.Status()
	return s.Level, s.Saves
}

// mirrorStraight asks for an answer to the current roster, since the link to a mirror that has gone silent stays up for seconds.
func (m *Member) mirrorStraight() bool {
	return m.Leader != nil && m.Leader.Straight() && m.Leader.Status().Roster == m.cfg.Chain.Current().Version()
}

// wakeLeader has the Leader look at a standing or a roster that has changed. Only the Witnessing task calls it.
func (m *Member) wakeLeader() {
	if parting := m.Witness.Status().Parting; parting != m.parting { // which releases the reads that waited
		m.parting = parting
		m.cfg.Wake(Mirroring)
	}
	if m.Leader == nil {
		return
	}
	if now := (told{m.standing(), m.cfg.Chain.Current().Version()}); now != m.told {
		m.told = now
		m.cfg.Wake(Mirroring)
	}
}

// told is what the Leader was last woken for.
type told struct {
	mirror.Standing
	roster uint64
}

// mirrorReady keeps a node that has just started from being ready until it takes writes, and its mirror answers for it.
// A mirror that is away or being filled is not waited for.
func (m *Member) mirrorReady() error {
	if m.Leader == nil || m.wasReady.Load() {
		return nil
	}
	if s := m.Leader.Status(); s.Connecting() || s.Awaited && s.Problem == nil && (!s.Level || m.Witness.Status().MirrorDue) {
		return errors.New("starting: bringing the mirror level, and having the witnesses store that it is")
	}
	m.wasReady.Store(true)
	return nil
}
