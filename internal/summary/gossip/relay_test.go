package gossip

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/keeper"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
)

// rewrite passes every item of every frame that a relay sends through change,
// which returns false to leave it out.
func (n *network) rewrite(relay *node, change func(*item) bool) {
	n.tamper = func(from, _ wire.NodeID, body []byte) []byte {
		if from != relay.id || body[0] != msgFrame {
			return body
		}
		r := wire.NewReader(body[1:])
		h, _ := readHeader(&r)
		out, previous := h.append(nil, msgFrame), wire.NodeID(0)
		for it := (item{}); r.Len() > 0; {
			it.read(&r, h.flags)
			if changed := it; it.origin == relay.id || it.kind <= itemUnsubscribe || change(&changed) {
				out, previous = changed.append(out, previous), it.origin
			}
		}
		return out
	}
}

// frameTo returns a frame of the given items that a neighbour would accept from a.
func (a *node) frameTo(b *node, items ...item) []byte {
	a.now = a.clock()
	a.startFrame(a.link(b.id.FirstMachine()), 0, 0)
	out, previous := bytes.Clone(a.out), wire.NodeID(0)
	for _, it := range items {
		out, previous = it.append(out, previous), it.origin
	}
	return out
}

func (a *node) deliver(from *node, body []byte) error {
	return a.Receive(a.clock(), from.id.FirstMachine(), body)
}

func whole(t testing.TB, m *manifest.Manifest) item {
	delta, err := m.AppendDelta(nil, manifest.AppendHave(nil, nil))
	if err != nil {
		t.Fatal(err)
	}
	return item{kind: itemVersion, origin: m.Owner, head: m.Bytes(), delta: delta, beat: m.FirstBeat()}
}

func flipped(b []byte, at int) []byte {
	b = bytes.Clone(b)
	b[at] ^= 1
	return b
}

// signed returns the next version of an owner, which it does not send.
func (a *node) signed() *manifest.Manifest {
	a.write(5)
	release, _ := a.pub.Tick(a.clock())
	return release.Manifest
}

func TestBadItemsAreRejectedAndCounted(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	old := victim.entry(owner.id).Manifest
	owner.write(1)
	n.run(10 * time.Second)
	held := victim.origins[owner.id]

	twin := owner.publisher()
	twin.Start(owner.incarnation)
	twin.Tick(clock.Instant{Wall: int64(old.Version - manifest.FirstVersion(owner.incarnation))}) // which gives it the same number
	twin.Start(owner.incarnation)
	conflicting, _ := twin.Tick(owner.clock().Add(time.Second))
	m := owner.signed()
	next, update := whole(t, m), m.AppendSince(nil, held.manifest)
	with := func(change func(*item)) item {
		it := next
		change(&it)
		return it
	}

	for _, c := range []struct {
		name  string
		item  item
		err   error
		count *uint64
	}{
		{"forged signature", with(func(it *item) { it.head = flipped(it.head, len(it.head)-1) }), manifest.ErrForged, &victim.stats.Forged},
		{"altered head", with(func(it *item) { it.head = flipped(it.head, len(it.head)-70) }), manifest.ErrForged, &victim.stats.Forged},
		{"altered part", with(func(it *item) { it.delta = flipped(it.delta, len(it.delta)-1) }), manifest.ErrForged, &victim.stats.Forged},
		{"another's head", with(func(it *item) { it.origin = relay.id }), manifest.ErrForged, &victim.stats.Forged},
		{"version with a forged beat", with(func(it *item) { it.beat.Index = 3 }), manifest.ErrForged, &victim.stats.Forged},
		{"forged beat", item{kind: itemBeat, tag: held.tag, beat: manifest.Beat{Index: held.beat.Index + 1, Link: held.beat.Link}}, manifest.ErrForged, &victim.stats.Forged},
		{"frozen short beat", item{kind: itemShortBeat, check: checkOf(held.tag, held.beat.Index), beat: held.beat}, nil, &victim.stats.Replayed},
		{"forged short beat", item{kind: itemShortBeat, check: checkOf(held.tag, held.beat.Index+1), beat: held.beat}, nil, &victim.stats.MessagesReceived},
		{"frozen beat", item{kind: itemBeat, tag: held.tag, beat: held.beat}, nil, &victim.stats.Replayed},
		{"replayed version", whole(t, old), nil, &victim.stats.Replayed},
		{"conflicting version", whole(t, conflicting.Manifest), ErrConflict, &victim.stats.Conflicts},
		{"oversized head", with(func(it *item) { it.head = make([]byte, manifest.MaxHead+1) }), wire.ErrMalformed, &victim.stats.Malformed},
		{"oversized delta", with(func(it *item) { it.delta = make([]byte, manifest.MaxDelta+1) }), wire.ErrMalformed, &victim.stats.Malformed},
	} {
		entry, count := victim.entry(owner.id), *c.count
		if err := victim.deliver(relay, relay.frameTo(victim, c.item)); !errors.Is(err, c.err) {
			t.Errorf("%s: error %v, want %v", c.name, err, c.err)
		}
		if *c.count != count+1 || victim.entry(owner.id) != entry {
			t.Errorf("%s: counted %d times, and the entry became %+v", c.name, *c.count-count, victim.entry(owner.id))
		}
	}
	pulls, altered := victim.stats.Pulls, with(func(it *item) { it.delta = flipped(update, len(update)-1) })
	if err := victim.deliver(relay, relay.frameTo(victim, altered)); err == nil && victim.stats.Pulls != pulls+1 || victim.entry(owner.id).Manifest != held.manifest {
		t.Errorf("an altered edit: %v, and the entry became %+v", err, victim.entry(owner.id))
	}
	if err := victim.deliver(relay, relay.frameTo(victim, next)); err != nil || victim.entry(owner.id).Version != owner.pub.Version() {
		t.Errorf("the genuine version was not taken: %v", err)
	}
}

func TestThePreviousVersionStaysUntilTheNextIsWhole(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	before, checked := victim.entry(owner.id), victim.stats.Signatures
	bare := whole(t, owner.signed())
	bare.delta = nil
	if err := victim.deliver(relay, relay.frameTo(victim, bare)); err != nil {
		t.Fatal(err)
	}
	if e := victim.entry(owner.id); e.Manifest != before.Manifest || e.Vouched != before.Vouched || e.Newest != owner.pub.Version() {
		t.Errorf("after a bare head the entry is %+v", e)
	}
	n.within(time.Second, "the rest", n.converged)
	if got := victim.stats.Signatures - checked; got != 1 {
		t.Errorf("%d signatures checked for one version", got)
	}
}

func TestAForgedRosterIsRejectedAndCounted(t *testing.T) {
	n := settled(t, 2, 1)
	entry := n.alliance.Admit("newcomer.invalid:1")
	body := wire.AppendBlob([]byte{msgRosters}, tagEntry, flipped(entry, len(entry)-1))
	victim := n.nodes[0]
	if err := victim.deliver(n.nodes[1], body); err == nil || victim.Stats().Forged != 1 || victim.chain.Current().Number != 1 {
		t.Errorf("error %v, stats %+v", err, victim.Stats())
	}
}

func TestARelayCannotMakeAnOldBeatYoung(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	n.rewrite(relay, func(it *item) bool { it.age = 0; return true })
	owner.dead = true
	n.run(manifest.Lease)
	victim.start()
	n.within(2*time.Second, "hearing", victim.Heard)
	if e := victim.entry(owner.id); e.Manifest == nil || e.Fresh(victim.clock()) || victim.clock().Mono-victim.origins[owner.id].vouched > 3*time.Second {
		t.Errorf("the entry is %+v at %+v", e, victim.clock())
	}
}

// Each relay claims to be next to every origin, so as to be everyone's parent.
func TestABadRelayOnlyDelays(t *testing.T) {
	for name, change := range map[string]func(*item) bool{
		"is mute":          func(*item) bool { return false },
		"only tells":       func(it *item) bool { return it.kind != itemBeat && it.kind != itemShortBeat && it.kind != itemVersion },
		"garbles":          func(it *item) bool { it.beat.Link[0]++; return true },
		"boasts":           func(it *item) bool { it.kind, it.version = itemNotice, 1<<50; return true },
		"drops every part": func(it *item) bool { it.delta = nil; return true },
		"calls all old":    func(it *item) bool { it.age += 28 * time.Second; return true },
	} {
		t.Run(name, func(t *testing.T) {
			n := settled(t, 30, 1)
			n.expectErrors = true
			n.rewrite(n.nodes[0], func(it *item) bool { it.hops = 0; return change(it) })
			n.throughout(time.Minute, "every lease holds", n.fresh)
			atMost(t, "delay", n.delays(n.nodes[1:], 500*time.Millisecond, name), 4*time.Second)
			n.throughout(10*time.Second, "every lease holds", n.fresh)
		})
	}
}

func TestAnOriginIsLimitedInRate(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	before := victim.stats.Versions
	for i := range 200 {
		owner.pub.Start(owner.incarnation)
		release, _ := owner.pub.Tick(owner.clock().Add(time.Duration(i) * time.Second))
		m := release.Manifest
		it := item{kind: itemVersion, head: m.Bytes(), delta: m.AppendSince(nil, victim.entry(owner.id).Manifest), beat: m.FirstBeat()}
		if err := victim.deliver(relay, relay.frameTo(victim, it)); err != nil {
			t.Fatal(err)
		}
	}
	if taken := victim.stats.Versions - before; taken != uint64(originBudget.Burst/versionCost) || victim.stats.Limited != 200-taken {
		t.Errorf("%d versions taken, and %d put off", taken, victim.stats.Limited)
	}
	n.within(3*time.Second, "the last version", func() bool { return victim.entry(owner.id).Version == owner.pub.Version() })
}

func TestAPeerCanWasteOnlySoMuch(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	forged := whole(t, owner.signed())
	forged.head, forged.delta = flipped(forged.head, len(forged.head)-1), nil
	body := relay.frameTo(victim, slices.Repeat([]item{forged}, 100)...)
	before := victim.stats.Signatures
	for range 100 {
		_ = victim.deliver(relay, body)
	}
	if checked := victim.stats.Signatures - before; checked > uint64(peerBudget.Burst/wasteCost) || victim.stats.Throttled == 0 {
		t.Errorf("%d signatures checked, %d messages dropped", checked, victim.stats.Throttled)
	}
	n.within(2*time.Second, "the genuine version", n.converged)
}

func TestGuestsCannotTakeEveryLink(t *testing.T) {
	n := settled(t, 60, 1)
	victim := n.nodes[0]
	for _, guest := range n.nodes[1:] {
		h := header{flags: flagChosen, roster: 1, session: 1}
		if victim.link(guest.id.FirstMachine()) == nil {
			if err := victim.deliver(guest, h.append(nil, msgFrame)); err != nil {
				t.Fatal(err)
			}
		}
	}
	if got := victim.Stats().Neighbours; got != maxGuests {
		t.Errorf("%d links, want %d", got, maxGuests)
	}
	n.throughout(2*manifest.Lease, "every lease holds", n.fresh)
	if got := victim.Stats().Neighbours; got >= maxGuests {
		t.Errorf("%d links are left", got)
	}
}

// FuzzReceive feeds one message to a node, and requires that its view holds
// only what owners signed and that the network still works.
func FuzzReceive(f *testing.F) {
	build := func(t testing.TB, tamper func(from, to wire.NodeID, body []byte) []byte) *network {
		n := newNetwork(t, 3, 1)
		n.tamper, n.expectErrors = tamper, true
		n.startAll()
		n.run(4 * time.Second)
		return n
	}
	record := func(from, to wire.NodeID, body []byte) []byte {
		if from == 1 && to == 2 && len(body) < 1000 {
			f.Add(body)
		}
		return body
	}
	n := build(f, record)
	n.nodes[1].write(3)
	n.run(4 * time.Second)
	f.Add(wire.AppendBytes([]byte{msgRosters, 2}, n.alliance.Admit("newcomer.invalid:1")))

	f.Fuzz(func(t *testing.T, body []byte) {
		n := build(t, nil)
		n.nodes[1].write(3)
		_ = n.nodes[2].deliver(n.nodes[1], body)
		n.within(10*time.Second, "recovery", n.converged)
	})
}

// One key may be a member of two alliances, and a relay of both may carry its heads across.
func TestAHeadFromAnotherAllianceIsRefused(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	other := roster.Digest{1}
	cfg := new(manifesttest.Store).Config(owner.id, n.alliance.Keys[owner.id])
	cfg.Alliance = other
	elsewhere := manifest.OpenPublisher(cfg, owner.clock())
	elsewhere.Start(owner.incarnation + 1)
	release, _ := elsewhere.Tick(owner.clock())
	it, before := whole(t, release.Manifest), victim.entry(owner.id)
	if err := victim.deliver(relay, relay.frameTo(victim, it)); !errors.Is(err, manifest.ErrForged) || victim.entry(owner.id) != before {
		t.Errorf("the other alliance's manifest: %v", err)
	}
}

func TestWhatALaterReleaseAddsIsSkipped(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	frame := append(relay.frameTo(victim), byte(itemLater), 0, 3, 1, 2, 3)
	it := whole(t, owner.signed())
	for _, body := range [][]byte{{msgRosters + 9, 1, 2, 3}, {keeper.FirstMessage + 19, 1}, it.append(frame, 0)} {
		if err := victim.deliver(relay, body); err != nil {
			t.Errorf("%x: %v", body, err)
		}
	}
	if victim.entry(owner.id).Version != owner.pub.Version() {
		t.Error("the version after the unknown item was not taken")
	}
}
