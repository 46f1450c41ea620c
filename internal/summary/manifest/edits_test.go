package manifest

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"tidewater/internal/base/wire"
)

func roundTrip(t *testing.T, old, next []byte, unit int) (edits []byte) {
	edits = appendEdits(nil, old, next, unit)
	if got, _, err := newPart(1, old).edited(edits, len(next)); err != nil || !bytes.Equal(got.bytes, next) || got.digest != sumOf(next) {
		t.Fatalf("%x to %x, by %x, gives %x, %v", old, next, edits, got.bytes, err)
	}
	return edits
}

func TestEditsOfAListCostOnlyTheItemsThatChanged(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	rng := rand.New(random)
	for range 500 {
		unit, changes := 4<<rng.IntN(3), rng.IntN(6)
		items := func(n int) []byte {
			b := make([]byte, n*unit)
			_, _ = random.Read(b)
			return b
		}
		old := items(20 + rng.IntN(200))
		next := slices.Clone(old)
		for range changes {
			at := rng.IntN(len(next)/unit) * unit
			next = slices.Replace(next, at, at+rng.IntN(2)*unit, items(rng.IntN(2))...)
		}
		if edits := roundTrip(t, old, next, unit); len(edits) > editSize+changes*(2*unit+2*minCopy+editSize) {
			t.Fatalf("%d changes to items of %d bytes take %d", changes, unit, len(edits))
		}
	}
}

func TestEditsCannotBePaddedOrOutgrowTheirRoom(t *testing.T) {
	p := newPart(1, make([]byte, 100))
	for name, e := range map[string]edit{"padded": {copied: 1}, "too long": {copied: 100}} {
		if _, _, err := p.edited(bytes.Repeat(e.append(nil), 50), 1000); !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzEdits(f *testing.F) {
	f.Add([]byte("the quick brown fox jumps over the lazy dog, twice"), []byte("over the lazy dog, the quick brown fox jumps twice"), byte(1))
	f.Fuzz(func(t *testing.T, old, next []byte, unit byte) {
		old, next = old[:min(len(old), maxPartBytes)], next[:min(len(next), maxPartBytes)]
		roundTrip(t, old, next, 1+int(unit%16))
		if p, _, err := newPart(1, old).edited(next, 1000); err == nil && len(p.bytes) > 1000 {
			t.Errorf("%x makes %d bytes", next, len(p.bytes))
		}
	})
}
