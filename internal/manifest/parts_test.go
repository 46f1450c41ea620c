package manifest

import (
	"bytes"
	"crypto/ed25519"
	"testing"

	"tidewater/internal/query"
	"tidewater/internal/record"
	"tidewater/internal/wire"
)

// signParts makes the manifest that a member with any bytes in its parts would.
func signParts(h *Head, contents [partCount][]byte) (*Manifest, error) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	delta := h.describe(contents, nothing)
	h.sign(key)
	verified, err := Verify(h.Bytes(), key.Public().(ed25519.PublicKey))
	if err != nil {
		return nil, err
	}
	return Assemble(verified, nil, delta)
}

type noLayers struct{}

func (noLayers) Layer(wire.NodeID, Digest) *Layer { return nil }

var anyProbe = NewProbe(query.All(
	&query.Query{Op: query.Prefix, Words: []string{"erosion"}}, query.Overlapping(record.Span{Start: 1, End: 2}),
	query.AnyTag(record.InstrumentTerm("lidar")), query.AnyID("r-1"),
))

func TestAnotherMeaningRulesNothingOut(t *testing.T) {
	for theirs, want := range map[uint64]Cause{meaning: Empty, meaning + 1: None} {
		m, err := signParts(&Head{meaning: theirs}, [partCount][]byte{})
		if err != nil {
			t.Fatal(err)
		}
		var atlas Atlas
		atlas.Draw(nil, m)
		if j := anyProbe.Judge(m, noLayers{}); j.Cause != want || j.Open != 0 || anyProbe.Sift(&atlas, nil).Of(m.Owner) != want {
			t.Errorf("an empty manifest of meaning %#x: %+v", theirs, j)
		}
	}
}

func TestOversizedPartsAreRefusedByTheirHead(t *testing.T) {
	sum := 0
	for i, limit := range partLimits {
		var contents [partCount][]byte
		contents[i] = make([]byte, limit+partUnits[i])
		if _, err := signParts(&Head{}, contents); err == nil {
			t.Errorf("part %d may exceed its limit", i)
		}
		sum += limit
	}
	if sum+3*partCount > MaxDelta {
		t.Errorf("the parts may take %d bytes", sum)
	}
}

func FuzzSignedParts(f *testing.F) {
	f.Add([]byte{0, 0}, bytes.Repeat([]byte{9}, 48), appendTiers(nil, []tier{{fewSlices, []LayerRef{{Pages: 9}}}}, 1), byte(0))
	f.Fuzz(func(t *testing.T, standing, items, layers []byte, unknown byte) {
		m, err := signParts(&Head{meaning: meaning, reach: reach{gaps: gaps(unknown), prefix: maxPrefix}}, [partCount][]byte{
			partPledge: standing, partHeld: standing, partLayers: layers,
			partCells: items, partLog: items, partTags: items, partNewest: items,
		})
		if err != nil {
			return
		}
		var claims []Claim
		for key := range anyProbe.Judge(m, noLayers{}).Open.All() {
			claims = append(claims, Claim{m, key})
			if group := anyProbe.Keepers(m, key, 32); !m.Keeps(group, 32, *m.tiers[0].of(anyProbe.keys[key])) {
				t.Errorf("group %d would be asked for a layer that it does not keep", group)
			}
		}
		new(Atlas).Draw(nil, m)
		reply, err := Prove(nil, anyProbe.AppendRequest(nil, claims), noLayers{})
		if err != nil || anyProbe.Check(claims, reply, func(int) {}) != nil {
			t.Errorf("an owner's manifest makes an honest planner or keeper look bad: %v", err)
		}
	})
}
