package register

import (
	"crypto/ed25519"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/internal/base/wire"
)

// Key is a machine's public key. An archive and a witness are named by that of their node, since a merged fork can change IDs.
type Key [ed25519.PublicKeySize]byte

// KeyOf returns the zero Key for no key.
func KeyOf(key ed25519.PublicKey) (k Key) {
	copy(k[:], key)
	return k
}

// Archive names one register.
type Archive struct {
	Alliance [32]byte
	First    Key
}

// What is signed, so that a witness can withhold it and not invent it. Each is its fields, and then the signature.
const (
	signsClaim = "tidewater claim 1\x00"
	signsSetup = "tidewater setup 1\x00"
	signsTail  = "tidewater tail 1\x00"
)

func (a *Archive) text(context string, fields []byte) []byte {
	return slices.Concat([]byte(context), a.Alliance[:], a.First[:], fields)
}

func (a *Archive) sign(key ed25519.PrivateKey, context string, fields []byte) []byte {
	return append(fields, voi.Sign(voi.PrivateKey(key), a.text(context, fields))...)
}

func (a *Archive) signedBy(key Key, context string, signed []byte) bool {
	at := len(signed) - ed25519.SignatureSize
	return at >= 0 && voi.Verify(key[:], a.text(context, signed[:at]), signed[at:])
}

// fieldsOf reads what comes before a signature.
func fieldsOf(signed []byte) wire.Fields {
	f := wire.NewFields(signed[:max(len(signed)-ed25519.SignatureSize, 0)])
	if len(signed) < ed25519.SignatureSize {
		f.Fail()
	}
	return f
}

// Claim is a process's bid to lead an epoch. Whoever stores it has promised to refuse lower ones. The zero value is none.
type Claim struct {
	Epoch, Process uint64
	Machine        Key
	signed         []byte
}

const (
	claimEpoch   = 1*wire.Field | wire.Number | wire.Required
	claimMachine = 2*wire.Field | wire.Blob | wire.Required
	claimProcess = 3*wire.Field | wire.Number | wire.Required
)

func (c *Claim) fields() []byte {
	return wire.AppendUint(wire.AppendBlob(wire.AppendUint(nil, claimEpoch, c.Epoch), claimMachine, c.Machine[:]), claimProcess, c.Process)
}

func parseClaim(signed []byte) (c Claim, err error) {
	c.signed = slices.Clone(signed)
	f := fieldsOf(signed)
	for f.Next() {
		switch f.Tag {
		case claimEpoch:
			c.Epoch = uint64(f.Bounded(MaxEpoch))
		case claimMachine:
			f.Fixed(c.Machine[:])
		case claimProcess:
			c.Process = f.Uint()
		default:
			f.Unknown()
		}
	}
	return c, f.Err()
}

// madeClaim reports whether the first machine, or one of seconds, has signed a claim.
func (a *Archive) madeClaim(c *Claim, seconds ...Key) bool {
	return (c.Machine == a.First || c.Machine != Key{} && slices.Contains(seconds, c.Machine)) && a.signedBy(c.Machine, signsClaim, c.signed)
}

// madeTail reports whether the first machine has signed a tail's setups, and one of their machines the tail.
func (a *Archive) madeTail(t *Tail) bool {
	signer := a.First
	if t.BySecond {
		signer = t.origin().Second
	}
	return a.madeTerms(&t.Terms) && a.signedBy(signer, signsTail, t.signed)
}

func (a *Archive) madeTerms(t *Terms) bool {
	return !slices.ContainsFunc(t.Setups, func(s *Setup) bool { return !a.madeSetup(s) })
}

func (a *Archive) madeSetup(s *Setup) bool {
	if s.base != nil {
		return a.madeSetup(s.base) && a.signedBy(s.Second, signsSetup, s.signed)
	}
	return a.signedBy(a.First, signsSetup, s.signed)
}
