package sign

import (
	"errors"
	"fmt"
	"io"
	"math/big"

	"filippo.io/bigmod"
)

// PrivateKey makes signatures, in constant time. It is immutable.
type PrivateKey struct {
	PublicKey
	n        *bigmod.Modulus
	p, q     factor
	qInverse *bigmod.Nat // modulo p
}

// factor is one of a key's primes, and the exponent that gives cube roots modulo it.
type factor struct {
	prime *bigmod.Modulus
	root  []byte
}

// NewKey makes a key, which takes some tens of milliseconds.
func NewKey(entropy io.Reader) (*PrivateKey, error) {
	var primes [2]*big.Int
	var factors [2]factor
	for i := range primes {
		p, err := newPrime(entropy)
		if err != nil {
			return nil, fmt.Errorf("make a signing key: %w", err)
		}
		// With p = 2 modulo 3, the inverse of 3 modulo p-1 is 2p/3, rounded down.
		root := new(big.Int).Lsh(p, 1)
		primes[i], factors[i].root = p, root.Div(root, big.NewInt(exponent)).Bytes()
		if factors[i].prime, err = bigmod.NewModulus(p.Bytes()); err != nil {
			return nil, err
		}
	}
	inverse := new(big.Int).ModInverse(primes[1], primes[0])
	if inverse == nil {
		return nil, errors.New("make a signing key: the source of entropy repeats itself")
	}
	public, err := ParseKey(new(big.Int).Mul(primes[0], primes[1]).Bytes())
	if err != nil {
		return nil, err
	}
	n, err := bigmod.NewModulus(public.Bytes())
	if err != nil {
		return nil, err
	}
	qInverse, err := bigmod.NewNat().SetBytes(inverse.Bytes(), factors[0].prime)
	return &PrivateKey{public, n, factors[0], factors[1], qInverse}, err
}

// newPrime returns a prime of half a key's size that is 2 modulo 3, and whose two highest bits are set. It sieves the
// numbers that follow a random one, and so tests a tenth as many as [crypto/rand.Prime] would.
func newPrime(entropy io.Reader) (*big.Int, error) {
	const window, sieveTo = 1 << 14, 1 << 16
	for {
		var random [Size / 2]byte
		if _, err := io.ReadFull(entropy, random[:]); err != nil {
			return nil, err
		}
		random[0] |= 0xc0
		start := new(big.Int).SetBytes(random[:])
		var composite [sieveTo]bool
		var unfit [window]bool
		var n, quotient, rest big.Int
		for d := int64(2); d < sieveTo; d++ {
			if composite[d] {
				continue
			}
			strike(composite[:], d*d, d)
			quotient.QuoRem(start, n.SetInt64(d), &rest)
			if strike(unfit[:], (d-rest.Int64())%d, d); d == exponent {
				strike(unfit[:], (d+1-rest.Int64())%d, d)
			}
		}
		for i := range unfit {
			if !unfit[i] && n.Add(start, n.SetInt64(int64(i))).BitLen() == 8*len(random) && n.ProbablyPrime(4) {
				return &n, nil
			}
		}
	}
}

func strike(numbers []bool, first, step int64) {
	for i := first; i < int64(len(numbers)); i += step {
		numbers[i] = true
	}
}

func (f factor) cubeRoot(x *bigmod.Nat) *bigmod.Nat {
	return bigmod.NewNat().Exp(bigmod.NewNat().Mod(x, f.prime), f.root, f.prime)
}

// cubeRoot joins the roots modulo the two primes, by Garner's formula.
func (k *PrivateKey) cubeRoot(x *bigmod.Nat) *bigmod.Nat {
	p, byP, byQ := k.p.prime, k.p.cubeRoot(x), k.q.cubeRoot(x)
	byP.Sub(bigmod.NewNat().Mod(byQ, p), p).Mul(k.qInverse, p)
	return byP.ExpandFor(k.n).Mul(k.q.prime.Nat().ExpandFor(k.n), k.n).Add(byQ.ExpandFor(k.n), k.n)
}
