package witness

import (
	"crypto/ed25519"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/base/wire"
)

// It is expected to fail; see journal/bugs/waits-that-only-an-operator-can-end.md.
func TestKnownWordThatMakesANewNodeNeedVouch(t *testing.T) {
	for _, lies := range []bool{false, true} {
		net := newNet(t, 4)
		for _, n := range net.nodes {
			n.home, n.data = vfs.NewMem(), vfs.NewMem()
			n.open()
		}
		n := net.nodes[0]
		if lies {
			net.nodes[1].Carry(0, wire.Witness, (&message{kind: echo, dropped: []ed25519.PublicKey{n.cfg.publicKey()}}).encode())
		}
		if net.run(5 * time.Second); strings.Contains(n.Status().Problem, "tidewater vouch") != lies {
			t.Fatalf("with a lie %v, docs/known-issues.md should say otherwise: %+v", lies, n.Status())
		}
	}
}
