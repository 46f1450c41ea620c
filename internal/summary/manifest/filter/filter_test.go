package filter

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"tidewater/internal/summary"
	"tidewater/internal/summary/cells"
	"tidewater/internal/testing/mutate"
	"tidewater/internal/transport/wire"
)

const owner = 7

// keysOf returns n keys of one kind, all in the first slice and in order.
func keysOf(stem string, kind summary.Kind, n int) (keys []summary.Key) {
	for i := 0; len(keys) < n; i++ {
		text := fmt.Sprintf("%x%s", i*2654435761%(1<<24), stem)
		k := [...]summary.Key{
			summary.TermKey(text), summary.TermKey(text).At(cells.Place(i % 5000)), summary.PrefixKey(text + "...."), summary.IDKey(text),
		}[kind]
		if k.Slice() == 0 {
			keys = append(keys, k)
		}
	}
	slices.Sort(keys)
	return keys
}

func gradeFor(k summary.Key) Grade {
	if k.Kind() != summary.Placed {
		return Top
	}
	return Grade(k.Mix(0) % uint64(Top+1))
}

// valueFor is mostly empty, so that the size of a layer is that of its keys.
func valueFor(k summary.Key) []byte {
	if k.Mix(1)%64 != 0 {
		return nil
	}
	return bytes.Repeat([]byte{byte(k.Mix(2))}, int(k.Mix(3)%(MaxValue+1)))
}

func build(t testing.TB, keys []summary.Key, pages int) *Layer {
	b := NewBuilder(owner, uint32(pages))
	for _, k := range keys {
		b.Add(k, gradeFor(k), valueFor(k))
	}
	built := b.Finish()[0]
	l, ok := Open(built.ref, built.data, nil)
	if !ok {
		t.Fatalf("a new layer of %d pages does not verify", pages)
	}
	return l
}

func (l *Layer) find(k summary.Key) (_ Grade, sound bool) {
	page, sound := l.AppendPage(nil, PageOf(k, l.ref.Pages))
	return Find(page, owner, k), sound
}

func TestNoKeyIsLostAndFewAbsentOnesPass(t *testing.T) {
	var keys []summary.Key
	for kind := range summary.Kinds {
		keys = append(keys, keysOf("x", kind, 10_000)...)
	}
	slices.Sort(keys)
	l := build(t, keys, int(PagesFor(summary.Slices*len(keys))))
	for _, k := range keys {
		if got, _ := l.find(k); got < gradeFor(k) {
			t.Fatalf("key %#x has grade %d, not %d", k, got, gradeFor(k))
		}
		if found := false; k.Kind() == summary.Term {
			Values(l.page(PageOf(k, l.ref.Pages)), owner, k, func(value []byte) { found = found || bytes.Equal(value, valueFor(k)) })
			if !found {
				t.Fatalf("key %#x lacks its value", k)
			}
		}
	}
	for kind := range summary.Kinds {
		absent, passed := keysOf("y", kind, 60_000), 0
		for _, k := range absent {
			if got, _ := l.find(k); got != Absent {
				passed++
			}
		}
		if limit := 2 * len(absent) >> precision[kind]; passed > limit {
			t.Errorf("%d of %d absent keys of kind %d pass", passed, len(absent), kind)
		}
	}
	if bits := 8 * l.ref.Size() / len(keys); bits > 18 {
		t.Errorf("%d bits a key", bits)
	}
}

// proves returns the grade that a proof shows, or Top if it is refused.
func proves(ref Ref, proof []byte, k summary.Key) Grade {
	r := wire.NewReader(proof)
	if page, ok := ref.ReadProof(&r, PageOf(k, ref.Pages)); ok && r.Done() == nil {
		return Find(page, owner, k)
	}
	return Top
}

func (l *Layer) proof(k summary.Key) []byte { return l.AppendProof(nil, PageOf(k, l.ref.Pages)) }

func TestProofsForEveryShapeOfTree(t *testing.T) {
	absent := keysOf("y", summary.Term, 100)
	sizes := []int{maxLeaves, maxLeaves + 1}
	for pages := 1; pages <= 70; pages++ {
		sizes = append(sizes, pages)
	}
	for _, pages := range sizes {
		keys := keysOf("x", summary.Term, pages*min(pages, 70)/3)
		l := build(t, keys, pages)
		for _, k := range slices.Concat(absent, keys) {
			if want, _ := l.find(k); proves(l.ref, l.proof(k), k) != want {
				t.Fatalf("%d pages: the proof does not show grade %d", pages, want)
			}
		}
	}
}

func TestNoProofHidesAKey(t *testing.T) {
	keys, others := keysOf("x", summary.Term, 37*32), keysOf("y", summary.Term, 500)
	l, k := build(t, keys, 37), keys[0]
	for _, other := range others {
		if proves(l.ref, l.proof(other), k) < gradeFor(k) {
			t.Fatal("the honest proof of another page hides a key")
		}
	}
	absent := others[200]
	proof := l.proof(absent)
	for bit := range 8 * len(proof) {
		altered := bytes.Clone(proof)
		altered[bit/8] ^= 1 << (bit % 8)
		if proves(l.ref, altered, absent) != Top || proves(l.ref, proof[:bit/8], absent) != Top {
			t.Fatalf("a proof changed or cut at bit %d passes", bit)
		}
	}
}

func TestOpenChecksEveryByte(t *testing.T) {
	l, released := build(t, keysOf("x", summary.Term, 21*32), 21), 0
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
	l := List(nil).Append(Item{1, 2, 3}).Append(Item{4, 5, 6}).Append(Item{3, 4, 5})
	for item, want := range map[Item]bool{{1, 2, 3}: true, {4, 5, 6}: true, {3, 4, 5}: true, {2, 3, 4}: false, {6, 3, 4}: false} {
		if l.Has(item) != want {
			t.Errorf("Has(%v) is %v", item, !want)
		}
	}
}

// An owner may sign any bytes as a page, or as a whole layer.
func FuzzLayer(f *testing.F) {
	keys := keysOf("x", summary.Term, 40)
	l := build(f, keys, 2)
	mutate.Add(f, l.data)
	mutate.Add(f, l.page(0))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, k := range keys {
			if got := Find(data, owner, k); got < Absent || got > Top {
				t.Errorf("grade %d", got)
			}
			Values(data, owner, k, func([]byte) {})
		}
		if _, ok := Open(Ref{l.ref.Root, 2, uint32(len(data))}, data, nil); ok && !bytes.Equal(data, l.data) {
			t.Errorf("%x passes for the layer", data)
		}
	})
}
