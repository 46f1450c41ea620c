package sim

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/zeebo/xxh3"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/replication/register"
	"tidewater/internal/replication/witness"
)

// Weather is what the network does to every message.
type Weather struct {
	// A message takes Delay and up to Jitter more, which reorders them.
	Delay, Jitter time.Duration
	// GossipDelay is added to each hop of gossip.
	GossipDelay time.Duration
	// Lag is the least that any machine finds its messages to wait for a core. It delays nothing.
	Lag time.Duration
	// Loss is the share of messages lost, and Stray the share held for up to strayDelay.
	Loss, Stray float64
}

// jam is what one machine's own network does to its messages, both ways, beyond the Weather. The zero value does nothing.
type jam struct {
	loss  float64
	delay time.Duration // at most
	// noStreams says that no connection to its archive's other machine works.
	noStreams bool
}

func jamBetween(a, b *Node) jam { return cmp.Or(a.jam, b.jam) }

// ThreeSites are round trips for World.Sites.
var ThreeSites = [][]time.Duration{
	{0, 80 * time.Millisecond, 200 * time.Millisecond},
	{80 * time.Millisecond, 0, 140 * time.Millisecond},
	{200 * time.Millisecond, 140 * time.Millisecond, 0},
}

// delay returns the least time that a message takes between two nodes.
func (w *World) delay(from, to *Node) time.Duration {
	if w.internet != nil {
		return w.Weather.Delay + w.internet.lines.RoundTrip(from.number(), to.number())/2
	}
	if n := wire.NodeID(len(w.Sites)); n > 0 {
		return w.Weather.Delay + w.Sites[from.site(n)][to.site(n)]/2
	}
	return w.Weather.Delay
}

// site puts a mirror in the site after its node's.
func (n *Node) site(sites wire.NodeID) wire.NodeID {
	if n.of != nil {
		return (n.of.ID + 1) % sites
	}
	return n.ID % sites
}

// Calm is a sound network.
var Calm = Weather{Delay: time.Millisecond, Jitter: 4 * time.Millisecond}

const (
	strayDelay = time.Minute
	// noticeAfter is how long a link takes to notice that its peer is gone.
	noticeAfter = 2 * time.Second
)

// direction is the way from one machine to another.
type direction [2]wire.MachineID

func between(from, to *Node) direction { return direction{from.machineID(), to.machineID()} }

// Cut loses what each of from sends to each of to, until Heal.
func (w *World) Cut(from, to []*Node) {
	for _, a := range from {
		for _, b := range to {
			if a != b {
				w.cuts[between(a, b)] = w.now
			}
		}
	}
	w.logf("cut %v -> %v", from, to)
}

// Heal ends all cuts.
func (w *World) Heal() {
	w.logf("cuts healed")
	for way := range w.cuts {
		w.healedAt[way] = w.now
	}
	clear(w.cuts)
}

// Carry implements wire.Carrier. A message can reach a later process than the one that it was meant for.
func (p *process) Carry(to wire.MachineID, kind wire.Kind, body []byte) bool {
	if p.chain == nil {
		return false
	}
	w, from, dest := p.node.world, p.node, p.machineAt(to)
	if !p.links(dest) || p.dead || from.hidden(dest, kind) || from.deceived != nil && !isReply(body) && kindOf(kind, body) != register.Report {
		return false
	}
	p.spendOnSending(kind, body)
	p.noteSending(kind, body)
	if _, cut := w.cuts[between(from, dest)]; cut || p.loses(kind, body) || w.chance(w.Weather.Loss) {
		return true
	}
	delay := p.spent + w.delay(from, dest) + w.upTo(w.Weather.Jitter)
	if kind == wire.Gossip || kind == wire.Bulk {
		delay += w.Weather.GossipDelay
	}
	if j := jamBetween(from, dest); j != (jam{}) {
		if w.chance(j.loss) {
			return true
		}
		delay += w.upTo(j.delay)
	}
	if w.chance(w.Weather.Stray) {
		delay += w.upTo(strayDelay)
	}
	body = w.carried(bytes.Clone(body))
	w.after(delay, nil, func() {
		arrived := w.now
		for _, receiver := range dest.receivers(from, kind) {
			if receiver.paused {
				receiver.backlog = append(receiver.backlog, func() { receiver.receive(from, kind, body, arrived) })
			} else {
				receiver.read(func() { receiver.receive(from, kind, body, arrived) })
			}
		}
	})
	return true
}

// noteSending tells the world of a message that the process sends.
func (p *process) noteSending(kind wire.Kind, body []byte) {
	w := p.node.world
	p.noteWeather()
	w.trace = xxh3.HashSeed(body, w.trace+uint64(w.now))
	// A poll, or its bare echo, has no signed stamp and changes nothing at a witness.
	changes := kind == wire.Witness && len(body) > ed25519.SignatureSize || kindOf(kind, body) == register.Promise || kindOf(kind, body) == register.Append
	if changes && w.onWitness != nil && p.node.of == nil {
		w.onWitness(p.node)
	}
}

// loses reports whether a message is of a sort that the process cannot get through, although its links are up.
func (p *process) loses(kind wire.Kind, body []byte) bool {
	return p.muted && kind == wire.Gossip || p.unheard && witness.IsAppend(kind, body)
}

// carried returns a message as it arrives.
func (w *World) carried(body []byte) []byte {
	if w.garble != nil {
		return w.garble(body)
	}
	return body
}

func (p *process) receive(from *Node, kind wire.Kind, body []byte, arrived time.Duration) {
	if p.chain == nil {
		return
	}
	if !p.links(from) {
		p.refuse(from)
		return
	}
	// Across a fork, an honest relay can name a member by an ID that means another here.
	id, _ := from.machineIn(p.chain.Current())
	if err := p.role.Receive(wire.ReturnAddress{Machine: id, Waited: p.node.world.now - arrived}, kind, body); err != nil && !from.repeated && !p.node.world.forked {
		p.failed(err)
	}
}

// links reports whether the process's roster has both itself and peer.
func (p *process) links(peer *Node) bool {
	_, self := p.node.machineIn(p.chain.Current())
	_, other := peer.machineIn(p.chain.Current())
	return self && other
}

// refuse does what a mesh does with a dialler that it has no link for: each tells the other what it may lack.
func (p *process) refuse(dialler *Node) {
	w := p.node.world
	_, there := w.cuts[between(dialler, p.node)]
	_, back := w.cuts[between(p.node, dialler)]
	if there || back || !dialler.Running() || dialler.process.chain == nil || !dialler.process.links(p.node) {
		return
	}
	for _, pair := range [][2]*process{{p, dialler.process}, {dialler.process, p}} {
		from, to := pair[0], pair[1]
		if owed := from.chain.Owed(to.node.identity(), to.chain.Current().Number, to.chain.Current().Version()); len(owed) > 0 {
			w.after(w.Weather.Delay+w.upTo(w.Weather.Jitter), to, func() {
				to.reached = true
				for _, entry := range owed {
					if err := to.catchUp(entry); err != nil {
						if !w.forked || !errors.Is(err, roster.ErrFork) {
							to.failed(err)
						}
						return
					}
				}
			})
		}
	}
}

// leave follows each new roster. Once that has the node's own removal, the node gives each member its parting, as soon as that has the removal too.
func (p *process) leave(r *roster.Roster) {
	if p.followRoster(); p.Member == nil || !r.Removed(p.Self.Key) {
		return
	}
	for _, m := range r.Members {
		p.part(&m, 50*time.Millisecond)
	}
}

func (p *process) part(member *roster.Member, wait time.Duration) {
	w, dest := p.node.world, p.peer(member.ID)
	again := func() { p.part(member, min(wait*3/2, 30*time.Second)) }
	w.after(wait, p, func() {
		body, ok := p.Witness.Parting(member.ID)
		if ok && p.sockets != nil {
			p.partByLinks(member, body, again)
			return
		}
		_, there := w.cuts[between(p.node, dest)]
		_, back := w.cuts[between(dest, p.node)]
		if to := dest.process; ok && !there && !back && dest.Running() {
			if from, removed := to.chain.Current().RemovedID(p.Self.Key); removed {
				w.after(w.delay(p.node, dest), to, func() { to.Witness.Parted(to.clock(), from, body) })
				return
			}
		}
		again()
	})
}

// Path implements wire.Carrier.
func (p *process) Path(to wire.MachineID) wire.Path {
	w, peer := p.node.world, p.machineAt(to)
	link := wire.Path{State: wire.Up, Offers: wire.Offered, RTT: 2*w.delay(p.node, peer) + w.Weather.Jitter}
	if w.blur != nil {
		link.RTT += w.blur(p.node, peer)
	}
	if w.Unpaired {
		link.Offers &^= wire.OffersRegister
	}
	if peer.process == nil && w.now-peer.stoppedAt > noticeAfter {
		link.State = wire.Down
	}
	for _, way := range []direction{between(p.node, peer), between(peer, p.node)} {
		if since, cut := w.cuts[way]; cut && w.now-since > noticeAfter {
			link.State = wire.Down
		}
	}
	return link
}
