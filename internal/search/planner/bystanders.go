package planner

import (
	"tidewater/internal/base/wire"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// weighed returns the members whose records count towards the weights of words, in order of id: the searched ones that
// may have any, be they targets or bystanders. It goes by the state of the view now, which may be later than the one that run saw.
func (el *eliminator) weighed(state *view.State, ids []wire.NodeID) []target {
	el.state, el.pledges = state, nil
	members := make([]target, 0, len(ids))
	for _, id := range ids {
		if el.searched != nil && !el.searched[id] || int(id) >= len(state.Entries) {
			continue
		}
		e := &state.Entries[id]
		t := target{id: id, manifest: e.Manifest, records: e.Records, silent: !e.Fresh(el.start), watch: el.watches[id]}
		if t.id != el.self && t.records == 0 && t.coveredBy(e) && el.isEmpty(e.Manifest) && (!t.silent || el.vouchedFor(t.id)) {
			continue
		}
		member, _ := el.roster.ByID(id)
		t.archive, t.copies = member.Archive, el.copiesOf(member, e)
		members = append(members, t)
	}
	return members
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
