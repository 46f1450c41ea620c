// Package sign signs a head so that it is cheap to check and takes few bytes: RSA-2048 with exponent 3, and the head
// inside the signature. The padding is Bellare and Rogaway's PSS-R with no salt.
//
//	block = 0 (1) | w = SHA-256(context | head) (32) | head, xor a mask that follows from w (223)
//
// A signature is the cube root of the block. A checker compares every byte of the cube, so it parses nothing that it has not hashed.
package sign

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"math/big"

	"filippo.io/bigmod"
)

const (
	// Size is the bytes of a signature, and of a public key.
	Size = 256
	// HeadSize is the bytes of the head that a signature carries.
	HeadSize = Size - 1 - sha256.Size

	exponent = 3
)

// ErrForged reports bytes that are not a signature of the key.
var ErrForged = errors.New("not signed by its owner")

// Head is what a signature carries.
type Head [HeadSize]byte

// PublicKey checks signatures. It is immutable.
type PublicKey struct{ n *bigmod.Modulus }

// ParseKey reads what Bytes returns.
func ParseKey(b []byte) (*PublicKey, error) {
	if len(b) != Size || b[0] < 0x80 || b[Size-1]%2 == 0 {
		return nil, errors.New("a signing key must be an odd number of 2,048 bits")
	}
	n, err := bigmod.NewModulus(b)
	return &PublicKey{n}, err
}

// Bytes returns the modulus.
func (k *PublicKey) Bytes() []byte { return k.n.Nat().Bytes(k.n) }

// PrivateKey makes signatures. It is immutable.
type PrivateKey struct {
	*PublicKey
	d []byte
}

// NewKey makes a key.
func NewKey() (*PrivateKey, error) {
	n, totient, e := big.NewInt(1), big.NewInt(1), big.NewInt(exponent)
	for primes := 0; primes < 2; {
		p, err := rand.Prime(rand.Reader, 8*Size/2)
		if err != nil {
			return nil, err
		}
		if below := new(big.Int).Sub(p, big.NewInt(1)); new(big.Int).Mod(below, e).Sign() != 0 {
			n.Mul(n, p)
			totient.Mul(totient, below)
			primes++
		}
	}
	public, err := ParseKey(n.Bytes())
	return &PrivateKey{public, e.ModInverse(e, totient).Bytes()}, err
}

func digest(context []byte, head *Head) [sha256.Size]byte {
	var room [64 + HeadSize]byte
	return sha256.Sum256(append(append(room[:0], context...), head[:]...))
}

// mask is MGF1 over SHA-256.
func mask(head *Head, w [sha256.Size]byte) {
	var in [sha256.Size + 4]byte
	copy(in[:], w[:])
	for at := 0; at < HeadSize; at += sha256.Size {
		in[len(in)-1] = byte(at / sha256.Size)
		pad := sha256.Sum256(in[:])
		subtle.XORBytes(head[at:], head[at:], pad[:])
	}
}

// Sign returns the signature that carries head. The context, such as the alliance and the owner, is signed and not carried.
func (k *PrivateKey) Sign(context []byte, head Head) ([]byte, error) {
	w := digest(context, &head)
	mask(&head, w)
	block, err := bigmod.NewNat().SetBytes(append(w[:], head[:]...), k.n)
	if err != nil {
		return nil, err
	}
	return bigmod.NewNat().Exp(block, k.d, k.n).Bytes(k.n), nil
}

// Open checks a signature, and returns the head that it carries.
func (k *PublicKey) Open(context, signature []byte) (Head, error) {
	s, err := bigmod.NewNat().SetBytes(signature, k.n)
	if err != nil || len(signature) != Size {
		return Head{}, ErrForged
	}
	block := bigmod.NewNat().ExpShortVarTime(s, exponent, k.n).Bytes(k.n)
	w, head := [sha256.Size]byte(block[1:]), Head(block[1+sha256.Size:])
	mask(&head, w)
	if want := digest(context, &head); block[0] != 0 || !bytes.Equal(want[:], w[:]) {
		return Head{}, ErrForged
	}
	return head, nil
}
