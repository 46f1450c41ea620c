package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/manifest"
)

// A witness cannot tell from its own disk whether its whole machine was rolled back, so after every start it abstains.
// Normally each ward then brings it up to date. If a ward is silent, the witness merges instead: it sends an inquiry to
// the ward's other witnesses, and keeps the highest stamps and manifest in the testimonies of a read quorum.

// merge is a witness's progress in merging one ward.
type merge struct {
	testified []testified
	wait      time.Duration // from askedAt to the next inquiry
	askedAt   time.Duration
	hint      []wire.NodeID // the witnesses that an inquiry named, while this one knows of no pledge
	extent    *extent       // what the ward has said of its own disk, or nil
}

// testified records that a witness has answered an inquiry.
type testified struct {
	witness wire.NodeID
	blank   bool // it knows of no pledge
}

// mergeSets returns the sets of witnesses of which a merge needs a read quorum, or none if it cannot tell.
func (w *Wards) mergeSets(d *ward, member *roster.Member) [][]wire.NodeID {
	h := d.Stamps[header]
	switch {
	case h.exists() && h.Major < pledge.First(member.WitnessReset):
		return nil
	case h.exists() && (len(h.Before) == 0 || committed(h, d.manifest) || committed(h, d.viewed)):
		return [][]wire.NodeID{h.Witnesses}
	case h.exists():
		return [][]wire.NodeID{h.Witnesses, h.Before}
	case d.viewed != nil && d.viewed.Standing.Own != nil:
		return [][]wire.NodeID{d.viewed.Standing.Own.Witnesses} // they will show a header
	case d.hint != nil:
		return [][]wire.NodeID{d.hint}
	}
	return [][]wire.NodeID{placement.First(w.node.members().At(max(member.Admitted, member.WitnessReset)), d.Owner)}
}

// counts reports whether a witness has given a testimony that counts toward the merge. A blank one does not if the ward
// is known to have pledged: that witness has lost its disk or has been away all along, and must itself merge first.
func (d *ward) counts(witness wire.NodeID) bool {
	pledged := d.Stamps[header].exists()
	return slices.ContainsFunc(d.testified, func(t testified) bool { return t.witness == witness && (!t.blank || !pledged) })
}

// mergeQuorum returns how many other witnesses, of so many in all, end a merge. A node starts only once a read quorum
// hold its claim. So to show that it never did, it is enough that every read quorum has one of them. Six bear a liar too.
func (d *ward) mergeQuorum(witnesses int) int {
	if d.neverStarted() && witnesses < pledge.MaxWitnesses {
		return witnesses - rules.ReadQuorum(witnesses) + 1
	}
	if witnesses == pledge.MinWitnesses && d.reachesExtent() {
		return 1
	}
	return rules.ReadQuorum(witnesses)
}

// NeededToList returns how many of a newcomer's witnesses must run for it to be listed as empty: a read quorum, each of which can merge.
func NeededToList(witnesses int) int {
	return min(max(rules.ReadQuorum(witnesses), new(ward).mergeQuorum(witnesses)+1), witnesses)
}

// inquire asks the witnesses that have yet to testify, and returns when to ask again.
func (w *Wards) inquire(now clock.Instant, d *ward, member *roster.Member) (due time.Duration) {
	if d.wait == 0 || now.Mono >= d.askedAt+d.wait {
		m := message{kind: inquiry, about: d.Owner, asker: w.nonce, have: manifest.AppendHave([]byte{}, d.manifest)}
		if m.stamps[header] = d.Stamps[header]; d.manifest != nil {
			m.head = d.manifest.Bytes()
		}
		ids := slices.Concat(w.mergeSets(d, member)...)
		for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
			if _, stays := w.node.members().ByID(id); stays && id != w.cfg.Self && !d.counts(id) {
				w.cfg.Net.Send(id.FirstMachine(), wire.ForWitness, m.encode())
			}
		}
		d.askedAt, d.wait = now.Mono, min(max(2*d.wait, retryFirst), lookEvery)
	}
	return d.askedAt + d.wait
}

// hearInquiry queues a testimony of what this node has stored about an owner. It answers even while it abstains, or
// witnesses that restarted together would wait for each other for ever. That is safe since one that merges adds its own
// disk to a read quorum of others. A mirror adds none, so to it a witness that abstains says that it is in doubt.
func (w *Wards) hearInquiry(now time.Duration, sender wire.ReturnAddress, m *message) {
	from := sender.Machine
	owner, member := w.node.members().ByID(m.about)
	if !member || m.about == w.cfg.Self {
		return
	}
	ownMirror := from.Member() == m.about && !from.IsFirst()
	answer := message{kind: testimony, about: m.about, asker: m.asker, roster: w.node.members().Version(), doubt: w.mayHaveForgotten(owner) || !from.IsFirst()}
	if ownMirror {
		answer.steps = w.stepsAfter(m.roster)
	}
	i := w.findWard(m.about)
	if h := m.stamps[header]; (i < 0 || !w.state.Wards[i].Stamps[header].exists()) && slices.Contains(h.Witnesses, w.cfg.Self) {
		// This node may have no other way to learn that it is a witness.
		if w.signer.wasSigned(h, header, owner.Key) {
			w.ward(m.about).hint = h.Witnesses
			i, w.nextLook = w.findWard(m.about), 0
		}
	}
	if i >= 0 {
		d := w.state.Wards[i]
		answer.stamps, answer.doubt = d.Stamps, d.Doubt || w.node.voice() != register.Votes || !from.IsFirst() && (!d.confirmed || !d.current)
		if answer.joint, answer.closed = d.joint, d.closed(); ownMirror && d.Stamps[header].paired() {
			answer.doubt = true // only the register gives it a lease
		} else if ownMirror {
			d.leases.add(lease{m.nonce, now})
		}
		if theirs, err := manifest.ReadAuthenticated(m.head); d.manifest != nil && from.IsFirst() && (err != nil || theirs.Edition().Before(d.manifest.Edition())) {
			answer.head, answer.delta = d.manifest.Bytes(), deltaFor(d.manifest, m.have)
		}
	}
	w.replies = append(w.replies, reply{sender, answer})
}

// stepsAfter returns the next steps that a mirror's roster lacks, which its node cannot send while it is away.
func (w *Wards) stepsAfter(version uint64) [][]byte {
	held := w.node.members().Shared(version)
	if held == 0 {
		return nil
	}
	owed := w.node.members().Entries(held)
	return owed[:min(len(owed), maxSteps)]
}

// hearTestimony keeps any higher stamps and manifest that the owner has signed, and ends the merge once enough
// witnesses have testified.
func (w *Wards) hearTestimony(from wire.NodeID, m *message) {
	i := w.findWard(m.about)
	owner, member := w.node.members().ByID(m.about)
	if i < 0 || !member || m.asker != w.nonce {
		return
	}
	d := w.state.Wards[i]
	if d.wait == 0 || d.current && d.confirmed {
		return // no inquiry was sent, or none is needed any more
	}
	for slot, s := range m.stamps {
		if s.outranks(d.Stamps[slot]) && !w.signer.wasSigned(s, slot, owner.Key) {
			w.counts.forged.Add(1)
			return
		}
	}
	for slot, s := range m.stamps {
		if s.outranks(d.Stamps[slot]) {
			d.Stamps[slot], w.dirty, w.change, w.nextLook = s, true, true, 0
			d.joint = d.joint && slot != header
		}
	}
	if m.closed {
		w.suspectClosing(d)
	}
	if m.head != nil {
		head, err := w.verify(d, owner, m.head)
		if err != nil || head.Owner != d.Owner || w.hold(d, head, m.delta) != nil {
			return // the next inquiry says again what is held
		}
	}
	// A witness with another roster may know of a reset that has replaced it, so its testimony does not count.
	if m.doubt || !w.node.members().Includes(m.roster) {
		return
	}
	d.testified = append(slices.DeleteFunc(d.testified, func(t testified) bool { return t.witness == from }), testified{from, !m.stamps[header].exists()})
	sets := w.mergeSets(d, owner)
	for _, set := range sets {
		others := slices.DeleteFunc(slices.Clone(set), func(id wire.NodeID) bool {
			_, stays := w.node.members().ByID(id)
			return !stays || id == w.cfg.Self || !d.counts(id)
		})
		if len(others) < d.mergeQuorum(len(set)) {
			return
		}
	}
	if len(sets) > 0 && (d.Stamps[header].exists() || d.viewed == nil && d.hint == nil && !w.cfg.Chain.Dropped(owner.Key)) {
		w.confirm(d, true, true)
		d.merge, w.nextLook = merge{}, 0
		w.counts.merges.Add(1)
	}
}
