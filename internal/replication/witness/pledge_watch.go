package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

const (
	// watchEvery is the interval between watches (see watch).
	watchEvery = 10 * time.Second
	// replaceAfter is how long a witness may stay silent, on top of the lease.
	replaceAfter = 30 * time.Second
)

// watch does the periodic work that is not urgent: it syncs the mark and the heard file, pokes witnesses that are
// behind, chooses replacements for silent, unreachable or badly placed ones, and may request a scan.
func (w *Witness) watch(now clock.Instant) {
	w.nextWatch = now.Mono + watchEvery
	// A failed sync here loses nothing that was promised, and a failing disk shows at the next save or write.
	_, _ = w.mark.sync(), w.wards.heard.sync()
	if w.phase != checked || !w.begun() || !w.paired() && w.outversioned(now) {
		return
	}
	if !w.vouched {
		w.wards.boundAmnesia()
	}
	own := w.pledges.own()
	if w.mover.moving(now) {
		return
	}
	w.successors, w.wishedAt = nil, 0
	w.cfg.View.Read(func(v *view.State) { w.placer.FindSite(v, w.member.roster, w.question) })
	w.callRoll(now)
	w.cfg.View.Read(func(v *view.State) {
		var kept []wire.NodeID
		hurries := dwindling(now, v, w.cfg.Net, own.Witnesses)
		for _, c := range w.panel.contacts {
			e := v.Entry(c.id)
			if e.Fresh(now) {
				c.silentSince = now.Mono
				if _, vouches := e.Manifest.Standing.Holds(w.cfg.Self); !vouches {
					c.poke()
				}
			}
			if w.cfg.Net.Path(c.id.FirstMachine()).State != wire.Down {
				c.apartSince = now.Mono
			} else if hurries {
				continue
			}
			// Two members behind NAT hear of each other by gossip, and never connect.
			if slices.Contains(own.Witnesses, c.id) && now.Mono-c.silentSince < replaceAfter && now.Mono-c.apartSince < manifest.Lease+replaceAfter {
				kept = append(kept, c.id)
			}
		}
		w.chooseSuccessors(now, v, kept)
	})
}

// dwindling reports whether a large alliance's members are going one by one, and have left a node no witness to spare. It then
// replaces those out of reach without the usual wait. When many go together, as when a site is cut off, they may be back at once.
func dwindling(now clock.Instant, v *view.State, net wire.Net, witnesses []wire.NodeID) bool {
	down := slices.DeleteFunc(slices.Clone(witnesses), func(id wire.NodeID) bool { return net.Path(id.FirstMachine()).State != wire.Down })
	silent := func(id wire.NodeID) bool { return !v.Entry(id).Fresh(now) }
	if !placement.HasJuries(v.Roster) || len(witnesses) < pledge.MaxWitnesses || len(witnesses)-len(down) != rules.WriteQuorum(len(witnesses)) || !slices.ContainsFunc(down, silent) {
		return false
	}
	const together = 3 * time.Minute
	lately := 0
	for i := range v.Entries {
		e := &v.Entries[i]
		if age := now.Age(e.Vouched); e.Manifest != nil && age < together && (age >= falterAfter || net.Path(wire.NodeID(i).FirstMachine()).State == wire.Down) {
			lately++
		}
	}
	return 5*lately < v.Roster.Voters()
}

// chooseSuccessors sets w.successors if the witnesses should change. Where no other member can take a silent one's place, the set
// shrinks, so that the node can bear the loss of one more. It grows again as members return.
func (w *Witness) chooseSuccessors(now clock.Instant, v *view.State, kept []wire.NodeID) {
	own := w.pledges.own()
	next, due := w.placer.Choose(now, v, w.member.roster, w.member.origin(), slices.DeleteFunc(slices.Clone(kept), w.member.roster.Excused))
	if !due {
		return
	}
	if len(kept) < rules.WriteQuorum(len(own.Witnesses)) {
		w.shrinksFrom = now.Mono + replaceAfter // it may be this node that is cut off, and the others are not all heard again at once
	}
	size, least := len(own.Witnesses), len(own.Witnesses)
	if now.Mono >= w.shrinksFrom {
		size, least = rules.ShrunkSize(size, len(next)), pledge.MinWitnesses
	}
	fill := func(size int, excused bool) {
		for _, c := range w.panel.contacts {
			if len(next) < size && w.member.roster.Excused(c.id) == excused && slices.Contains(own.Witnesses, c.id) && !slices.Contains(next, c.id) {
				next = append(next, c.id)
			}
		}
	}
	fill(size, false)
	fill(least, true) // a witness that has become part-time stays only where the node cannot do without
	if slices.Sort(next); !slices.Equal(next, own.Witnesses) {
		w.successors = &next
	}
	awaited := func(m roster.Member) bool {
		e := v.Entry(m.ID)
		return m.ID != w.cfg.Self && !w.member.roster.Excused(m.ID) && !slices.Contains(next, m.ID) && (e.Manifest == nil || e.Fresh(now))
	}
	if len(next) < pledge.MaxWitnesses && slices.ContainsFunc(w.member.roster.Members, awaited) {
		w.nextWatch = now.Mono + retryMost // a newcomer is about to start
	}
}
