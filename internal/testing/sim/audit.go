package sim

import (
	"bytes"
	"slices"

	"tidewater/internal/membership/pledge"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/storage/entry"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// stored returns what the running node's store holds for an id.
func (n *Node) stored(id string) []byte {
	defer n.throughAttic()()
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
	if n.disk.uncopied != nil && n.unsaved(n.disk.writes) != "" {
		n.disk.writes = *n.disk.uncopied
	}
	n.disk.uncopied = nil
	if id := n.unsaved(n.disk.writes); id != "" {
		n.world.violate("%s did not save %s: it holds %q", n.Archive, id, n.stored(id))
	}
	n.auditEntries()
}

// auditEntries checks the node's word on each acknowledged entry against the records in its store.
func (n *Node) auditEntries() {
	for _, write := range n.writes {
		if !write.registered || write.acked == never || write.Err != nil || write.forgiven {
			continue
		}
		says := n.has(write)
		for i, v := range write.values {
			last := !slices.ContainsFunc(write.values[i+1:], func(other idValue) bool { return other.id == v.id })
			pending := n.hasPending(write.Token.Seq, v)
			if says && last && !pending && !n.showsSince(write, v.id) || !says && v.record != nil && (pending || sameRecord(n.stored(v.id))(v.record)) {
				n.world.violate("%s says %v of holding entry %v, and has %s as %q", n.Archive, says, write.Token, v.id, n.stored(v.id))
			}
		}
	}
}

// hasPending reports whether the log has a pending entry at seq that gives an id a value.
func (n *Node) hasPending(seq uint64, v idValue) bool {
	entries, _ := n.process.Store.Entries(n.process.Store.Seq()) // those are always at hand
	return slices.ContainsFunc(entries, func(e entry.Entry) bool {
		deleted, _ := store.DeletedBy(e) // after an error it deletes nothing
		return e.Seq == seq && (v.record == nil && slices.Contains(deleted, v.id) || v.record != nil && bytes.Contains(e.Body, v.record.JSON))
	})
}

// showsSince reports whether the store has an id as a write has left it, or a later one.
func (n *Node) showsSince(write *Write, id string) bool {
	return slices.ContainsFunc(n.backTo(id, func(other *Write) bool { return other == write }), sameRecord(n.stored(id)))
}

// unsaved returns an id for which the store does not hold what some writes leave, or "".
func (n *Node) unsaved(writes []*Write) string {
	allowed := map[string][]*record.Record{}
	for _, id := range n.ids {
		allowed[id] = []*record.Record{nil}
	}
	for _, write := range writes {
		for _, v := range write.values {
			if write.durable {
				allowed[v.id] = nil
			}
			allowed[v.id] = append(allowed[v.id], v.record)
		}
	}
	settled := map[string]uint64{} // the last acknowledged entry of each id that the store says it shows
	for _, write := range n.writes {
		if write.registered && write.acked != never && write.Err == nil && !write.forgiven && write.Token.Seq <= n.process.Store.Seq() && n.has(write) {
			for _, v := range write.values {
				allowed[v.id], settled[v.id] = nil, max(settled[v.id], write.Token.Seq)
			}
		}
	}
	for _, write := range n.writes {
		for _, v := range write.values {
			if write.Token.Seq >= settled[v.id] && (write.registered || settled[v.id] > 0) {
				allowed[v.id] = append(allowed[v.id], v.record)
			}
		}
	}
	for _, id := range n.ids {
		if !slices.ContainsFunc(allowed[id], sameRecord(n.stored(id))) {
			return id
		}
	}
	return ""
}

// lacks reports whether a write was acknowledged, is not on the node's disk, and has not been given up.
func (n *Node) lacks(write *Write) bool {
	return write.acked != never && !write.forgiven && !n.has(write)
}

// auditCurrent checks a node that has just begun to answer. If it lacks acknowledged
// writes with good reason, the model goes on from its disk, as from a new write.
func (n *Node) auditCurrent(incarnation uint64) {
	w, p := n.world, n.process
	n.auditEntries()
	for _, write := range n.writes {
		if !n.lacks(write) {
			continue
		}
		if !n.disk.accepting && (write.marked || !write.traces.hidden(p)) {
			w.violate("%s answers from a disk that lacks write %v", n.Archive, write.Token)
		}
		write.forgiven, write.forgivenAt, n.forgaveAt = true, w.now, w.now
	}
	// Three things show an earlier incarnation: the mark, the witnesses, and a clock that has reached it.
	if incarnation <= n.incarnation {
		if n.repeated = true; n.startMarked || !n.start.hidden(p) || p.tick > n.incarnation {
			w.violate("the incarnation of %s went from %d to %d", n.Archive, n.incarnation, incarnation)
		}
	}
	if n.disk.accepting {
		n.disk.notedAt = n.notedAt
	}
	n.disk.accepting, n.incarnation, n.startMarked = false, incarnation, true
	p.promiseStart()
	p.alone = len(p.chain.Current().Members) == 1
	n.orphaned = n.orphaned || p.orphans()
	// A secluded founder cannot know of its original either. Each would go on with a history of its own, and the model holds one.
	if p.secluded() {
		n.endTwin()
	}
	for _, write := range n.writes {
		held := n.process.Witness.Holds(write.Token.Incarnation, write.Token.Seq)
		if write.acked != never && !write.registered && held != slices.Contains(n.disk.writes, write) {
			w.violate("%s says %v of holding write %v", n.Archive, held, write.Token)
		}
	}
	// A mirror may lack a write that was never acknowledged, so the node's store does not settle those.
	// Nor does it while an original may show its own.
	forgiven := slices.ContainsFunc(n.writes, func(write *Write) bool { return write.forgiven })
	if p.Witness.Status().Paired && n.forgaveAt != w.now { // the store does not show the entries that are pending
		return
	}
	beside := n.doubled && n.twin.process != nil
	if forgiven && (n.restored || n.doubled) || n.restored && n.mirrors == nil && !beside {
		if n.rebase(); beside {
			n.addUnsettled(n.twin.disk.writes)
		}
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

// auditPledges checks every pledge that the node could judge by, without waiting for its owner to fall silent.
func (n *Node) auditPledges() {
	if !n.Running() || n.removed {
		return
	}
	w, now := n.world, n.process.clock()
	n.process.View.Read(func(v *view.State) {
		pledges := vouching.ReadPledges(v, now)
		for _, owner := range w.members() {
			id, known := owner.idIn(v.Roster)
			p, asOf, ok := pledges.Of(id)
			var allows func(*record.Record) bool
			switch emptyAsOf, empty := pledges.NeverWrote(id); {
			case !known:
				continue
			case empty:
				asOf, allows = emptyAsOf, func(*record.Record) bool { return false }
			case ok && p.Kind != pledge.Anything:
				allows = func(r *record.Record) bool { return n.process.covers(v.Entries[id].Manifest, r) }
			default:
				continue
			}
			for _, id := range owner.ids {
				allowed := func(r *record.Record) bool { return r == nil || allows(r) }
				if !slices.ContainsFunc(owner.known(n, id, w.now-now.Age(asOf), nil), allowed) {
					w.violate("%s trusts a pledge of %s which does not cover %s", n.Archive, owner.Archive, id)
				}
			}
		}
	})
}

// covers reports whether a manifest leaves its owner eligible for a search of a record's id and time.
func (p *process) covers(m *manifest.Manifest, r *record.Record) bool {
	probe := manifest.NewPruner(query.All(query.AnyID(r.ID), query.Overlapping(r.Span)), query.Page{})
	now := record.Time(p.clock().Wall)
	reader := property.AccessOf(r).At(now - manifest.LapseTime)
	return reader == property.Own || !probe.For(reader, now).Judge(m, p.Gossip.Layers()).RuledOut()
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
