package filter

import (
	"math"
	"os"
	"path/filepath"
	"testing"

	"tidewater/internal/storage/vfs"
	"tidewater/internal/summary"
)

func TestAChangedPageSaysNothing(t *testing.T) {
	keys := keysOf("x", summary.Term, 3*32)
	sound := build(t, keys, 3)
	for bit := range 8 * len(sound.data) {
		l := build(t, keys, 3)
		l.data[bit/8] ^= 1 << (bit % 8)
		for _, k := range keys {
			want, _ := sound.find(k)
			if got, believed := l.find(k); believed && got != want {
				t.Fatalf("after a flip of bit %d, grade %d is believed in place of %d", bit, got, want)
			}
		}
		if len(l.AppendChunk(nil, 0, math.MaxInt)) > 0 || !l.Damaged() {
			t.Fatalf("a flip of bit %d is passed on", bit)
		}
		if _, ok := sound.Moved(l.data, nil); ok {
			t.Fatalf("a copy with bit %d flipped is taken for the layer", bit)
		}
	}
	if sound.Damaged() {
		t.Error("a sound layer counts as damaged")
	}
}

func TestAFileCutShortSaysNothing(t *testing.T) {
	keys, dir := keysOf("x", summary.Term, 50_000), t.TempDir()
	built := build(t, keys, 1000)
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
	for i := 0; i < len(keys); i += 25 {
		k := keys[i]
		if got, sound := l.find(k); sound && got < gradeFor(k) || proves(l.ref, l.proof(k), k) < gradeFor(k) {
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
