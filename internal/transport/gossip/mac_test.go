package gossip

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/view"
	"tidewater/internal/transport/wire"
)

func macFor(member wire.NodeID, s mac) []byte {
	return binary.LittleEndian.AppendUint64(binary.AppendUvarint(nil, uint64(member)), uint64(s))
}

// signatures has the running nodes publish in turn, so that no push is late enough
// to be pulled without its MAC, and returns how many signatures that took.
func (n *network) signatures() (checked uint64) {
	for _, a := range n.running() {
		checked -= a.stats.Signatures
	}
	for _, a := range n.running() {
		a.write(1)
		n.run(200 * time.Millisecond)
	}
	n.within(2*time.Second, "the last version", n.converged)
	for _, a := range n.running() {
		checked += a.stats.Signatures
	}
	return checked
}

func TestOnlyTheOwnersMACStandsForItsSignature(t *testing.T) {
	n := settled(t, 3, 1)
	owner, relay, victim := n.nodes[0], n.nodes[1], n.nodes[2]
	genuine := whole(t, owner.signed())
	forged := genuine
	forged.head = flipped(genuine.head, len(genuine.head)-70)
	before := victim.entry(owner.id)
	for name, s := range map[string]mac{
		"none":                     0,
		"of the genuine head":      owner.secret(victim.id).mac(genuine.head),
		"the relay's for us":       relay.secret(victim.id).mac(forged.head),
		"the relay's of the owner": relay.secret(owner.id).mac(forged.head),
	} {
		forged.macs = macFor(victim.id, s)
		if err := victim.deliver(relay, relay.frameTo(victim, forged)); !errors.Is(err, manifest.ErrForged) || victim.entry(owner.id) != before {
			t.Errorf("a forged head with the MAC %q: %v", name, err)
		}
	}
	secrets := victim.secrets
	victim.secrets, forged.macs = nil, macFor(victim.id, 0)
	if err := victim.deliver(relay, relay.frameTo(victim, forged)); !errors.Is(err, manifest.ErrForged) {
		t.Errorf("a forged head before any secret is known: %v", err)
	}
	victim.secrets = secrets

	checked := victim.stats.Signatures
	genuine.macs = macFor(victim.id, owner.secret(victim.id).mac(genuine.head))
	err := victim.deliver(relay, relay.frameTo(victim, genuine))
	if err != nil || victim.stats.Signatures != checked || victim.entry(owner.id).Version != owner.pub.Version() {
		t.Errorf("a authenticated head took %d signatures: %v", victim.stats.Signatures-checked, err)
	}
}

func TestAKeyOfSmallOrderHasNoSecret(t *testing.T) {
	identity := [32]byte{1}
	if s := agree(newNetwork(t, 1, 1).alliance.Keys[0], identity[:]); s != (Secret{}) {
		t.Errorf("the secret is %x", s)
	}
}

func TestMACsFollowTheTreesAsTheyChange(t *testing.T) {
	n := settled(t, 40, 1)
	atMost(t, "signatures", float64(n.signatures()), 0)

	for _, a := range n.nodes[:4] {
		a.dead = true
	}
	n.run(15 * time.Second)
	n.nodes[0].start()
	n.run(2 * sweepEvery) // until then paths still shorten, and a list takes a round for each hop
	atMost(t, "signatures after deaths and a restart", float64(n.signatures()), 0)

	n.rewrite(n.nodes[9], func(it *item) bool {
		if len(it.macs) > 1 {
			it.macs = flipped(it.macs, len(it.macs)-1)
		}
		return true
	})
	if n.signatures() == 0 {
		t.Error("spoilt MACs were not made up for by signatures")
	}
}

func TestANeighbourCanListOnlySoManyFollowers(t *testing.T) {
	n := settled(t, 40, 1)
	victim := n.nodes[0]
	liar := n.nodes[victim.links[0].id]
	everyone := []byte{0}
	for range 1000 {
		everyone = append(everyone, 1)
	}
	var items []item
	for _, a := range n.nodes {
		items = append(items, item{kind: itemSubscribe, origin: a.id, followers: everyone})
	}
	if err := victim.deliver(liar, liar.frameTo(victim, items...)); err != nil {
		t.Fatal(err)
	}
	listed := 0
	for _, o := range victim.origins {
		for _, f := range o.followers {
			if f.via == liar.id {
				listed++
			}
		}
	}
	if listed != followersPerMember*len(n.nodes) {
		t.Errorf("%d followers are remembered", listed)
	}
}

// The owner sends as many large versions as it may, all badly signed, and spoils the MACs of every other
// member. Those then take honest relays for forgers, but must never stop hearing them.
func TestAnOwnerThatAuthenticatesBadHeadsSilencesOnlyItself(t *testing.T) {
	n := settled(t, 30, 1)
	n.expectErrors = true
	liar, honest := n.nodes[0], n.nodes[1:]
	for id := 0; id < len(liar.secrets); id += 2 {
		liar.secrets[id][0]++
	}
	liar.cfg.Publisher = badSigner{liar.pub, map[*manifest.Manifest]*manifest.Manifest{}}
	var lie func()
	lie = func() {
		liar.write(200)
		liar.pub.Start(liar.incarnation)
		n.after(250*time.Millisecond, lie)
	}
	lie()
	n.throughout(2*manifest.Lease, "the others' leases hold", func() bool {
		return n.everyPair(func(planner, owner *node, e *view.Entry) bool { return owner == liar || e.Fresh(planner.clock()) })
	})
	var forged uint64
	for _, a := range honest {
		if forged += a.stats.Forged; a.stats.Throttled > 0 {
			t.Errorf("node %d dropped %d messages", a.id, a.stats.Throttled)
		}
	}
	if forged == 0 {
		t.Error("nobody was misled")
	}
}

// badSigner spoils the signature of each version.
type badSigner struct {
	*manifest.Publisher
	spoilt map[*manifest.Manifest]*manifest.Manifest
}

func (b badSigner) Tick(now clock.Instant) (manifest.Release, time.Duration) {
	release, wait := b.Publisher.Tick(now)
	if m := release.Manifest; b.spoilt[m] == nil {
		b.spoilt[m] = new(*m)
		b.spoilt[m].Head, _ = manifest.ReadAuthenticated(flipped(m.Bytes(), len(m.Bytes())-1))
	}
	release.Manifest = b.spoilt[release.Manifest]
	return release, wait
}

// Each item of two bytes makes its receiver go through all the followers of an origin.
func TestSubscriptionsAreChargedForTheirWork(t *testing.T) {
	n := settled(t, 40, 1)
	victim := n.nodes[0]
	liar := n.nodes[victim.links[0].id]
	body := liar.frameTo(victim, slices.Repeat([]item{{kind: itemUnsubscribe}}, 500_000)...)
	for range 4 {
		if err := victim.deliver(liar, body); err != nil {
			t.Fatal(err)
		}
	}
	if victim.stats.Throttled == 0 {
		t.Errorf("two million passes over %d followers were free", len(victim.origins[0].followers))
	}
	n.within(10*time.Second, "recovery", n.converged)
}
