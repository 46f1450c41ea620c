package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

const (
	pollEvery = 500 * time.Millisecond
	restMost  = 2 * time.Second
	// pollDials is the most members without a link that one poll asks, since each may cost a handshake.
	pollDials = 8
	// announceWait outlasts every beat by which a planner can have confirmed an earlier roster.
	announceWait = manifest.Lease + time.Second
)

// poller finds out which roster each member stores. Manifests tell that too, but a recovering member signs none.
type poller struct {
	rosters     []echoedRoster // by ID
	sample      []wire.NodeID  // see drawSample
	calling     bool           // see callRoll
	nextPoll    time.Duration
	lastPoll    int           // a position in the roster
	announcedAt time.Duration // zero until enough members have stored the node's admission
}

// echoedRoster is the latest roster that a member has echoed to this process.
type echoedRoster struct {
	version uint64
	sure    bool // the process that echoed it was not unsure; see voice
	// everywhere is the last roster that it echoed while no other process with its key could be answering clients.
	everywhere uint64
	// asked is this node's roster at the last echo, which came at heardAt. All of these have been the same since changedAt.
	asked              uint64
	heardAt, changedAt time.Duration
}

func (p *poller) shows(id wire.NodeID) echoedRoster {
	if int(id) >= len(p.rosters) {
		return echoedRoster{}
	}
	return p.rosters[id]
}

// showed returns the number of the latest roster that a member has echoed, or 0 if that is later than this node's or
// across a fork.
func (w *Witness) showed(id wire.NodeID) uint64 { return w.member.roster.Shared(w.shows(id).version) }

// attested is showed for a process that is known to be the member's only one. Another could go on confirming an
// earlier roster.
func (w *Witness) attested(id wire.NodeID) uint64 {
	if !w.shows(id).sure {
		return 0
	}
	return w.showed(id)
}

// noteRoster records the roster that a member has echoed, if it is later than the one recorded. A recorded roster that
// this node does not have is always replaced, since new stewards can drop it.
func (w *Witness) noteRoster(now clock.Instant, id wire.NodeID, m *message) {
	w.rosters = append(w.rosters, make([]echoedRoster, max(int(id)+1-len(w.rosters), 0))...)
	e := &w.rosters[id]
	old := *e
	if m.roster > e.version || m.roster == e.version && !m.unsure || !w.member.roster.Includes(e.version) {
		e.version, e.sure = m.roster, !m.unsure
	}
	if !m.unsure && !m.beside {
		e.everywhere = m.roster
	}
	if e.asked = w.member.roster.Version(); *e != old {
		e.changedAt = now.Mono
	}
	e.heardAt = now.Mono
}

// poll asks up to count of the members for which known gives a roster before oldest, and
// up to dials of those whose link is not up. Their echoes also bring whatever stamps they hold.
func (w *Witness) poll(now clock.Instant, known func(wire.NodeID) uint64, oldest uint64, count, dials int) {
	if now.Mono >= w.nextPoll {
		w.nextPoll = now.Mono + pollEvery
		members := w.member.roster.Members
		for left := len(members); left > 0 && count > 0; left-- {
			w.lastPoll = (w.lastPoll + 1) % len(members)
			id := members[(int(w.cfg.Self)+len(members)-w.lastPoll)%len(members)].ID
			if id == w.cfg.Self || known(id) >= oldest || w.rests(now, id) {
				continue
			}
			if w.panel.contact(id) == nil {
				if w.cfg.Net.Path(id.FirstMachine()).State != wire.Up {
					if dials--; dials < 0 {
						continue
					}
				}
				count--
			}
			w.question(id)
		}
	}
	w.alarm.dueBy(w.nextPoll)
}

// rests reports whether a member is to be left alone for now. One that keeps giving the same answer is asked again after half
// as long as it has done so, and after restMost at the latest.
func (w *Witness) rests(now clock.Instant, id wire.NodeID) bool {
	e := w.shows(id)
	return e.asked == w.member.roster.Version() && now.Mono < e.heardAt+min((e.heardAt-e.changedAt)/2, restMost)
}

// question asks a member for an echo. If the member is one of this node's witnesses, the next tell does the asking.
func (w *Witness) question(id wire.NodeID) {
	if c := w.panel.contact(id); c != nil {
		c.poked = true
		return
	}
	w.cfg.Net.Send(id.FirstMachine(), wire.ForWitness, (&message{kind: tell, asker: w.wards.nonce}).encode())
}

// stored reports whether so many members store roster n or a later one that no earlier roster can pass for current, to
// a planner or to an old copy of this node's folder. Until then it polls the members.
//
// A member publishes a pledge only after it has established the same for the roster that admitted it. So rosters before
// that one, whose members may be mostly gone, are not counted again.
func (w *Witness) stored(now clock.Instant, n uint64) (stored bool) {
	first := roster.NumberOf(w.state.Settled)
	w.cfg.View.Read(func(v *view.State) {
		for i := range w.member.roster.Members {
			m := &w.member.roster.Members[i]
			if held := v.Entry(m.ID).Manifest; held != nil && held.Standing.Own != nil {
				first = max(first, m.Admitted)
			}
		}
		stored = w.member.roster.Supersedes(first, n, func(m *roster.Member) uint64 { return w.stores(v, m) })
	})
	if !stored {
		w.poll(now, w.attested, w.member.roster.Number, pollDials, pollDials)
	}
	return stored
}

// stores returns the highest roster that a member is known to store.
func (w *Witness) stores(v *view.State, m *roster.Member) uint64 {
	if m.ID == w.cfg.Self {
		return w.member.roster.Number
	}
	return max(w.member.roster.Shared(v.Entry(m.ID).Stored), w.attested(m.ID), m.Admitted)
}

// announced reports whether every member stores the roster that admits this node, or announceWait has passed since the
// first call, after which the others doubt their own. Only then may the node write: a member that takes an earlier
// roster for current would call a search complete without this node's records. It takes an echo, since a manifest does
// not tell whether the original of a cloned member is still answering.
func (w *Witness) announced(now clock.Instant) bool {
	admitted, count := w.member.self().Admitted, pollDials
	if w.announcedAt == 0 { // all that are linked are asked at once, and then a few at a time
		w.announcedAt, w.nextPoll, count = now.Mono+announceWait, now.Mono, len(w.member.roster.Members)
	}
	if w.pledges.settled(admitted) || now.Mono >= w.announcedAt {
		return true
	}
	stores := func(id wire.NodeID) uint64 {
		m, _ := w.member.roster.ByID(id)
		return max(w.member.roster.Shared(w.shows(id).everywhere), m.Admitted)
	}
	lagging := slices.ContainsFunc(w.member.roster.Members, func(m roster.Member) bool { return stores(m.ID) < admitted })
	if lagging {
		w.poll(now, stores, admitted, count, pollDials)
	}
	return !lagging
}
