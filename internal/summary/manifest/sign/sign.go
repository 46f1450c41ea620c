// Package sign makes signatures that are cheap to check and carry their own message: RSA-2048 with exponent 3, and
// Bellare and Rogaway's padding PSS-R with no salt.
//
//	block = 0 (1) | w = SHA-256(message | context) (32) | message, xor MGF1(w) (223)
//
// A signature is the cube root of the block. A checker compares every byte of the cube.
package sign

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"math/big"
	"math/bits"
	"sync"

	"filippo.io/bigmod"
)

const (
	// Size is the bytes of a signature, and of a public key.
	Size = 256
	// MessageSize is the bytes that a signature carries.
	MessageSize = Size - 1 - sha256.Size

	exponent = 3
)

// Message is what a signature carries.
type Message [MessageSize]byte

// PublicKey checks signatures. It holds the modulus in place, and is immutable.
type PublicKey struct {
	words [Size * 8 / bits.UintSize]big.Word
}

// ParseKey reads what Bytes returns.
func ParseKey(b []byte) (k PublicKey, _ error) {
	if len(b) != Size || b[0] < 0x80 || b[Size-1]%2 == 0 {
		return k, errors.New("a signing key must be an odd number of 2,048 bits")
	}
	copy(k.words[:], new(big.Int).SetBytes(b).Bits())
	return k, nil
}

// Bytes returns the modulus.
func (k *PublicKey) Bytes() []byte { return new(big.Int).SetBits(k.words[:]).Bytes() }

func (m *Message) digest(context []byte) [sha256.Size]byte {
	var room [MessageSize + 32]byte
	return sha256.Sum256(append(append(room[:0], m[:]...), context...))
}

// mask applies MGF1 over SHA-256, which is its own inverse.
func (m *Message) mask(w [sha256.Size]byte) {
	var in [sha256.Size + 4]byte
	copy(in[:], w[:])
	for at := 0; at < MessageSize; at += sha256.Size {
		in[len(in)-1] = byte(at / sha256.Size)
		pad := sha256.Sum256(in[:])
		subtle.XORBytes(m[at:], m[at:], pad[:])
	}
}

// Sign returns the signature that carries m. The context is signed and not carried.
func (k *PrivateKey) Sign(context []byte, m Message) ([]byte, error) {
	w := m.digest(context)
	m.mask(w)
	block, err := bigmod.NewNat().SetBytes(append(w[:], m[:]...), k.n)
	if err != nil {
		return nil, err
	}
	root := k.cubeRoot(block)
	// A root that is right for only one prime would give the other away.
	if bigmod.NewNat().ExpShortVarTime(root, exponent, k.n).Equal(block) == 0 {
		return nil, errors.New("a signature came out wrong: check this machine's memory")
	}
	return root.Bytes(k.n), nil
}

// cuber is the memory of one check. Nothing in a check is secret, so it need not take constant time.
type cuber struct{ n, root, product, quotient, rest big.Int }

var cubers = sync.Pool{New: func() any { return new(cuber) }}

// Open reports whether a signature is the key's. If so, m is the message that it carries.
func (k *PublicKey) Open(m *Message, context, signature []byte) bool {
	c := cubers.Get().(*cuber)
	defer cubers.Put(c)
	if len(signature) != Size || c.root.SetBytes(signature).Cmp(c.n.SetBits(k.words[:])) >= 0 {
		return false
	}
	c.quotient.QuoRem(c.product.Mul(&c.root, &c.root), &c.n, &c.rest)
	c.quotient.QuoRem(c.product.Mul(&c.rest, &c.root), &c.n, &c.rest)
	block := c.rest.FillBytes(make([]byte, Size))
	w := [sha256.Size]byte(block[1:])
	*m = Message(block[1+sha256.Size:])
	m.mask(w)
	return block[0] == 0 && m.digest(context) == w
}
