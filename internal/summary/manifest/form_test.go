package manifest_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/membership/roster"
	"tidewater/internal/summary/manifest"
	"tidewater/internal/summary/manifest/manifesttest"
	"tidewater/internal/testing/mutate"
)

var forms = map[string]func(*owner){
	"released": func(*owner) {},
	"long":     func(*owner) {},
	"RSA":      func(o *owner) { o.UseKey(manifesttest.RSAKey(0)) },
}

// twoVersions returns two versions in one form, of which the second has the word kelp. The first has been checked.
func twoVersions(form string) (o *owner, before, m *manifest.Manifest) {
	o, _ = harbour()
	forms[form](o)
	o.write(titled("first"))
	before = pull(nil, o.settle())
	o.write(titled("kelp"))
	if m = o.run(0).Manifest; form == "released" {
		before, m = releasedVersions()
	}
	return o, before, m
}

// releasedVersions returns the same two versions as 0.5.0 signed them. The file has the head and the delta of each.
func releasedVersions() (before, m *manifest.Manifest) {
	lines := strings.Fields(string(must(os.ReadFile("testdata/released-form.hex"))))
	for pair := range slices.Chunk(lines, 2) {
		head := must(manifest.Verify(must(hex.DecodeString(pair[0])), member, roster.Digest{}))
		before, m = m, must(manifest.Assemble(head, m, must(hex.DecodeString(pair[1]))))
	}
	return before, m
}

// lacksKelp is ruledOut for one of twoVersions, by its number. The tiers of 0.5.0 had no periods, so a file has the proofs from those.
func lacksKelp(t *testing.T, number int, m *manifest.Manifest, o *owner) bool {
	if !strings.HasSuffix(t.Name(), "/released") {
		return ruledOut(t, textQuery("kelp"), m, o)
	}
	p, proofs := prunerOf(textQuery("kelp")), strings.Fields(string(must(os.ReadFile("testdata/released-proofs.hex"))))
	j, claims := claimsOf(p, m)
	if err := p.Check(claims, must(hex.DecodeString(proofs[number]))); err != nil {
		t.Fatalf("an honest proof was refused: %v", err)
	}
	return j.RuledOut()
}

func inEachForm(t *testing.T, test func(t *testing.T, o *owner, before, m *manifest.Manifest)) {
	for form := range forms {
		t.Run(form, func(t *testing.T) {
			o, before, m := twoVersions(form)
			test(t, o, before, m)
		})
	}
}

var stranger = &roster.Member{ID: 7, Key: ed25519.NewKeyFromSeed(bytes.Repeat([]byte{1}, ed25519.SeedSize)).Public().(ed25519.PublicKey)}

func TestAlteredHeadsAreRefused(t *testing.T) {
	inEachForm(t, func(t *testing.T, _ *owner, before, m *manifest.Manifest) {
		if owner, version, err := manifest.Peek(m.Bytes()); owner != 7 || version != m.Version || err != nil {
			t.Errorf("peeked member %d, version %d, %v", owner, version, err)
		}
		for _, held := range []*manifest.Head{nil, before.Head} {
			genuine := m.AppendAfter(nil, held)
			if h := must(manifest.VerifyAfter(held, genuine, member, roster.Digest{})); !bytes.Equal(h.Bytes(), m.Bytes()) || h.Seq != m.Seq || h.Cap != m.Cap {
				t.Errorf("%+v was read as %+v", m.Head, h)
			}
			for signed := range spoiled(genuine) {
				if _, err := manifest.VerifyAfter(held, signed, member, roster.Digest{}); err == nil {
					t.Fatalf("accepted %x", signed)
				}
			}
		}
		if _, err := manifest.Verify(m.Bytes(), stranger, roster.Digest{}); !errors.Is(err, manifest.ErrForged) {
			t.Errorf("under another key: %v", err)
		}
		if _, err := manifest.Verify(m.Bytes(), member, roster.Digest{1}); !errors.Is(err, manifest.ErrForged) {
			t.Errorf("in another alliance: %v", err)
		}
	})
}

func TestAnRSAKeyCountsOnlyAsItWasCertified(t *testing.T) {
	o, before, m := twoVersions("RSA")
	bare := m.AppendAfter(nil, before.Head)
	o.Start(2)
	restarted := o.settle()
	for name, c := range map[string]struct {
		held   *manifest.Head
		signed []byte
		owner  *roster.Member
		want   error
	}{
		"nothing is held":                   {nil, bare, member, manifest.ErrMissing},
		"the certificate was never checked": {must(manifest.ReadAuthenticated(before.Bytes())), bare, member, manifest.ErrMissing},
		"the machine has been replaced":     {before.Head, bare, stranger, manifest.ErrMissing},
		"another incarnation":               {before.Head, restarted.AppendAfter(nil, restarted.Head), member, manifest.ErrMissing},
		"one with the old certificate":      {nil, append(restarted.AppendAfter(nil, restarted.Head), m.Bytes()[len(bare):]...), member, manifest.ErrForged},
		"one with its own":                  {before.Head, restarted.AppendAfter(nil, before.Head), member, nil},
	} {
		if _, err := manifest.VerifyAfter(c.held, c.signed, c.owner, roster.Digest{}); !errors.Is(err, c.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAKeyIsMadeOnlyAmongManyMembers(t *testing.T) {
	for members, want := range map[int]int{40: 0, 39: 60} {
		o, long := among(members), 0
		for i := range 60 {
			if err := o.MakeKey(); err != nil {
				t.Fatal(err)
			}
			o.write(titled(fmt.Sprint("w", i)))
			if m := o.run(0).Manifest; len(m.AppendAfter(nil, m.Head)) == len(m.Bytes()) {
				long++
			}
			o.settle()
		}
		if long != want {
			t.Errorf("among %d members, %d versions had the long form", members, long)
		}
	}
}

func TestAlteredDeltasAreRefused(t *testing.T) {
	inEachForm(t, func(t *testing.T, o *owner, before, m *manifest.Manifest) {
		whole := m.AppendSince(nil, nil)
		for _, prev := range []*manifest.Manifest{before, nil} {
			genuine := m.AppendSince(nil, prev)
			for delta := range spoiled(genuine) {
				// An edit may take the same bytes from another place, but the released form has no edits.
				if got, err := manifest.Assemble(m.Head, prev, delta); err == nil && (strings.HasSuffix(t.Name(), "/released") || !bytes.Equal(got.AppendSince(nil, nil), whole)) {
					t.Fatalf("accepted %x", delta)
				}
			}
			if got := must(manifest.Assemble(m.Head, prev, genuine)); lacksKelp(t, 1, got, o) {
				t.Error("the refused deltas spoiled the true one")
			}
		}
		whole[len(whole)-1]++
		if _, err := manifest.Assemble(m.Head, nil, whole); !errors.Is(err, manifest.ErrForged) {
			t.Errorf("an altered part: %v", err)
		}
		if _, err := manifest.Assemble(m.Head, nil, m.AppendSince(nil, before)); !errors.Is(err, manifest.ErrMissing) {
			t.Errorf("an update with nothing under it: %v", err)
		}
		if !lacksKelp(t, 0, before, o) {
			t.Error("the older version changed")
		}
	})
}

func TestBeatsCannotBeMadeUp(t *testing.T) {
	inEachForm(t, func(t *testing.T, o *owner, _, _ *manifest.Manifest) {
		m := o.settle()
		first, later := m.FirstBeat(), o.run(time.Minute).Beat
		if err := m.Chain().Check(first, later); err != nil {
			t.Fatal(err)
		}
		o.write(notes("w", 1))
		for name, forged := range map[string]manifest.Beat{
			"a link under a later index": {Index: later.Index + 1, Link: later.Link},
			"a link of another version":  o.run(2 * time.Minute).Beat,
			"an earlier link":            first,
			"past the end of the chain":  {Index: 1 << 31},
		} {
			if err := m.Chain().Check(later, forged); !errors.Is(err, manifest.ErrForged) {
				t.Errorf("%s: %v", name, err)
			}
		}
	})
}

func TestAVersionOfAnyFormFollowsOneOfAnyOther(t *testing.T) {
	for from := range forms {
		for to := range forms {
			_, held, _ := twoVersions(from)
			o, _, m := twoVersions(to)
			head := must(manifest.Verify(m.Bytes(), member, roster.Digest{}))
			got := must(manifest.Assemble(head, held, must(m.AppendDelta(nil, manifest.AppendHave(nil, held)))))
			if ruledOut(t, textQuery("kelp"), got, o) {
				t.Errorf("the %s form has lost a word after the %s form", to, from)
			}
		}
	}
}

func FuzzVerify(f *testing.F) {
	var genuine []*manifest.Head
	for _, form := range slices.Sorted(maps.Keys(forms)) {
		_, before, m := twoVersions(form)
		genuine = append(genuine, before.Head, m.Head)
		mutate.Add(f, m.Bytes())
		mutate.Add(f, m.AppendAfter(nil, before.Head))
	}
	f.Fuzz(func(t *testing.T, signed []byte) {
		if h, err := manifest.ReadAuthenticated(signed); err == nil && !bytes.Equal(h.Bytes(), signed) {
			t.Errorf("%x is passed on as %x", signed, h.Bytes())
		}
		_, err := manifest.VerifyAfter(genuine[0], signed, member, roster.Digest{})
		if err == nil && !slices.ContainsFunc(genuine, func(h *manifest.Head) bool { return h.Is(signed) }) {
			t.Errorf("accepted %x", signed)
		}
	})
}

func FuzzDeltas(f *testing.F) {
	var pairs [][2]*manifest.Manifest
	for _, form := range []string{"released", "long"} {
		_, before, m := twoVersions(form)
		pairs = append(pairs, [2]*manifest.Manifest{before, m})
		mutate.Add(f, m.AppendSince(nil, before))
		mutate.Add(f, manifest.AppendHave(nil, before))
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, pair := range pairs {
			before, m := pair[0], pair[1]
			whole := m.AppendSince(nil, nil)
			if delta, err := m.AppendDelta(nil, b); err == nil && len(delta) > len(whole) {
				t.Errorf("a delta of %d bytes", len(delta))
			}
			if got, err := manifest.Assemble(m.Head, before, b); err == nil && !bytes.Equal(got.AppendSince(nil, nil), whole) {
				t.Errorf("%x gives another manifest", b)
			}
		}
	})
}

// BenchmarkApplyUpdate is what each version costs each member.
func BenchmarkApplyUpdate(b *testing.B) {
	for _, form := range slices.Sorted(maps.Keys(forms)) {
		b.Run(form, func(b *testing.B) {
			_, before, m := twoVersions(form)
			head, delta := m.AppendAfter(nil, before.Head), m.AppendSince(nil, before)
			b.ReportAllocs()
			for b.Loop() {
				must(manifest.Assemble(must(manifest.VerifyAfter(before.Head, head, member, roster.Digest{})), before, delta))
			}
			b.ReportMetric(float64(len(head)+len(delta)), "B/version")
		})
	}
}
