package manifest_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"iter"
	"slices"
	"testing"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/filter"
	"tidewater/internal/testing/mutate"
	"tidewater/internal/transport/wire"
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

func TestAlteredHeadsAreRefused(t *testing.T) {
	_, m := harbour()
	if owner, version, err := manifest.Peek(m.Bytes()); owner != 7 || version != m.Version || err != nil {
		t.Errorf("peeked member %d, version %d, %v", owner, version, err)
	}
	for signed := range spoiled(m.Bytes()) {
		if _, err := manifest.Verify(signed, member, roster.Digest{}); err == nil {
			t.Fatalf("accepted %x", signed)
		}
	}
	other := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)).Public().(ed25519.PublicKey)
	if _, err := manifest.Verify(m.Bytes(), &roster.Member{ID: 7, Key: other}, roster.Digest{}); !errors.Is(err, manifest.ErrForged) {
		t.Errorf("under another key: %v", err)
	}
}

func TestAlteredDeltasAreRefused(t *testing.T) {
	o, before := harbour()
	o.write([]*record.Record{note("next", "kelp")})
	m := o.run(0).Manifest
	for _, c := range []struct {
		prev  *manifest.Manifest
		delta []byte
	}{{before, m.AppendSince(nil, before)}, {nil, must(m.AppendDelta(nil, manifest.AppendHave(nil, nil)))}} {
		for delta := range spoiled(c.delta) {
			if _, err := manifest.Assemble(m.Head, c.prev, delta); err == nil {
				t.Fatalf("accepted %x", delta)
			}
		}
		if got := must(manifest.Assemble(m.Head, c.prev, c.delta)); ruledOut(t, textQuery("kelp"), got, o) {
			t.Error("the refused deltas spoiled the true one")
		}
	}
	delta := m.AppendSince(nil, before)
	delta[len(delta)-1]++
	if _, err := manifest.Assemble(m.Head, before, delta); !errors.Is(err, manifest.ErrForged) {
		t.Errorf("an altered word: %v", err)
	}
	if _, err := manifest.Assemble(m.Head, nil, m.AppendSince(nil, before)); !errors.Is(err, manifest.ErrMissing) {
		t.Errorf("an update with nothing under it: %v", err)
	}
	if !ruledOut(t, textQuery("kelp"), before, o) {
		t.Error("the older version changed")
	}
}

func TestBeatsCannotBeMadeUp(t *testing.T) {
	o := newOwner()
	first, later := o.settle().FirstBeat(), o.run(time.Minute).Beat
	if err := first.Check(later); err != nil {
		t.Fatal(err)
	}
	o.write(notes("w", 1))
	for name, forged := range map[string]manifest.Beat{
		"a link under a later index": {Index: later.Index + 1, Link: later.Link},
		"a link of another version":  o.run(2 * time.Minute).Beat,
		"an earlier link":            first,
		"past the end of the chain":  {Index: 1 << 31},
	} {
		if err := later.Check(forged); !errors.Is(err, manifest.ErrForged) {
			t.Errorf("%s: %v", name, err)
		}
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
	if _, claims := claimsOf(p, after); !errors.Is(p.Check(claims, reply), manifest.ErrForged) {
		t.Error("a proof about the older layer passed")
	}
}

func requestOf(p *manifest.Pruner, m *manifest.Manifest) []byte {
	_, claims := claimsOf(p, m)
	return p.AppendRequest(nil, claims)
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
	if len(folded(m)) != summary.Slices {
		t.Fatalf("%d layers", len(folded(m)))
	}
	refused := 0
	for _, ref := range folded(m) {
		reply := answer(p, m, oneLayer{o.Layer(m.Owner, ref.Root)})
		if believes(p, m, reply) {
			t.Errorf("layer %x hides the word", ref.Root)
		}
		if _, claims := claimsOf(p, m); p.Check(claims, reply) != nil {
			refused++
		}
	}
	if refused != summary.Slices-1 {
		t.Errorf("the proofs of %d slices were refused", refused)
	}
}

func TestALayerWithAHugePageIsNotCopiedIntoProofs(t *testing.T) {
	_, m := harbour()
	b := filter.NewBuilder(m.Owner, 1)
	for i := range 100_000 {
		b.Add(summary.Key(i)<<(64-summary.PositionBits), filter.Top, nil)
	}
	huge := b.Finish()[0]
	if reply := answer(prunerOf(textQuery("kelp")), m, oneLayer{huge}); huge.Ref().Size() < 100_000 || len(reply) > 100 {
		t.Errorf("a layer of %d bytes gave a reply of %d", huge.Ref().Size(), len(reply))
	}
}

// oneLayer is a keeper that answers from the same layer, whichever is named.
type oneLayer struct{ held *manifest.Layer }

func (l oneLayer) Layer(wire.NodeID, manifest.Digest) *manifest.Layer { return l.held }

func FuzzVerify(f *testing.F) {
	_, m := harbour()
	mutate.Add(f, m.Bytes())
	f.Fuzz(func(t *testing.T, signed []byte) {
		if _, err := manifest.Verify(signed, member, roster.Digest{}); err == nil && !bytes.Equal(signed, m.Bytes()) {
			t.Errorf("accepted %x", signed)
		}
	})
}

func FuzzDeltas(f *testing.F) {
	o, before := harbour()
	o.write(notes("more", 10))
	m := o.settle()
	mutate.Add(f, m.AppendSince(nil, before))
	mutate.Add(f, manifest.AppendHave(nil, before))
	whole := must(m.AppendDelta(nil, manifest.AppendHave(nil, nil)))
	f.Fuzz(func(t *testing.T, b []byte) {
		if delta, err := m.AppendDelta(nil, b); err == nil && len(delta) > len(whole) {
			t.Errorf("a delta of %d bytes", len(delta))
		}
		got, err := manifest.Assemble(m.Head, before, b)
		if err == nil && !bytes.Equal(must(got.AppendDelta(nil, manifest.AppendHave(nil, nil))), whole) {
			t.Errorf("%x gives another manifest", b)
		}
	})
}

func FuzzProofs(f *testing.F) {
	o, m := harbour()
	absent := prunerOf(textQuery("kelp* OR (seal AND erosion)"))
	mutate.Add(f, requestOf(absent, m))
	mutate.Add(f, answer(absent, m, o))
	present := prunerOf(textQuery("kelp* OR (flooding AND erosion)"))
	f.Fuzz(func(t *testing.T, b []byte) {
		reply, _ := manifest.Prove(nil, b, o)
		for _, reply := range [][]byte{reply, b} {
			if believes(present, m, reply) {
				t.Errorf("%x hides a match", reply)
			}
		}
	})
}
