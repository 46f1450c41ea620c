package manifest

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest/sign"
)

// rsaFrom is the fewest members among which the RSA form spares the others more time than it costs its owner. Among so
// many, a process makes its key as it starts. Later, all that share a machine would make theirs at once, beside searches.
const rsaFrom = 40

// signingKeys is the part of a Publisher's state that chooses a head's form and signs it. mu guards it.
type signingKeys struct {
	rsa *sign.PrivateKey // nil until it is made; never stored
}

// wantsKeyLocked reports whether MakeKey has work to do.
func (p *Publisher) wantsKeyLocked() bool {
	return p.rsa == nil && p.members >= rsaFrom
}

// MakeKey makes the RSA key if that is due, as Config.WakeMaintain says. Until then heads have the long form.
func (p *Publisher) MakeKey() error {
	p.mu.Lock()
	if !p.wantsKeyLocked() {
		p.mu.Unlock()
		return nil
	}
	var seed [32]byte
	_, err := io.ReadFull(p.cfg.Entropy, seed[:])
	p.mu.Unlock()
	if err != nil {
		return fmt.Errorf("seed the signing key: %w", err)
	}
	key, err := sign.NewKey(rand.NewChaCha8(seed))
	if err == nil {
		p.UseKey(key)
	}
	return err
}

// UseKey gives the publisher its RSA key, unless it has one. A simulation calls it to spare each node the making.
func (p *Publisher) UseKey(key *sign.PrivateKey) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.rsa == nil {
		p.rsa = key
	}
}

// newHeadLocked starts a head, in the long form.
func (p *Publisher) newHeadLocked(version Version) *Head {
	return &Head{Owner: p.cfg.Self, Machine: p.cfg.Ordinal, Version: version, form: longForm}
}

// sign completes a head with its contents, and signs it, in the RSA form if that can take the long one's place. prev is
// the last version that these keys signed. more is any fields beside the head's own.
func (k *signingKeys) sign(h *Head, prev *Manifest, contents []content, more []byte, machine ed25519.PrivateKey, alliance roster.Digest) (*Manifest, error) {
	m, err := prev.next(h, partsOf(contents, prev))
	if err != nil {
		return nil, err
	}
	h = m.Head
	signature := func(covered []byte) []byte {
		return voi.Sign(voi.PrivateKey(machine), h.form.appendMessage(nil, alliance, covered))
	}
	h.partsDigest = digestOf(m.parts)
	var carried sign.Message
	fields := h.appendFields(more)
	// Only a few witnesses ever see most addenda.
	if k.rsa != nil && h.Addendum == 0 && len(fields) < len(carried) {
		h.form = rsaForm
	}
	l := label{h.form, h.Machine, h.Owner, h.Version}
	covered := l.append(nil)
	if h.form == longForm {
		covered = append(covered, fields...)
		h.signed = append(covered, signature(covered)...)
		return m, nil
	}
	if h.key = prev.key; h.key == nil || prev.Version.Incarnation() != h.Version.Incarnation() {
		public := k.rsa.Bytes()
		h.key = &certifiedKey{PublicKey: k.rsa.PublicKey, certificate: [certificateSize]byte(slices.Concat(public, signature(l.certified(public))))}
	}
	carried[0] = byte(copy(carried[1:], fields))
	root, err := k.rsa.Sign(covered, carried)
	h.signed = append(covered, root...)
	return m, err
}
