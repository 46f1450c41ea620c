package witness

import (
	"crypto/ed25519"
	"testing"
	"time"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
)

func TestWordOfADroppedAdmissionEndsAListingAndOutlastsARestart(t *testing.T) {
	net := newNet(t, 3)
	n := net.nodes[0]
	member := &n.member.roster.Members[2]
	member.Admitted = 2
	*n.wards.ward(2) = ward{Owner: 2, confirmed: true, current: true, listed: true}
	n.hear(net.now, &received{from: 1, message: message{kind: echo, dropped: []ed25519.PublicKey{member.Key}}})
	n.wards.nextLook = 0
	if n.wards.lookAtWards(net.now); n.wards.ward(2).listed || !n.wards.ward(2).Doubt {
		t.Errorf("the ward is %+v", n.wards.ward(2))
	}
	if n.open(); !n.cfg.Chain.Dropped(member.Key) {
		t.Error("a restart forgets it")
	}
}

func TestAMemberTakesOnlySoManyDroppedKeysOnTrust(t *testing.T) {
	net := newNet(t, 3)
	for round := range 3 {
		m := message{kind: echo}
		for i := range roster.MaxDropped {
			m.dropped = append(m.dropped, append(make([]byte, ed25519.PublicKeySize-2), byte(round), byte(i)))
		}
		net.nodes[1].Carry(0, wire.Witness, m.encode())
		net.run(time.Second)
	}
	net.wantWrites("a liar's echoes")
	if keys := net.nodes[0].cfg.Chain.DroppedKeys(); len(keys) != roster.MaxDropped || keys[len(keys)-1][ed25519.PublicKeySize-2] != 0 {
		t.Errorf("it tells of %d keys", len(keys))
	}
}
