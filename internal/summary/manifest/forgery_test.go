package manifest_test

import (
	"bytes"
	"crypto/ed25519"
	"iter"
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/tier"
	"tidewater/internal/testing/mutate"
)

var member = &roster.Member{ID: 7, Key: testKey.Public().(ed25519.PublicKey)}

// spoiled yields b with each byte changed, cut at each length, and with a byte more.
func spoiled(b []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i := range b {
			altered := bytes.Clone(b)
			altered[i] ^= 1 << (i % 8)
			if !yield(altered) || i > 0 && !yield(b[:i]) {
				return
			}
		}
		yield(append(bytes.Clone(b), 0))
	}
}

// A word that one version lists and the next has folded must not slip between them.
func TestProofsBindToOneVersion(t *testing.T) {
	o, before := harbour()
	old := kept{}.fetch(before, o)
	o.write(notes("more", 3000))
	after := o.settle()

	p := prunerOf(textQuery("flooding"))
	reply := answer(p, before, old)
	if believes(p, before, reply) || believes(p, after, reply) {
		t.Error("ruled out a word that the archive has")
	}
	if _, claims := claimsOf(p, after); p.Check(claims, reply) != nil || claims[0].Outcome != manifest.NotHeld {
		t.Error("a proof about the older layer passed")
	}
}

func requestOf(p *manifest.Pruner, m *manifest.Manifest) []byte {
	_, claims := claimsOf(p, m)
	return p.AppendRequest(nil, claims, manifest.NoFloor)
}

func answer(p *manifest.Pruner, m *manifest.Manifest, keeper manifest.Layers) []byte {
	return must(manifest.Prove(nil, requestOf(p, m), keeper))
}

func TestAKeeperCannotHideAMatch(t *testing.T) {
	o, m := harbour()
	for _, c := range [][2]string{{"erosion", "kelp"}, {"kelp OR erosion", "kelp"}, {"kelp OR erosion", "kelp OR seal"}} {
		asked, answered := prunerOf(textQuery(c[0])), prunerOf(textQuery(c[1]))
		lie := answer(answered, m, o)
		for _, reply := range slices.AppendSeq([][]byte{lie}, spoiled(lie)) {
			if believes(asked, m, reply) {
				t.Fatalf("a proof about %q ruled out %q", c[1], c[0])
			}
		}
	}
}

// believes reports whether a keeper's reply rules m out or bounds it below its notes, even if the reply is then refused.
func believes(p *manifest.Pruner, m *manifest.Manifest, reply []byte) bool {
	j, claims := claimsOf(p, m)
	_ = p.Check(claims, reply)
	return j.RuledOut() || j.Bound() < 1e15
}

// Another slice truly lacks every word of this one.
func TestAProofFromAnotherSliceIsRefused(t *testing.T) {
	o := newOwner()
	o.write(notes("w", 20_000))
	m, p := o.settle(), prunerOf(wordQuery("w77"))
	refused := 0
	for slice := range entry.Slices {
		reply := answer(p, m, oneSlice(o.Held(m.Owner, slice)))
		if believes(p, m, reply) {
			t.Errorf("slice %d hides the word", slice)
		}
		if _, claims := claimsOf(p, m); p.Check(claims, reply) != nil {
			refused++
		}
	}
	if refused != entry.Slices-1 {
		t.Errorf("the proofs of %d slices were refused", refused)
	}
}

func TestAKeeperIsNotBlamedForLayersThatNoHeadHasNamed(t *testing.T) {
	o, m := harbour()
	p, key := prunerOf(wordQuery("erosion")), entry.WordKey("erosion")
	right, wrong := o.Held(m.Owner, key.Slice()), o.Held(m.Owner, key.Slice()^1)
	offered := tier.SliceOf(wrong[len(wrong)-1].Layers)
	for want, held := range map[tier.Outcome]oneSlice{manifest.NotHeld: {offered}, manifest.Proved: {right[len(right)-1], offered}} {
		if j, claims := claimsOf(p, m); p.Check(claims, answer(p, m, held)) != nil || j.RuledOut() || claims[0].Outcome != want {
			t.Errorf("with %d layers: %+v, outcome %d", len(held), j, claims[0].Outcome)
		}
	}
}

func TestAKeeperIsNotBlamedForAnotherStackWithTheSameSerial(t *testing.T) {
	o, before := harbour()
	p, slice := prunerOf(wordQuery("kelp")), entry.WordKey("kelp").Slice()
	held := kept{}.fetch(before, o).Held(before.Owner, slice)
	o.write(notes("more", 3000))
	after := o.settle()
	held[len(held)-1].Serial = after.Stack()[len(after.Stack())-1].Serial() // as if the owner had restarted between the two
	j, claims := claimsOf(p, after)
	if err := p.Check(claims, answer(p, after, oneSlice(held))); err != nil || j.RuledOut() || claims[0].Outcome != manifest.NotHeld {
		t.Errorf("%v: %+v, outcome %d", err, j, claims[0].Outcome)
	}
}

// oneSlice is a keeper that answers from the same layers, whichever slice is named.
type oneSlice []*tier.Slice

func (s oneSlice) Held(wire.NodeID, int) []*tier.Slice { return s }

func FuzzProofs(f *testing.F) {
	o, m := harbour()
	absent := prunerOf(textQuery("kelp* OR (seal AND erosion)"))
	mutate.Add(f, requestOf(absent, m))
	mutate.Add(f, answer(absent, m, o))
	_, claims := claimsOf(absent, m)
	hinting := absent.AppendHinting(nil, claims, manifest.NoFloor, manifest.OnlyHints)
	mutate.Add(f, hinting)
	mutate.Add(f, must(manifest.Prove(nil, hinting, o)))
	present := prunerOf(textQuery("kelp* OR (tidewater AND erosion)"))
	f.Fuzz(func(t *testing.T, b []byte) {
		reply, _ := manifest.Prove(nil, b, o)
		for _, reply := range [][]byte{reply, b} {
			if believes(present, m, reply) {
				t.Errorf("%x hides a match", reply)
			}
		}
	})
}
