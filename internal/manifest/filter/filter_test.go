package filter

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/wire"
)

func randomKeys(seed uint64, n int) []Key {
	rng, keys := rand.New(rand.NewPCG(seed, 0)), make([]Key, n)
	for i := range keys {
		keys[i] = NewKey(rng.Uint64())
	}
	return keys
}

func build(t testing.TB, keys []Key, bitsPerKey int) *Layer {
	b := NewBuilder(len(keys), bitsPerKey)
	for _, k := range keys {
		b.Add(k)
	}
	ref, data := b.Finish()
	l, ok := Open(ref, data, nil)
	if !ok {
		t.Fatalf("a new layer of %d pages does not verify", ref.Pages)
	}
	return l
}

func TestFalsePositiveRates(t *testing.T) {
	keys, absent := randomKeys(1, 100_000), randomKeys(2, 400_000)
	for _, c := range []struct {
		bits        int
		whole, half float64
	}{{16, 0.0012, 0.03}, {24, 0.00015, 0.009}} {
		l := build(t, keys, c.bits)
		if i := slices.IndexFunc(keys, func(k Key) bool { return !l.Has(k) || !l.Has(k.Half()) }); i >= 0 {
			t.Fatalf("key %d is lost", i)
		}
		var whole, half float64
		for _, k := range absent {
			if l.Has(k) {
				whole += 1 / float64(len(absent))
			}
			if l.Has(k.Half()) {
				half += 1 / float64(len(absent))
			}
		}
		if whole > c.whole || half > c.half {
			t.Errorf("at %d bits, %.5f of absent keys pass and %.4f of half keys", c.bits, whole, half)
		}
	}
}

func proves(ref Ref, proof []byte, k Key) bool {
	r := wire.NewReader(proof)
	return ref.ProvesAbsent(&r, k) && r.Done() == nil
}

func TestProofsForEveryShapeOfTree(t *testing.T) {
	for pages := 1; pages <= 70; pages++ {
		keys := randomKeys(uint64(pages), pages*32)
		l := build(t, keys, 16)
		for _, k := range append(randomKeys(0, 200), keys[:32]...) {
			if got := proves(l.ref, l.AppendProof(nil, k), k); got == l.Has(k) {
				t.Fatalf("%d pages: proved absent is %v, and so is present", pages, got)
			}
		}
	}
}

func TestNoProofHidesAKey(t *testing.T) {
	keys := randomKeys(1, 37*32)
	l, k := build(t, keys, 16), keys[0]
	for _, other := range randomKeys(2, 500) {
		if proves(l.ref, l.AppendProof(nil, other), k) {
			t.Fatal("the honest proof of another page hides a key")
		}
	}
	proof := l.AppendProof(nil, k)
	clear(proof[:PageSize])
	if proves(l.ref, proof, k) {
		t.Error("a blanked page hides a key")
	}
	absent := randomKeys(3, 1)[0]
	proof = l.AppendProof(nil, absent)
	for bit := range 8 * len(proof) {
		altered := bytes.Clone(proof)
		altered[bit/8] ^= 1 << (bit % 8)
		if proves(l.ref, altered, absent) || proves(l.ref, proof[:bit/8], absent) {
			t.Fatalf("a proof changed or cut at bit %d passes", bit)
		}
	}
}

func TestOpenChecksEveryByte(t *testing.T) {
	l, released := build(t, randomKeys(1, 21*32), 16), 0
	for i := range l.data {
		altered := l.AppendChunk(nil, 0, math.MaxInt)
		altered[i] ^= 1
		if _, ok := Open(l.ref, altered, func() { released++ }); ok {
			t.Fatalf("a layer changed at byte %d passes", i)
		}
	}
	if released != len(l.data) {
		t.Errorf("%d of %d refused layers were released", released, len(l.data))
	}
	if _, ok := Open(l.ref, l.data[1:], nil); ok {
		t.Error("a short layer passes")
	}
}

func TestListMatchesOnlyWholeItems(t *testing.T) {
	l := List(nil).Append(0x030201).Append(0x060504).Append(0x050403)
	for k, want := range map[Key]bool{0x030201: true, 0x060504: true, 0x050403: true, 0x040302: false, 0x040306: false} {
		if l.Has(k) != want {
			t.Errorf("Has(%#x) is %v", k, !want)
		}
	}
}

func TestCounterIsClose(t *testing.T) {
	for _, n := range []int{0, 1, 100, 5000, 13_000, 300_000} {
		var c Counter
		for _, k := range slices.Repeat(randomKeys(uint64(n), n), 2) {
			c.Add(k)
		}
		if got := c.Count(); math.Abs(float64(got-n)) > 0.05*float64(n)+1 {
			t.Errorf("counted %d of %d", got, n)
		}
	}
}
