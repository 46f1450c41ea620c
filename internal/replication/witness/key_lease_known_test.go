package witness

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/replication/rules"
)

// It is expected to fail; see journal/bugs/clone-beside-a-liar.md.
func TestKnownCloneOfAProcessThatKeepsItsLease(t *testing.T) {
	net := newNet(t, 4)
	original := net.nodes[0]
	clone := &testNode{net: net, setting: original.setting, home: original.home.Clone(), data: original.data.Clone()}
	clone.open()
	clone.owner, clone.wards.nonce = original.owner, original.wards.nonce
	// A part points at the other parts of its node, so only what it has learnt is copied.
	clone.pledges.header, clone.pledges.newest = original.pledges.header, original.pledges.newest
	clone.poller.asker, clone.poller.rosters = original.poller.asker, original.poller.rosters
	clone.lessee.asker, clone.succession.takingOver = original.lessee.asker, original.succession.takingOver
	clone.evidence.Origin, clone.evidence.vetted, clone.evidence.vettedByOthers = original.evidence.Origin, original.evidence.vetted, original.evidence.vettedByOthers
	clone.chooser.placer = original.chooser.placer
	clone.panel.contacts = slices.Clone(original.panel.contacts)
	for i, c := range clone.panel.contacts {
		clone.panel.contacts[i] = new(*c)
	}
	net.nodes[0] = clone
	net.run(rules.KeyLease)
	net.nodes[0] = original
	net.run(time.Second)
	if original.insist("later", 0, 0); clone.Reads(net.now) != nil {
		t.Fatalf("the clone does not answer without the write, so docs/known-issues.md should not say that it does: %v", clone.Reads(net.now))
	}
}
