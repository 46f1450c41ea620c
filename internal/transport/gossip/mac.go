package gossip

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/dchest/siphash"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/x25519"

	"tidewater/internal/membership/roster"
	"tidewater/internal/transport/wire"
)

// An owner makes a MAC of each head for each member, under a secret that only those two have, and the MACs travel down
// its tree with the version (followers.go). A member that gets a valid MAC skips the signature check, which would
// otherwise be half of all that gossip costs. A relay cannot make a MAC for another member. It can drop or corrupt one,
// and then that member checks the signature.

// Secret is a key that only two members have. The zero Secret stands for none.
type Secret [2]uint64

// mac is the SipHash-2-4 of a signed head, which names its owner. Zero stands for none. 64 bits are enough because a
// guess can be tested only by sending it, and each wrong guess on a forged head costs its sender wasteCost.
type mac uint64

func (s Secret) mac(head []byte) mac {
	if s == (Secret{}) {
		return 0
	}
	return mac(siphash.Hash(s[0], s[1], head))
}

// within derives the secret that two members use in one alliance, so that a head
// that one of them authenticated in another does not pass.
func (s Secret) within(alliance roster.Digest) Secret {
	if s != (Secret{}) {
		s[0], s[1] = siphash.Hash128(s[0], s[1], alliance[:])
	}
	return s
}

// agree returns the secret of two members, by X25519 on their own keys, so that
// it takes no message and no storage. A key of small order has none.
func agree(own ed25519.PrivateKey, other ed25519.PublicKey) Secret {
	point, ok := x25519.EdPublicKeyToX25519(voi.PublicKey(other))
	if !ok {
		return Secret{}
	}
	shared, err := x25519.X25519(x25519.EdPrivateKeyToX25519(voi.PrivateKey(own)), point)
	if err != nil {
		return Secret{}
	}
	a, b := string(own.Public().(ed25519.PublicKey)), string(other)
	key, err := hkdf.Key(sha256.New, shared, nil, "tidewater head seal\x00"+min(a, b)+max(a, b), 16)
	if err != nil {
		return Secret{}
	}
	return Secret{binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[8:])}
}

// secretsPerRound is how many secrets are computed in one slow round. Each takes about 50 µs, so a node spreads them
// over its first rounds, and checks signatures meanwhile.
const secretsPerRound = 64

// agreeSecrets works out a few more of the members' secrets, without holding the lock meanwhile.
func (g *Gossip) agreeSecrets() {
	g.mu.Lock()
	r, secrets := g.roster, g.secrets
	g.mu.Unlock()
	first, end := len(secrets), min(len(secrets)+secretsPerRound, r.Slots())
	if first == end {
		return
	}
	secrets = slices.Grow(secrets, r.Slots()-first)[:end]
	for id := first; id < end; id++ {
		if m, ok := r.ByID(wire.NodeID(id)); ok && m.ID != g.cfg.Self {
			secrets[id] = g.checker.agree(g.cfg.Key, m.Key).within(r.Alliance())
		}
	}
	g.mu.Lock()
	g.secrets = secrets
	g.mu.Unlock()
}

func (g *Gossip) secret(id wire.NodeID) Secret {
	if int(id) >= len(g.secrets) {
		return Secret{}
	}
	return g.secrets[id]
}

// authenticated reports whether a version carries its owner's MAC for this node.
func (g *Gossip) authenticated(it *item) bool {
	for member, s := range macs(it.macs) {
		if member == g.cfg.Self {
			return s != 0 && s == g.secret(it.origin).mac(it.head)
		}
	}
	return false
}
