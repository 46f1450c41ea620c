// Package signatures times the ways in which a member could check a version,
// warm and with the caches emptied as they are between two turns of a process.
package signatures

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"fmt"
	"math/big"
	"runtime"
	"testing"
	"time"

	"filippo.io/bigmod"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"golang.org/x/sys/unix"

	"tidewater/internal/summary/manifest/sign"
)

// frame is how many versions a neighbour's frame has, at 62 a second.
const frame = 7

var junk = make([]byte, 48<<20)

func cpu() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}

// run reports the CPU time for each of the n signatures that turn checks.
func run(b *testing.B, name string, n int, turn func() bool) {
	for _, cold := range []bool{false, true} {
		b.Run(fmt.Sprintf("%s/%d/cold=%v", name, n, cold), func(b *testing.B) {
			runtime.LockOSThread()
			b.ReportAllocs()
			var spent time.Duration
			for b.Loop() {
				for i := 0; cold && i < len(junk); i += 64 {
					junk[i]++
				}
				start := cpu()
				if !turn() {
					b.Fatal("a good signature failed")
				}
				spent += cpu() - start
			}
			b.ReportMetric(float64(spent.Nanoseconds())/1000/float64(b.N*n), "µs/signature")
		})
	}
}

func BenchmarkEd25519(b *testing.B) {
	message := make([]byte, 200)
	for _, n := range []int{1, 7, 24, 43, 90} {
		keys, sigs := make([]ed25519.PublicKey, n), make([][]byte, n)
		expanded := make([]*ed25519.ExpandedPublicKey, n)
		for i := range n {
			public, private, _ := ed25519.GenerateKey(nil)
			keys[i], sigs[i] = public, ed25519.Sign(private, message)
			expanded[i], _ = ed25519.NewExpandedPublicKey(public)
		}
		if n <= 24 {
			run(b, "singly", n, func() (ok bool) {
				for i := range n {
					ok = ed25519.Verify(keys[i], message, sigs[i])
				}
				return ok
			})
		}
		if n == frame {
			run(b, "singly-expanded-keys", n, func() (ok bool) {
				for i := range n {
					ok = ed25519.VerifyExpanded(expanded[i], message, sigs[i])
				}
				return ok
			})
		}
		v := ed25519.NewBatchVerifier()
		run(b, "batch", n, func() bool {
			v.Reset()
			v.ForceNoPublicKeyExpansion()
			for i := range n {
				v.Add(keys[i], message, sigs[i])
			}
			return v.VerifyBatchOnly(nil)
		})
		run(b, "batch-expanded-keys", n, func() bool {
			v.Reset()
			for i := range n {
				v.AddExpanded(expanded[i], message, sigs[i])
			}
			return v.VerifyBatchOnly(nil)
		})
	}
}

func BenchmarkRSA(b *testing.B) {
	private, _ := rsa.GenerateKey(rand.Reader, 2048)
	sum := sha256.Sum256(nil)
	sig, _ := rsa.SignPKCS1v15(nil, private, crypto.SHA256, sum[:])
	repeat := func(check func() bool) func() bool {
		return func() (ok bool) {
			for range 4 {
				ok = check()
			}
			return ok
		}
	}
	run(b, "standard", 4, repeat(func() bool { return rsa.VerifyPKCS1v15(&private.PublicKey, crypto.SHA256, sum[:], sig) == nil }))
	// These two do all the work of a check with exponent 3, on a signature that does not fit.
	run(b, "standard-exponent-3", 4, repeat(func() bool {
		return rsa.VerifyPKCS1v15(&rsa.PublicKey{N: private.N, E: 3}, crypto.SHA256, sum[:], sig) != nil
	}))
	run(b, "by-hand-exponent-3", 4, repeat(func() bool {
		s := new(big.Int).SetBytes(sig)
		return s.Exp(s, big.NewInt(3), private.N).Sign() > 0
	}))
}

// BenchmarkWinternitz does the hashing of a one-time signature of 128 bits: 35 chains of 15 steps, half walked.
func BenchmarkWinternitz(b *testing.B) {
	run(b, "hashes", 1, func() bool {
		var link [32]byte
		for range 35 * 15 / 2 {
			link = sha256.Sum256(link[:])
		}
		return link != [32]byte{}
	})
}

// BenchmarkTables does the arithmetic of an Ed25519 check with a table of multiples for each key, of 30 KB or more.
func BenchmarkTables(b *testing.B) {
	var tables [frame]*curve.EdwardsBasepointTable
	s, _ := scalar.New().SetRandom(nil)
	for i := range tables {
		tables[i] = curve.NewEdwardsBasepointTable(curve.ED25519_BASEPOINT_POINT)
	}
	run(b, "tables", frame, func() bool {
		var p, q curve.EdwardsPoint
		var r curve.CompressedEdwardsY
		for _, table := range tables {
			r.SetEdwardsPoint(p.Add(p.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s), q.MulBasepoint(table, s)))
		}
		return r != curve.CompressedEdwardsY{}
	})
}

// BenchmarkRecovery checks real signatures of package sign, each under a key of its own. It also times the arithmetic alone of exponent 65,537.
func BenchmarkRecovery(b *testing.B) {
	var keys [frame]*sign.PrivateKey
	var moduli [frame]*bigmod.Modulus
	var sigs [frame][]byte
	context := make([]byte, 60)
	for i := range keys {
		keys[i], _ = sign.NewKey(rand.Reader)
		sigs[i], _ = keys[i].Sign(context, sign.Message{})
		moduli[i], _ = bigmod.NewModulus(keys[i].Bytes())
	}
	for _, n := range []int{1, frame} {
		run(b, "exponent-3", n, func() bool {
			ok := true
			for i := range n {
				ok = keys[i].Open(new(sign.Message), context, sigs[i]) && ok
			}
			return ok
		})
	}
	run(b, "exponent-65537", frame, func() (ok bool) {
		for i, m := range moduli {
			s, _ := bigmod.NewNat().SetBytes(sigs[i], m)
			ok = bigmod.NewNat().ExpShortVarTime(s, 65537, m).IsZero() == 0
		}
		return ok
	})
}
