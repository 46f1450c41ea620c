package witness

import (
	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/view"
)

// A planner knows that its roster is current by half of the members' beats. To a node whose clock is ahead, every beat
// looks old. So it asks the members instead, and dates their echoes by its own clock alone.

// callRoll polls the linked members whose beats are old, if too few are left to confirm the roster.
func (po *poller) callRoll(now clock.Instant) {
	var stale []wire.NodeID
	need := po.otherHalf()
	po.cfg.View.Read(func(v *view.State) {
		for i := range po.member.roster.Members {
			id := po.member.roster.Members[i].ID
			switch e := v.Entry(id); {
			case id == po.cfg.Self || e.Manifest == nil || po.member.roster.Excused(id):
			case e.Fresh(now):
				need--
			case po.cfg.Net.Path(id.FirstMachine()).State == wire.Up:
				stale = append(stale, id)
			}
		}
	})
	if po.calling = need > 0; po.calling {
		poll := (&message{kind: tell, asker: po.asker, sent: now.Mono}).encode()
		for _, id := range stale {
			po.cfg.Net.Send(id.FirstMachine(), wire.ForWitness, poll)
		}
	}
}

// hearRollCall notes in the view which roster a member has echoed, as of when it was asked.
func (po *poller) hearRollCall(now clock.Instant, from wire.NodeID, m *message) {
	if !po.calling || !m.current || m.asker != po.asker || m.sent == 0 || m.sent > now.Mono {
		return
	}
	po.cfg.View.Write(func(v *view.State) {
		if _, member := v.Roster.ByID(from); member {
			v.Entries[from].Echoed = &view.Echo{Asked: now.Add(m.sent - now.Mono), RosterVersion: m.roster}
		}
	})
}
