package sim

import (
	"slices"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/witness"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// stored returns what the running node's store holds for an id.
func (n *Node) stored(id string) []byte {
	snap := n.process.Store.Snapshot()
	defer snap.Release()
	body, ok, err := snap.Get(id)
	if err != nil {
		n.world.violate("%s cannot read %s: %v", n.Archive, id, err)
	}
	if !ok {
		return nil
	}
	return body
}

// auditSaved checks, at a start, that the store holds exactly the writes that reached this disk.
func (n *Node) auditSaved() {
	allowed := map[string][]*record.Record{}
	for _, id := range n.ids {
		allowed[id] = []*record.Record{nil}
	}
	for _, write := range n.disk.writes {
		for _, v := range write.values {
			if write.durable {
				allowed[v.id] = nil
			}
			allowed[v.id] = append(allowed[v.id], v.record)
		}
	}
	for _, id := range n.ids {
		if body := n.stored(id); !slices.ContainsFunc(allowed[id], sameRecord(body)) {
			n.world.violate("%s did not save %s: it holds %q", n.Archive, id, body)
		}
	}
}

// lostWitnesses reports whether the node's witnesses were reset, or so many members removed as could be most of them.
func (n *Node) lostWitnesses() bool {
	w := n.world
	return n.unheard || 2*(len(w.Nodes)-len(w.members())) > min(w.founders-1, pledge.MaxWitnesses)
}

// lacks reports whether a write was acknowledged, is not on the node's disk, and has not been given up.
func (n *Node) lacks(write *Write) bool {
	return write.acked != never && !write.forgiven && !slices.Contains(n.disk.writes, write)
}

// auditCurrent checks a node that has just begun to answer. If it lacks acknowledged
// writes with good reason, the model goes on from its disk, as from a new write.
func (n *Node) auditCurrent(incarnation uint64) {
	w, alone := n.world, len(n.process.chain.Current().Members) == 1
	for _, write := range n.writes {
		if !n.lacks(write) {
			continue
		}
		if !n.disk.accepting && (write.marked || (write.settled || write.witnessed && !alone) && !n.unheard && !w.tooManyOld(n)) {
			w.violate("%s answers from a disk that lacks write %v", n.Archive, write.Token)
		}
		write.forgiven, write.forgivenAt = true, w.now
	}
	if incarnation <= n.incarnation && !n.amnesic() {
		w.violate("the incarnation of %s went from %d to %d", n.Archive, n.incarnation, incarnation)
	}
	n.disk.accepting, n.incarnation = false, incarnation
	n.orphaned, n.process.alone = n.lostWitnesses(), alone
	for _, write := range n.writes {
		held := n.process.Witness.Holds(write.Token.Incarnation, write.Token.Seq)
		if write.acked != never && held != slices.Contains(n.disk.writes, write) {
			w.violate("%s says %v of holding write %v", n.Archive, held, write.Token)
		}
	}
	// A mirror may lack a write that was never acknowledged, so the node's store does not settle those.
	if n.restored && (n.mirrors == nil || slices.ContainsFunc(n.writes, func(write *Write) bool { return write.forgiven })) {
		n.rebase()
	}
}

// rebase makes whatever the store holds the newest value of each id.
func (n *Node) rebase() {
	write := &Write{Node: n, began: n.world.now, acked: n.world.now}
	for _, id := range n.ids {
		same := sameRecord(n.stored(id))
		v := idValue{id: id}
		if i := slices.IndexFunc(n.values[id], func(v value) bool { return same(v.record) }); i >= 0 {
			v.record = n.values[id][i].record
		}
		if !same(n.values[id][len(n.values[id])-1].record) {
			write.values = append(write.values, v)
		}
	}
	n.add(write)
}

// amnesic reports whether the node may have used an incarnation twice. That takes a
// whole machine rolled back, and either witnesses that cannot tell it so, or writing before they have.
func (n *Node) amnesic() bool {
	return n.rolledBack && (n.unheard || n.wroteUnchecked || n.world.founders == 1 || n.world.othersRestored(n))
}

// tooManyOld reports whether more of the other members have had old disks than the node's quorums bear beside its own:
// one if it has always had six witnesses, and otherwise none.
func (w *World) tooManyOld(n *Node) bool {
	borne := 0
	if w.founders-(len(w.Nodes)-len(w.members())) > pledge.MaxWitnesses {
		borne = 1
	}
	for _, other := range w.Nodes {
		if other != n && other.restored {
			borne--
		}
	}
	return borne < 0
}

func (w *World) othersRestored(n *Node) bool {
	return slices.ContainsFunc(w.Nodes, func(other *Node) bool { return other != n && (other.restored || other.removed) })
}

// auditPledges checks every pledge that the node could judge by, without waiting for its owner to fall silent.
func (n *Node) auditPledges() {
	if !n.Running() || n.removed {
		return
	}
	w, now := n.world, n.process.clock()
	n.process.View.Read(func(v *view.State) {
		pledges := witness.ReadPledges(v, now)
		for _, owner := range w.members() {
			id, known := owner.idIn(v.Roster)
			p, asOf, ok := pledges.Of(id)
			var allows func(*record.Record) bool
			switch emptyAsOf, empty := pledges.NeverStarted(id); {
			case !known:
				continue
			case empty:
				asOf, allows = emptyAsOf, func(*record.Record) bool { return false }
			case ok && p.Kind == pledge.Area:
				allows = func(r *record.Record) bool { return p.Allows(r.Shape) }
			case ok && p.Kind != pledge.Anything:
				allows = func(r *record.Record) bool { return n.process.covers(v.Entries[id].Manifest, r) }
			default:
				continue
			}
			for _, id := range owner.ids {
				allowed := func(r *record.Record) bool { return r == nil || allows(r) }
				if !slices.ContainsFunc(owner.possible(id, w.now-now.Age(asOf), nil), allowed) {
					w.violate("%s trusts a pledge of %s which does not cover %s", n.Archive, owner.Archive, id)
				}
			}
		}
	})
}

// covers reports whether a manifest leaves its owner eligible for a search of a record's id and time.
func (p *process) covers(m *manifest.Manifest, r *record.Record) bool {
	probe := manifest.NewPruner(query.All(query.AnyID(r.ID), query.Overlapping(r.Span)), query.Page{})
	return !probe.Judge(m, p.Gossip.Layers()).RuledOut()
}

// auditVersions checks that no version in the view has gone back.
func (p *process) auditVersions() {
	p.View.Read(func(v *view.State) {
		p.versions = append(p.versions, make([]manifest.Version, len(v.Entries)-len(p.versions))...)
		for _, m := range v.Roster.Members {
			version := v.Entries[m.ID].Version
			if version < p.versions[m.ID] {
				p.node.world.violate("%s saw the version of %s fall from %d to %d", p.node.Archive, m.Archive, p.versions[m.ID], version)
			}
			p.versions[m.ID] = version
		}
	})
}
