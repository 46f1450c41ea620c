package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/rules"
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
// It asks only when its caller needs an answer, and its caller hands it the echoes.
type poller struct {
	cfg     *Config
	alarm   *alarm
	member  *membership
	pledges *pledgeChain
	panel   *panel
	asker   uint64 // names this process in tells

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

func (po *poller) shows(id wire.NodeID) echoedRoster {
	if int(id) >= len(po.rosters) {
		return echoedRoster{}
	}
	return po.rosters[id]
}

// showed returns the number of the latest roster that a member has echoed, or 0 if that is later than this node's or
// across a fork.
func (po *poller) showed(id wire.NodeID) uint64 { return po.member.roster.Shared(po.shows(id).version) }

// attested is showed for a process that is known to be the member's only one. Another could go on confirming an
// earlier roster.
func (po *poller) attested(id wire.NodeID) uint64 {
	if !po.shows(id).sure {
		return 0
	}
	return po.showed(id)
}

// noteRoster records the roster that a member has echoed, if it is later than the one recorded. A recorded roster that
// this node does not have is always replaced, since new stewards can drop it.
func (po *poller) noteRoster(now clock.Instant, id wire.NodeID, m *message) {
	po.rosters = append(po.rosters, make([]echoedRoster, max(int(id)+1-len(po.rosters), 0))...)
	e := &po.rosters[id]
	old := *e
	if m.roster > e.version || m.roster == e.version && !m.unsure || !po.member.roster.Includes(e.version) {
		e.version, e.sure = m.roster, !m.unsure
	}
	if !m.unsure && !m.beside {
		e.everywhere = m.roster
	}
	if e.asked = po.member.roster.Version(); *e != old {
		e.changedAt = now.Mono
	}
	e.heardAt = now.Mono
}

// poll asks up to count of the members for which known gives a roster before oldest, and
// up to dials of those whose link is not up. Their echoes also bring whatever stamps they hold.
func (po *poller) poll(now clock.Instant, known func(wire.NodeID) uint64, oldest uint64, count, dials int) {
	if now.Mono >= po.nextPoll {
		po.nextPoll = now.Mono + pollEvery
		members := po.member.roster.Members
		for left := len(members); left > 0 && count > 0; left-- {
			po.lastPoll = (po.lastPoll + 1) % len(members)
			id := members[(int(po.cfg.Self)+len(members)-po.lastPoll)%len(members)].ID
			if id == po.cfg.Self || known(id) >= oldest || po.rests(now, id) {
				continue
			}
			if po.panel.contact(id) == nil {
				if po.cfg.Net.Path(id.FirstMachine()).State != wire.Up {
					if dials--; dials < 0 {
						continue
					}
				}
				count--
			}
			po.question(id)
		}
	}
	po.alarm.dueBy(po.nextPoll)
}

// rests reports whether a member is to be left alone for now. One that keeps giving the same answer is asked again after half
// as long as it has done so, and after restMost at the latest.
func (po *poller) rests(now clock.Instant, id wire.NodeID) bool {
	e := po.shows(id)
	return e.asked == po.member.roster.Version() && now.Mono < e.heardAt+min((e.heardAt-e.changedAt)/2, restMost)
}

// question asks a member for an echo. If the member is one of this node's witnesses, the next tell does the asking.
func (po *poller) question(id wire.NodeID) {
	if c := po.panel.contact(id); c != nil {
		c.ask()
		return
	}
	po.cfg.Net.Send(id.FirstMachine(), wire.ForWitness, (&message{kind: tell, asker: po.asker}).encode())
}

// questionAll asks some members, if a poll is due.
func (po *poller) questionAll(now clock.Instant, ids []wire.NodeID) {
	if now.Mono >= po.nextPoll {
		po.nextPoll = now.Mono + pollEvery
		for _, id := range ids {
			po.question(id)
		}
	}
}

// stored reports whether so many members store roster n or a later one that no earlier roster can pass for current, to
// a planner or to an old copy of this node's folder. Until then it polls the members.
//
// A member publishes a pledge only after it has established the same for the roster that admitted it. So rosters before
// that one, whose members may be mostly gone, are not counted again. A pledge from one side of a fork shows nothing of the merged roster.
func (po *poller) stored(now clock.Instant, n uint64) (stored bool) {
	first := po.pledges.lastSettled()
	po.cfg.View.Read(func(v *view.State) {
		for i := range po.member.roster.Members {
			m := &po.member.roster.Members[i]
			held := v.Entry(m.ID).Manifest
			if held != nil && held.Standing.Own != nil && max(m.BeganWith(), po.member.roster.Shared(held.Roster)) >= m.Admitted {
				first = max(first, m.Admitted)
			}
		}
		stored = po.member.roster.Supersedes(first, n, func(m *roster.Member) uint64 { return po.stores(v, m) })
	})
	if !stored {
		po.poll(now, po.attested, po.member.roster.Number, pollDials, pollDials)
	}
	return stored
}

// outgrewJuries reports whether no planner can go by the jury of an earlier roster. None can once no such roster passes for current, which
// after a fork takes every member. Nor can any once too few keys are left on those rosters to carry a closing, whatever their juries are.
func (po *poller) outgrewJuries(now clock.Instant) bool {
	r := po.member.roster
	if po.stored(now, r.Number) {
		return true
	}
	strays := po.member.removedMembers() + len(po.cfg.Chain.DroppedKeys())
	po.cfg.View.Read(func(v *view.State) {
		for i := range r.Members {
			m := &r.Members[i]
			if m.Namesake { // a merge has left another out
				strays++
			}
			if m.ID != po.cfg.Self && max(r.Shared(v.Entry(m.ID).Stored), po.attested(m.ID)) < r.Number {
				strays++
			}
		}
	})
	return strays <= rules.MostStrays()
}

// stores returns the highest roster that a member is known to store.
func (po *poller) stores(v *view.State, m *roster.Member) uint64 {
	if m.ID == po.cfg.Self {
		return po.member.roster.Number
	}
	return max(po.member.roster.Shared(v.Entry(m.ID).Stored), po.attested(m.ID), m.BeganWith())
}

// announced reports whether every member stores the roster that admits this node, or announceWait has passed since the
// first call, after which the others doubt their own. Only then may the node write: a member that takes an earlier
// roster for current would call a search complete without this node's records. It takes an echo, since a manifest does
// not tell whether the original of a cloned member is still answering.
func (po *poller) announced(now clock.Instant) bool {
	admitted, count := po.member.self().Admitted, pollDials
	if po.announcedAt == 0 { // all that are linked are asked at once, and then a few at a time
		po.announcedAt, po.nextPoll, count = now.Mono+announceWait, now.Mono, len(po.member.roster.Members)
	}
	if po.pledges.settled(admitted) || now.Mono >= po.announcedAt {
		return true
	}
	stores := func(id wire.NodeID) uint64 {
		m, _ := po.member.roster.ByID(id)
		if id == po.cfg.Self {
			return admitted
		}
		return max(po.member.roster.Shared(po.shows(id).everywhere), m.BeganWith())
	}
	lagging := slices.ContainsFunc(po.member.roster.Members, func(m roster.Member) bool { return stores(m.ID) < admitted })
	if lagging {
		po.poll(now, po.onlyStuck(now, stores, admitted), admitted, count, pollDials)
	}
	return !lagging
}

// onlyStuck narrows a poll that needs every member to one that keeps giving the same answer, if there is one, since no other's
// can end the wait meanwhile. After a loss of power all do so for about 20 s.
func (po *poller) onlyStuck(now clock.Instant, known func(wire.NodeID) uint64, oldest uint64) func(wire.NodeID) uint64 {
	members := po.member.roster.Members
	stuck := slices.IndexFunc(members, func(m roster.Member) bool {
		e := po.shows(m.ID)
		return known(m.ID) < oldest && e.heardAt-e.changedAt >= 2*restMost && now.Mono < e.heardAt+2*restMost
	})
	return func(id wire.NodeID) uint64 {
		if stuck >= 0 && id != members[stuck].ID {
			return oldest
		}
		return known(id)
	}
}
