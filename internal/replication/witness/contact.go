package witness

import (
	"slices"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/replication/rules"
)

// A tell is repeated after retryFirst, and twice as long each time: up to retryMost
// while the node is waiting for a quorum, and otherwise up to watchEvery.
const (
	retryFirst = 250 * time.Millisecond
	retryMost  = time.Second
)

// contact is what this process knows of one of its witnesses.
type contact struct {
	id wire.NodeID
	// claimed is set once the witness has echoed this process's claim. Until then it is sent no progress or header,
	// since they would overwrite the stamps by which the disk is checked.
	claimed  bool
	shown    uint64        // names the claim in its latest echo
	last     message       // its latest echo with that claim
	heardAt  time.Duration // when last arrived
	askedAt  time.Duration // when the tell that last answers was sent
	leasedAt clock.Instant // the same for the latest echo of a process that was sure to be the witness, or zero

	metAt time.Duration // the heardAt of which the register was last told

	poked       bool // send a tell even if the witness seems up to date
	sentAt      time.Duration
	wait        time.Duration // from sentAt to the next tell; zero sends at once
	silentSince time.Duration // when its manifest was last fresh
	apartSince  time.Duration // when the link to it was last not down
}

// poke has a tell sent at once, for the sake of a new echo.
func (c *contact) poke() { c.poked, c.wait = true, 0 }

// lately reports whether the witness's last echo may still count toward a quorum.
func (c *contact) lately(now clock.Instant) bool {
	return c.claimed && !c.last.unsure && now.Mono-c.askedAt < rules.ReplyTime
}

func (w *Witness) contact(id wire.NodeID) *contact {
	if i := slices.IndexFunc(w.contacts, func(c *contact) bool { return c.id == id }); i >= 0 {
		return w.contacts[i]
	}
	return nil
}

// meet rebuilds w.contacts, with one for each member that is a witness of the committed or the pending pledge. Any tell
// that they need is then due at once.
func (w *Witness) meet(now clock.Instant) {
	ids := w.state.Own.p.Witnesses
	if pending := w.state.Pending.p; pending != nil {
		ids = slices.Concat(ids, pending.Witnesses)
	}
	var contacts []*contact
	for _, id := range slices.Compact(slices.Sorted(slices.Values(ids))) {
		if _, member := w.roster.ByID(id); !member || id == w.cfg.Self { // a merged fork can give the node a witness's ID
			continue
		}
		c := w.contact(id)
		if c == nil {
			c = &contact{id: id, silentSince: now.Mono, apartSince: now.Mono}
		}
		c.wait = 0
		contacts = append(contacts, c)
	}
	w.contacts = contacts
}

// tally counts the witnesses that agree, and those that are still members.
func (w *Witness) tally(witnesses []wire.NodeID, agrees func(*contact) bool) (agreed, members int) {
	for _, id := range witnesses {
		if c := w.contact(id); c != nil {
			members++
			if agrees(c) {
				agreed++
			}
		}
	}
	return agreed, members
}

// quorum reports whether size(len(witnesses)) of the witnesses agree. If so many were removed from the roster that this
// is impossible, all that remain are enough; released and canvassing add the conditions that make this safe.
func (w *Witness) quorum(size func(int) int, witnesses []wire.NodeID, agrees func(*contact) bool) bool {
	agreed, members := w.tally(witnesses, agrees)
	return agreed >= size(len(witnesses)) || agreed == members
}

// jointly reports whether test holds for the witnesses of the committed pledge and of the pending one.
func (w *Witness) jointly(test func(witnesses []wire.NodeID) bool) bool {
	return test(w.state.Own.p.Witnesses) && (w.state.Pending.p == nil || test(w.state.Pending.p.Witnesses))
}

// mayClaim reports whether a witness may be sent the claim, which stops any other process with this key. Until the members
// have confirmed the roster, and a read quorum and this witness have said what they hold, this process may be a copy.
func (w *Witness) mayClaim(c *contact) bool { return w.claimed.Load() && c.shown != 0 && !w.rivalled() }

// sendTells writes to each witness that is behind, or has yet to be heard.
func (w *Witness) sendTells(now clock.Instant) {
	if w.phase > checked || w.headerWaitsForMirror() {
		return
	}
	longest, waiting := watchEvery, w.phase == checking || w.state.Pending.p != nil
	if waiting {
		longest = retryMost
	}
	for _, c := range w.contacts {
		behind := w.header.exists() && (!c.last.confirmed || !c.last.stamps[header].same(w.header))
		fading := waiting && (c.last.unsure || now.Mono-c.askedAt >= rules.ReplyTime-retryMost)
		if c.claimed && !c.poked && !behind && !fading {
			c.wait = 0
			continue
		}
		if now.Mono >= c.sentAt+c.wait {
			m := message{kind: tell, asker: w.wards.nonce, sent: now.Mono, needs: w.mover.moving(now)}
			if w.mayClaim(c) {
				m.stamps[claim], m.over = w.claim, c.shown
			}
			if c.claimed && w.phase == checked && w.begun() {
				m.stamps[progress], m.stamps[header], m.nonce = w.reporter.stamp(w.signer), w.header, c.last.nonce
				m.joint, m.closed = w.handsOver(), mayBeClosed(w, now)
			}
			w.cfg.Net.Send(c.id.FirstMachine(), wire.ForWitness, m.encode())
			most := longest
			if c.shown != 0 && !w.Claimed() && !w.rivalled() { // it has answered, and the check waits for others
				most = restMost
			}
			c.sentAt, c.wait = now.Mono, min(max(2*c.wait, retryFirst), most)
		}
		w.dueBy(c.sentAt + c.wait)
	}
}

// heardTell pokes one of the node's own witnesses whose process is new, since that abstains until it is told.
func (w *Witness) heardTell(from wire.NodeID, process uint64) {
	if c := w.contact(from); c != nil && c.claimed && process != c.last.nonce && !c.poked {
		c.poke()
	}
}
