package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/pledge"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/rules"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
)

// panel is the owner's witnesses, with what each has echoed to this process. It counts their quorums and paces the tells to them.
type panel struct {
	cfg     *Config
	alarm   *alarm
	member  *membership
	pledges *pledgeChain
	claim   *stamp // this process's, which it only reads

	contacts []*contact
	// parted has, for each removed witness that has sent its parting, the name of the claim that it last held.
	parted map[wire.NodeID]uint64
}

func (pn *panel) contact(id wire.NodeID) *contact {
	if i := slices.IndexFunc(pn.contacts, func(c *contact) bool { return c.id == id }); i >= 0 {
		return pn.contacts[i]
	}
	return nil
}

// meet rebuilds the contacts, with one for each member that is a witness of the committed or the pending pledge. Any tell
// that they need is then due at once.
func (pn *panel) meet(now clock.Instant) {
	ids := pn.pledges.own().Witnesses
	if pending := pn.pledges.pending(); pending != nil {
		ids = slices.Concat(ids, pending.Witnesses)
	}
	var contacts []*contact
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if _, member := pn.member.roster.ByID(id); !member || id == pn.cfg.Self { // a merged fork can give the node a witness's ID
			continue
		}
		c := pn.contact(id)
		if c == nil {
			c = &contact{id: id, silentSince: now.Mono, apartSince: now.Mono}
		}
		c.wait = 0
		contacts = append(contacts, c)
	}
	pn.contacts = contacts
}

// forgetEchoes follows a new claim, which no witness holds yet.
func (pn *panel) forgetEchoes() {
	for _, c := range pn.contacts {
		*c = contact{id: c.id, shown: c.shown, silentSince: c.silentSince}
	}
}

func (pn *panel) pokeAll() {
	for _, c := range pn.contacts {
		c.poke()
	}
}

// heardTell pokes one of the node's own witnesses whose process is new, since that abstains until it is told.
func (pn *panel) heardTell(from wire.NodeID, process uint64) {
	if c := pn.contact(from); c != nil && c.claimed && process != c.last.nonce && !c.poked {
		c.poke()
	}
}

func (pn *panel) keyOf(c *contact) register.Key {
	member, _ := pn.member.roster.ByID(c.id)
	return register.KeyOf(member.Key)
}

// holdsManifest reports whether the witness's process that last echoed could list this node with a manifest that has the pledge p.
func (pn *panel) holdsManifest(c *contact, p *pledge.Pledge) bool {
	return c.claimed && pn.cfg.Register.Holder(pn.keyOf(c), p) == c.last.nonce
}

func (pn *panel) fellowRechartered() bool {
	return slices.ContainsFunc(pn.contacts, func(c *contact) bool { return c.last.rechartered })
}

// sendTells writes to each witness that is behind, or has yet to be heard. Waiting says that the node needs a quorum, and
// resting that it needs nothing more for now of a witness that has answered.
func (pn *panel) sendTells(now clock.Instant, waiting, resting bool, compose func(*contact) message) {
	longest, own := watchEvery, pn.pledges.header
	if waiting {
		longest = retryMost
	}
	for _, c := range pn.contacts {
		behind := own.exists() && (!c.last.confirmed || !c.last.stamps[header].same(own))
		fading := waiting && (c.last.unsure || now.Mono-c.askedAt >= rules.ReplyTime-retryMost)
		if c.claimed && !c.poked && !behind && !fading {
			c.wait = 0
			continue
		}
		if now.Mono >= c.sentAt+c.wait {
			m := compose(c)
			pn.cfg.Net.Send(c.id.FirstMachine(), wire.ForWitness, m.encode())
			most := longest
			if c.shown != 0 && resting {
				most = restMost
			}
			c.sentAt, c.wait = now.Mono, min(max(2*c.wait, retryFirst), most)
		}
		pn.alarm.dueBy(c.sentAt + c.wait)
	}
}

// noteHeld takes for leases what the witnesses of a paired node have told its register.
func (pn *panel) noteHeld() {
	for _, c := range pn.contacts {
		if c.claimed {
			c.leasedAt = *later(&c.leasedAt, new(pn.heldInRegister(c)))
		}
	}
}

// heldInRegister returns when a witness last showed the register that it holds this process's claim, or zero.
func (pn *panel) heldInRegister(c *contact) clock.Instant {
	return pn.cfg.Courier.HeldAt(c.id, pn.claim.name())
}

// heldAt returns when a witness last showed that it holds this process's claim. One that stores writes is not asked for a lease.
func (pn *panel) heldAt(c *contact) time.Duration {
	return max(c.leasedAt.Mono, pn.cfg.Register.StoredAt(pn.keyOf(c)))
}

// introduce tells the register of each echo since the last call, or with all of each witness's last.
func (pn *panel) introduce(all bool) {
	for _, c := range pn.contacts {
		if c.claimed && (all || c.metAt != c.heardAt) {
			c.metAt = c.heardAt
			pn.cfg.Register.Met(pn.keyOf(c), c.last.nonce, !c.last.doubt && !c.last.unsure)
		}
	}
}

// keeps returns the committed pledge's witnesses that have not been silent or out of reach for too long. With hurries it
// keeps none that is out of reach. It pokes those that do not vouch for the node.
func (pn *panel) keeps(now clock.Instant, v *view.State, hurries bool) (kept []wire.NodeID) {
	own := pn.pledges.own()
	for _, c := range pn.contacts {
		e := v.Entry(c.id)
		if e.Fresh(now) {
			c.silentSince = now.Mono
			if _, vouches := e.Manifest.Standing.Holds(pn.cfg.Self); !vouches {
				c.poke()
			}
		}
		if pn.cfg.Net.Path(c.id.FirstMachine()).State != wire.Down {
			c.apartSince = now.Mono
		} else if hurries {
			continue
		}
		// Two members behind NAT hear of each other by gossip, and never connect.
		if slices.Contains(own.Witnesses, c.id) && now.Mono-c.silentSince < replaceAfter && now.Mono-c.apartSince < manifest.Lease+replaceAfter {
			kept = append(kept, c.id)
		}
	}
	return kept
}
