package sign

import (
	"bytes"
	"math/big"
	"math/rand/v2"
	"testing"

	"filippo.io/bigmod"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func keyOf(seed byte) *PrivateKey { return must(NewKey(rand.NewChaCha8([32]byte{seed}))) }

var context = []byte("context")

func TestASignatureCarriesItsMessage(t *testing.T) {
	random, other := rand.NewChaCha8([32]byte{}), keyOf(99)
	for seed := range byte(8) {
		key := keyOf(seed)
		for range 8 {
			var sent, got Message
			must(random.Read(sent[:]))
			signature := must(key.Sign(context, sent))
			if !new(must(ParseKey(key.Bytes()))).Open(&got, context, signature) || got != sent {
				t.Fatalf("key %d: %x became %x", seed, sent, got)
			}
			if key.Open(&got, []byte("another"), signature) || other.Open(&got, context, signature) {
				t.Fatalf("key %d: the signature passes in another context, or under another key", seed)
			}
		}
	}
}

// With exponent 3, a checker that skips any bytes of the block can be given a cube that has the others right.
func TestEveryByteOfTheBlockIsChecked(t *testing.T) {
	key := keyOf(1)
	root := new(big.Int).SetBytes(must(key.Sign(context, Message{1})))
	block := root.Exp(root, big.NewInt(exponent), new(big.Int).SetBytes(key.Bytes())).FillBytes(make([]byte, Size))
	opens := func() bool {
		return key.Open(new(Message), context, key.cubeRoot(must(bigmod.NewNat().SetBytes(block, key.n))).Bytes(key.n))
	}
	if !opens() {
		t.Fatal("math/big finds another cube")
	}
	for i := range block {
		if block[i] ^= 1; opens() {
			t.Errorf("byte %d is not checked", i)
		}
		block[i] ^= 1
	}
}

func TestShortAndEvenKeysAreRefused(t *testing.T) {
	whole := keyOf(1).Bytes()
	for _, b := range [][]byte{nil, whole[1:], append([]byte{0x7f}, whole[1:]...), append(whole[:Size-1:Size-1], 2)} {
		if _, err := ParseKey(b); err == nil {
			t.Errorf("accepted %x", b)
		}
	}
}

func FuzzOpen(f *testing.F) {
	key := keyOf(1)
	genuine := must(key.Sign(context, Message{1}))
	for _, seed := range [][]byte{genuine, append([]byte{0}, genuine...), key.Bytes(), make([]byte, Size)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, signature []byte) {
		if key.Open(new(Message), context, signature) != bytes.Equal(signature, genuine) {
			t.Errorf("misjudged %x", signature)
		}
	})
}

func BenchmarkNewKey(b *testing.B) {
	for seed := byte(0); b.Loop(); seed++ {
		keyOf(seed)
	}
}

func BenchmarkSign(b *testing.B) {
	for key := keyOf(1); b.Loop(); {
		must(key.Sign(context, Message{}))
	}
}

func BenchmarkOpen(b *testing.B) {
	key := keyOf(1)
	var m Message
	for signature := must(key.Sign(context, m)); b.Loop(); {
		key.Open(&m, context, signature)
	}
}
