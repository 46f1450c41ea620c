package witness

import (
	"crypto/ed25519"
	"testing"

	"tidewater/internal/membership/pledge"
)

func TestNoPledgeKeepsAMirrorThatWouldShowHiddenRecords(t *testing.T) {
	net := newNet(t, 4)
	n := net.nodes[0]
	n.insist("record", 0, 0)
	n.cfg.Mirror = make(ed25519.PublicKey, ed25519.PublicKeySize)
	naming := *n.state.Own.p
	naming.Mirror, n.state.Own.p = pledge.NameOf(n.cfg.Mirror), &naming
	for _, exposes := range []bool{false, true} {
		n.cfg.MirrorExposes = func() bool { return exposes }
		if named := n.wantedMirror(net.now) != 0; named == exposes {
			t.Errorf("it would show them: %t; it is named: %t", exposes, named)
		}
	}
}
