package version

import (
	"errors"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/experiments/format/sign"
	"tidewater/experiments/format/tier"
	"tidewater/internal/transport/wire"
)

func TestTheLongestHeadFitsInItsSignature(t *testing.T) {
	key, err := sign.NewKey()
	if err != nil {
		t.Fatal(err)
	}
	h := &Head{
		Version: 1<<53 - 1, Seq: 1 << 48, Unchanged: 1 << 48, Roster: 1 << 20, Records: 1 << 40, Signed: 1 << 53, LullAge: -1 << 39, LullLength: math.MaxUint32,
		Anchor: Digest{1}, Parts: Digest{2}, Stack: 255, Cap: slices.Repeat([]tier.Digest{{3}}, 8),
	}
	signature, err := h.Sign(key, nil)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Open(key.PublicKey, nil, signature); err != nil || !reflect.DeepEqual(got, h) {
		t.Errorf("got %+v, %v", got, err)
	}
	t.Logf("%d of %d bytes", 1+len(h.Append(nil)), sign.HeadSize)
}

func TestADeltaFitsOnlyThePartsThatItStartsFrom(t *testing.T) {
	rng, held := rand.New(rand.NewPCG(1, 0)), Parts{}
	for range 2000 {
		tag := wire.Tag(1+rng.IntN(3))*wire.Field | wire.Blob
		items := slices.Collect(slices.Chunk(held[tag].bytes, 4))
		items = slices.DeleteFunc(items, func([]byte) bool { return rng.IntN(8) == 0 })
		for range rng.IntN(4) {
			items = slices.Insert(items, rng.IntN(len(items)+1), []byte{byte(rng.Int()), 1, 2, byte(rng.Int())})
		}
		next := held.With(tag, slices.Concat(items...))
		h, delta := &Head{Parts: next.Digest()}, next.AppendDelta(nil, held, 4*rng.IntN(2))
		if got, err := held.Apply(delta, h); err != nil || !slices.Equal(got[tag].bytes, next[tag].bytes) {
			t.Fatal(got, next, err)
		}
		if _, err := held.With(9*wire.Field|wire.Blob, []byte{1}).Apply(delta, h); !errors.Is(err, ErrMissing) {
			t.Fatalf("other parts gave %v", err)
		}
		held = next
	}
}
