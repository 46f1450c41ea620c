package planner

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// findBystanders sets plan.bystanders, once the targets are known: the other members that may hold records, among the
// archives that the search covers. It goes by the state of the view now, which may be later than the one that run saw.
func (el *eliminator) findBystanders(state *view.State) {
	el.state, el.pledges = state, nil
	p := el.plan
	for _, archive := range el.Archives.Of(el.roster.Archives()) {
		member, _ := el.roster.ByArchive(archive)
		if _, eligible := findTarget(p.targets, member.ID); eligible || int(member.ID) >= len(state.Entries) {
			continue
		}
		e := &state.Entries[member.ID]
		t := target{id: member.ID, archive: member.Archive, manifest: e.Manifest, records: e.Records, silent: !e.Fresh(el.start), watch: el.watches[member.ID]}
		if t.id != el.self && t.records == 0 && t.coveredBy(e) && el.isEmpty(e.Manifest) && (!t.silent || el.vouchedFor(t.id)) {
			continue
		}
		t.copies = el.copiesOf(member, e)
		p.bystanders = append(p.bystanders, t)
	}
}

// isEmpty goes by what a manifest proves, since its count of records is only an estimate.
func (el *eliminator) isEmpty(m *manifest.Manifest) bool {
	return m == nil || el.pruner.Judge(m, el.cfg.Layers).Cause == manifest.Empty
}

// vouchedFor reports whether a silent member's witnesses show that it has written nothing that its manifest lacks.
func (el *eliminator) vouchedFor(id wire.NodeID) bool {
	el.readPledges()
	if _, ok := el.pledges.NeverWrote(id); ok {
		return true
	}
	p, _, ok := el.pledges.Of(id)
	return ok && p.Kind.KeepsToManifest()
}
