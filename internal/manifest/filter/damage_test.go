package filter

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/vfs"
)

func TestAChangedPageSaysNothing(t *testing.T) {
	keys, others := randomKeys(1, 3*32), randomKeys(2, 200)
	sound := build(t, keys, 16)
	for bit := range 8 * len(sound.data) {
		l := build(t, keys, 16)
		l.data[bit/8] ^= 1 << (bit % 8)
		for _, k := range append(others, keys...) {
			hit := k.page(l.ref.Pages) == bit/8/PageSize
			if l.Has(k) != (sound.Has(k) && !hit) || l.Lacks(k) != (sound.Lacks(k) && !hit) {
				t.Fatalf("after a flip of bit %d, Has is %v and Lacks is %v", bit, l.Has(k), l.Lacks(k))
			}
		}
		if len(l.AppendChunk(nil, 0, math.MaxInt)) > 0 || !l.Damaged() {
			t.Fatalf("a flip of bit %d is passed on", bit)
		}
	}
	if sound.Damaged() {
		t.Error("a sound layer counts as damaged")
	}
}

func TestAFileCutShortSaysNothing(t *testing.T) {
	keys, dir := randomKeys(1, 50_000), t.TempDir()
	built := build(t, keys, 16)
	if err := vfs.WriteFile(vfs.OS(dir), "layer", built.data); err != nil {
		t.Fatal(err)
	}
	mapping, err := vfs.OS(dir).Map("layer")
	if err != nil {
		t.Fatal(err)
	}
	defer mapping.Close()
	l, ok := Open(built.ref, mapping.Bytes(), nil)
	if err := os.Truncate(filepath.Join(dir, "layer"), 20_000); err != nil || !ok {
		t.Fatal(ok, err)
	}
	for _, k := range keys[:2000] {
		if l.Lacks(k) || proves(l.ref, l.AppendProof(nil, k), k) {
			t.Fatalf("key %#x is lost", k)
		}
	}
	if !l.Damaged() || len(l.AppendChunk(nil, 90_000, 100)) > 0 {
		t.Error("the loss went unnoticed")
	}
	if _, ok := Open(built.ref, mapping.Bytes(), nil); ok {
		t.Error("the layer opens again")
	}
}

// BenchmarkLacks looks keys up in 16 MB of layer, which is more than most caches hold.
func BenchmarkLacks(b *testing.B) {
	l, keys := build(b, randomKeys(1, 8_000_000), 16), randomKeys(2, 1<<20)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		l.Lacks(keys[i%len(keys)])
	}
}
