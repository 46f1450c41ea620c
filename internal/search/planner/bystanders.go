package planner

import (
	"tidewater/internal/membership/pledge"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/wire"
)

// findBystanders sets plan.bystanders, once the targets are known: the other members that may hold records, unless the
// search excludes them by name. It goes by the state of the view now, which may be later than the one that run saw.
func (el *eliminator) findBystanders(state *view.State) {
	el.state, el.pledges = state, nil
	p, excluded := el.plan, map[string]bool{}
	for _, archive := range el.Archives.Except {
		excluded[archive] = true
	}
	for _, member := range el.roster.Members {
		if _, eligible := findTarget(p.targets, member.ID); eligible || excluded[member.Archive] || int(member.ID) >= len(state.Entries) {
			continue
		}
		e := &state.Entries[member.ID]
		t := target{id: member.ID, archive: member.Archive, manifest: e.Manifest, records: e.Records, silent: !e.Fresh(el.start), watch: el.watches[member.ID]}
		if t.id != el.self && t.records == 0 && t.coveredBy(e) && (!t.silent || el.vouchedFor(t.id)) {
			continue
		}
		if member.Mirror.Key != nil {
			t.mirror, t.firstEra = el.mirror(t.id, e)
			p.mirrored = p.mirrored || t.mirror != nil
		}
		p.bystanders = append(p.bystanders, t)
	}
}

// vouchedFor reports whether a silent member's witnesses show that it has written nothing that its manifest lacks.
func (el *eliminator) vouchedFor(id wire.NodeID) bool {
	el.readPledges()
	if _, ok := el.pledges.NeverStarted(id); ok {
		return true
	}
	p, _, ok := el.pledges.Of(id)
	return ok && (p.Kind == pledge.Sealed || p.Kind == pledge.Manifest)
}
