package witness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/placement"
	"tidewater/internal/replication/vouching"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

const (
	// listAfter is the age of an owner's last beat at which its witnesses list it: each publishes, in its own manifest,
	// the edition of the owner's manifest that it holds. The rest of the lease is for the listings to spread.
	listAfter = 15 * time.Second
	// lookEvery is how often a witness looks at an owner that is silent. It lists none that it has heard from in that time.
	lookEvery = 3 * time.Second
)

// neverStarted reports whether no process is known to have claimed the ward's key.
func (d *ward) neverStarted() bool { return !d.Stamps[claim].exists() }

// unlist withdraws a ward's listing. It takes effect before any reply leaves.
func (w *Wards) unlist(d *ward) {
	if d.listed {
		d.listed, w.change = false, true
	}
}

// held returns what this node's manifest says about its wards. It leaves out a ward that is not listed, if the ward is
// unconfirmed or has replaced this witness. An omission counts toward no quorum, so it cannot hide a newer pledge.
func (w *Wards) held() []pledge.Held {
	var held []pledge.Held
	for _, d := range w.state.Wards {
		h := pledge.Held{Owner: d.Owner, Number: d.Stamps[header].Major, Listed: d.listed}
		if d.joint {
			h.Number--
		}
		if d.listed && d.manifest != nil {
			h.Edition = d.manifest.Edition()
		}
		if d.listed || d.confirmed && d.names(w.cfg.Self) {
			held = append(held, h)
		}
	}
	slices.SortFunc(held, func(a, b pledge.Held) int { return cmp.Compare(a.Owner, b.Owner) })
	return held
}

// lookAtWards finds the wards that are silent. It lists those about which this node is up to date, and starts or
// continues a merge for the others.
func (w *Wards) lookAtWards(now clock.Instant) {
	if now.Mono < w.nextLook {
		return
	}
	w.nextLook = max(now.Mono+watchEvery, w.mergeFrom)
	lookBy := func(at time.Duration) { w.nextLook = min(w.nextLook, at) }
	if now.Mono < w.mergeFrom {
		lookBy(w.mergeFrom)
	}
	if answerBy := w.notice.givenAt + answerWait; w.notice.given() && now.Mono < answerBy {
		lookBy(min(answerBy, now.Mono+retryFirst))
	}
	if w.noteEmpty(now) {
		lookBy(now.Mono + lookEvery)
	}
	w.cfg.View.Read(func(v *view.State) {
		if v.Roster != w.node.members() {
			lookBy(now.Mono + retryFirst)
			return
		}
		w.findWards(now, v)
		for _, d := range w.state.Wards {
			e := v.Entry(d.Owner)
			d.viewed, d.silent = e.Manifest, true
			w.keepPledge(d)
			if left := listAfter - now.Age(e.Vouched); e.Manifest != nil && left > 0 && !w.unanswered(now, d) {
				d.silent, d.calledAt = false, 0
				lookBy(now.Mono + left)
				w.beginLift(d)
			}
			d.due = d.silent && w.wantsClosing(now, v, d)
		}
	})
	for _, d := range w.state.Wards {
		member, ok := w.node.members().ByID(d.Owner)
		if ok && d.unconfirmed(w.cfg.Self) {
			w.call(d.Owner)
			lookBy(now.Mono + retryMost)
		}
		if !ok || !d.silent || !d.neverStarted() && d.Stamps[header].exists() && !d.names(w.cfg.Self) {
			w.unlist(d)
			continue
		}
		if lookBy(now.Mono + lookEvery); d.neverStarted() && d.viewed == nil && d.hint == nil && !d.Doubt && d.wait >= lookEvery && w.node.sawAllOf(member) {
			w.confirm(d, true, true) // too few others answer for a merge, which could only bring what this node has missed
		}
		if d.inherited && !d.Doubt && now.Mono >= w.mergeFrom { // a ward that runs has until then to learn of this process
			w.confirm(d, true, true)
		}
		switch {
		case d.due && d.current && d.confirmed && w.unanswered(now, d):
			w.list(now, d, member)
		case d.heardAt != 0 && now.Mono < d.heardAt+lookEvery:
			lookBy(d.heardAt + lookEvery) // a busy ward may have had only 9 s of its lease left
		case !d.current || !d.confirmed:
			if now.Mono >= w.mergeFrom {
				lookBy(w.inquire(now, d, member))
			}
		case d.appendedAt != 0 && now.Mono < d.appendedAt+lookEvery:
			lookBy(d.appendedAt + lookEvery)
		case d.manifest != nil && !d.listed && w.mayBeRunning(now, d):
		case d.manifest != nil && d.Stamps[header].exists():
			w.list(now, d, member)
		case d.neverStarted() && d.viewed == nil && vouching.MayBeEmpty(member) && !w.state.Reseated:
			d.listed, w.change = true, w.change || !d.listed
		}
	}
}

// keepPledge stores a gossiped manifest for a ward that sends no addenda, once for each of its pledges. Only a manifest has the
// content of a pledge, and no view is saved. So otherwise nobody could tell what a silent ward may hold, or that
// it has a mirror, once the other members had restarted together.
func (w *Wards) keepPledge(d *ward) {
	m := d.viewed
	if !committed(d.Stamps[header], m) || m.Standing.Own.Kind == pledge.Manifest || m.Standing.Own.Kind == pledge.Anything && m.Standing.Own.Mirror == 0 {
		return
	}
	if held := d.manifest; !d.joint && (held == nil || held.Edition().Before(m.Edition()) && (!committed(d.Stamps[header], held) || bringsStewards(w.cfg.Chain.Current(), held, m))) {
		d.manifest, w.unlogged = m, true
		w.unlist(d)
	}
}

// bringsStewards reports whether next shows the last change of stewards, and held does not. Planners need that; see vouched.
func bringsStewards(r *roster.Roster, held, next *manifest.Manifest) bool {
	return !r.ShowsStewards(held.RanWith()) && r.ShowsStewards(next.RanWith())
}

// mayBeRunning asks a ward that has no recent beat to answer, and reports whether it still has time to. A running ward
// should not be listed: planners can ask it directly, and if gossip is merely slow, listings would slow it further.
func (w *Wards) mayBeRunning(now clock.Instant, d *ward) bool {
	if w.cfg.Net.Path(d.Owner.FirstMachine()).State == wire.Down {
		return false
	}
	if d.calledAt <= d.heardAt {
		d.calledAt = now.Mono
		w.call(d.Owner)
	}
	return now.Mono < d.calledAt+lookEvery
}

// list vouches for a silent ward's highest edition, closes the ward if that is due, and gossips the edition unless a later one is known.
func (w *Wards) list(now clock.Instant, d *ward, member *roster.Member) {
	d.listed, d.lift, w.change = true, nil, w.change || !d.listed
	if d.due {
		w.closeWard(d, w.node.members().Version())
		w.notice.stayTo(now.Mono + spreadWait)
	}
	if d.viewed != nil && !d.viewed.Edition().Before(d.manifest.Edition()) {
		return
	}
	if _, err := w.verify(d, member, d.manifest.Bytes()); err == nil {
		w.relays = append(w.relays, d.manifest)
	}
}

// verify checks a head of a ward's. One by a removed mirror passes if the ward or the view has a manifest of its incarnation.
func (w *Wards) verify(d *ward, owner *roster.Member, signed []byte) (*manifest.Head, error) {
	head, err := manifest.Verify(signed, owner, w.node.members().Alliance())
	if err == nil {
		return head, nil
	}
	if head, _ = manifest.VerifyFormer(signed, owner, w.node.members().Alliance()); head != nil {
		for _, known := range [...]*manifest.Manifest{d.manifest, d.viewed} {
			if known != nil && known.Machine != 0 && known.Version.Incarnation() == head.Version.Incarnation() {
				return head, nil
			}
		}
	}
	return nil, err
}

// findWards makes a ward of each silent member that has this node for a witness, as far as the view or the roster tells.
func (w *Wards) findWards(now clock.Instant, v *view.State) {
	for i := range w.node.members().Members {
		m := &w.node.members().Members[i]
		e := v.Entry(m.ID)
		var witnesses []wire.NodeID
		switch {
		case m.ID == w.cfg.Self:
		case e.Manifest == nil && now.Mono >= w.openedAt+listAfter:
			witnesses = placement.FirstOf(v, m)
		case e.Manifest != nil && now.Age(e.Vouched) >= listAfter && e.Manifest.Standing.Own != nil:
			witnesses = e.Manifest.Standing.Own.Witnesses
		}
		if slices.Contains(witnesses, w.cfg.Self) {
			w.ward(m.ID)
		}
	}
}

// committed reports whether a manifest shows that the pledge of a header was committed.
func committed(h stamp, m *manifest.Manifest) bool {
	return m != nil && m.Standing.Own != nil && m.Standing.Own.Number == h.Major && (h.paired() || digest(m.Standing.Own) == h.Tag|1)
}

// noteEmpty renews the view's EmptyAsOf from the witnesses' listings, and reports whether any member still counts as empty.
// It also says whether an admission alone may count. A member may have run before that if steps can have been dropped,
// or this node was in another alliance. One that started on its operator's word may not have heard of dropped steps.
// And one whose roster no other member has confirmed may have gone back to a snapshot, and be learning of old admissions.
func (w *Wards) noteEmpty(now clock.Instant) bool {
	once := w.node.members().StewardsSet == 0 && len(w.cfg.Chain.DroppedKeys()) == 0 && !w.state.Reseated && w.node.knowsAllAdmissions()
	empty, changed := map[wire.NodeID]clock.Instant{}, false
	w.cfg.View.Read(func(v *view.State) {
		pledges := vouching.ReadPledges(v, now)
		for i := range v.Roster.Members {
			id := v.Roster.Members[i].ID
			if asOf, ok := pledges.NeverWrote(id); ok {
				empty[id] = asOf
			}
		}
		changed = len(empty) > 0 || v.AdmitsOnce != once
	})
	if changed {
		w.cfg.View.Write(func(v *view.State) {
			if v.Roster == w.node.members() {
				v.AdmitsOnce = once
				maps.Copy(v.EmptyAsOf, empty)
			}
		})
	}
	return len(empty) > 0
}
