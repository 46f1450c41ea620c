package manifest

import (
	"bytes"
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/membership/roster"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/entry/entrytest"
	"tidewater/internal/summary/tier"
)

// signParts makes the manifest that a member with any bytes in its parts, and any further fields in its head, would.
func signParts(h *Head, prev *Manifest, fields []byte, contents ...content) (*Manifest, error) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	m, err := new(signingKeys).sign(h, orNothing(prev), contents, fields, key, roster.Digest{})
	if err != nil {
		return nil, err
	}
	delta := m.AppendSince(nil, prev)
	verified, err := Verify(m.Bytes(), &roster.Member{Key: key.Public().(ed25519.PublicKey)}, roster.Digest{})
	if err != nil {
		return nil, err
	}
	return Assemble(verified, prev, delta)
}

func ours() *Head {
	return &Head{form: longForm, placeVersion: summary.PlaceVersion, wordVersion: summary.WordVersion}
}

type noLayers struct{}

func (noLayers) Held(wire.NodeID, int) []*tier.Slice { return nil }

var anyProbe = NewPruner(query.All(
	&query.Query{Op: query.Prefix, Words: []string{"erosion"}}, query.Overlapping(record.Span{Start: 1, End: 2}),
	query.AnyTag(record.InstrumentTerm("lidar")), query.AnyID("r-1"),
), query.Page{})

func TestOnlyWhatIsUnderstoodRulesOut(t *testing.T) {
	const later = 40 * wire.Field
	otherPlaces, otherWords := ours(), ours()
	otherPlaces.placeVersion++
	otherWords.wordVersion++
	var previous *Manifest
	for _, c := range []struct {
		name   string
		head   *Head
		fields []byte
		part   content
		want   Cause
	}{
		{"this release", ours(), nil, content{}, Empty},
		{"another geometry", otherPlaces, nil, content{}, None},
		{"another tokenizer", otherWords, nil, content{}, Empty},
		{"a required field", ours(), wire.AppendUint(nil, later|wire.Required, 1), content{}, None},
		{"a field that may be skipped", ours(), wire.AppendUint(nil, later, 1), content{}, Empty},
		{"a required part", ours(), nil, content{later | wire.Blob | wire.Required, []byte("wider")}, None},
		{"a part that may be skipped", ours(), nil, content{later | wire.Blob, []byte("narrower")}, Empty},
	} {
		m, err := signParts(c.head, previous, c.fields, c.part)
		if err != nil {
			t.Fatalf("%s: %v", c.name, err)
		}
		var atlas Atlas
		atlas.Draw(nil, m)
		if j := anyProbe.Judge(m, noLayers{}); j.Cause != c.want || anyProbe.Sift(&atlas, nil).Of(m.Owner) != c.want {
			t.Errorf("an empty manifest with %s: %+v", c.name, j)
		}
		delta, _ := m.AppendDelta(nil, nil)
		if relayed, err := Assemble(m.Head, nil, delta); err != nil || !bytes.Equal(relayed.part(c.part.tag), c.part.bytes) {
			t.Errorf("%s is not relayed whole: %v", c.name, err)
		}
		previous = m
	}
}

func TestAnotherTokenizerIsRuledOutByTimeButNotByWords(t *testing.T) {
	s, h := summary.OutlineOf([]*record.Record{{Sort: 1, Span: record.Span{Start: 1, End: 2}}}), ours()
	h.wordVersion++
	m, err := signParts(h, nil, nil, content{partCells, s.Cells.List(2)}, content{partSteps, encodeSteps(s.Steps)})
	if err != nil {
		t.Fatal(err)
	}
	later := NewPruner(query.Overlapping(record.Span{Start: 1e15, End: 1e15}), query.Page{})
	if words, times := anyProbe.Judge(m, noLayers{}), later.Judge(m, noLayers{}); words.RuledOut() || times.Cause != Time {
		t.Errorf("by words %+v, and by time %+v", words, times)
	}
}

func TestOversizedPartsAreRefusedByTheirHead(t *testing.T) {
	sum := 0
	for number := range wire.Tag(maxParts) {
		for _, tag := range []wire.Tag{number*wire.Field | wire.Blob, number*wire.Field | wire.Blob | wire.Required} {
			unit, most, known := shapeOf(tag)
			if _, err := signParts(ours(), nil, nil, content{tag, make([]byte, unit*(most+1))}); err == nil {
				t.Errorf("part %d may exceed its limit", number)
			}
			if known && tag != partSpill && tag != partSpillFilter { // those are left out unless they fit
				sum += unit * most
			}
		}
	}
	if sum > maxPartBytes {
		t.Errorf("the parts may take %d bytes", sum)
	}
}

func FuzzSignedParts(f *testing.F) {
	f.Add([]byte{0, 0}, bytes.Repeat([]byte{9}, 48), someTier(f).Append([]byte{entry.Version, 0}), byte(0))
	f.Fuzz(func(t *testing.T, standing, items, layers []byte, gaps byte) {
		h := ours()
		h.signedGaps = summary.Gaps(gaps)
		m, err := signParts(h, nil, nil, content{partPledge, standing}, content{partHeld, standing}, content{partCells, items},
			content{partLog, items}, content{partSteps, items}, content{partTags, items},
			content{partNewest, items}, content{partOpen, items}, content{partStack, layers}, content{partNextTier, layers})
		if err != nil {
			return
		}
		new(Atlas).Draw(nil, m)
		m.NextStack()
		world, _ := geo.BoxShape(-180, -90, 180, 90)
		region, _ := geo.NewRegion(world)
		word := &query.Query{Op: query.Word, Words: []string{"kelp"}}
		for _, p := range []*Pruner{anyProbe, NewPruner(word, query.Page{}), NewPruner(query.All(word, query.Intersecting(region)), query.Page{})} {
			var claims []Claim
			j := p.Judge(m, noLayers{})
			for key := range j.Open.All() {
				claims = append(claims, Claim{Manifest: m, Judgement: &j, Key: key})
			}
			reply, err := Prove(nil, p.AppendRequest(nil, claims, NoFloor), noLayers{})
			if err != nil || p.Check(claims, reply) != nil {
				t.Errorf("an owner's manifest makes an honest planner or keeper look bad: %v", err)
			}
		}
	})
}

func someTier(t testing.TB) *tier.Tier {
	built, err := tier.Build(entrytest.Run(entrytest.Records(rand.New(rand.NewPCG(1, 1)), 50)), nil, tier.Options{})
	if err != nil {
		t.Fatal(err)
	}
	return built
}

func TestACapThatDoesNotFitItsStackIsTheOwnersFault(t *testing.T) {
	built := someTier(t)
	for change := range byte(2) {
		h := ours()
		h.Cap = built.Cap
		h.Cap[50] ^= change
		if m, err := signParts(h, nil, nil, content{partStack, built.Append([]byte{entry.Version, 0})}); err != nil || m.Provable() != (change == 0) {
			t.Errorf("changed by %d: %v", change, err)
		}
	}
}

// ownersLayers is a keeper of one tier for several owners. Like a real one, it takes it as signed
// only if a provable manifest names it.
type ownersLayers struct {
	built     *tier.Tier
	manifests []*Manifest
}

func (k ownersLayers) Held(owner wire.NodeID, slice int) []*tier.Slice {
	held := tier.SliceOf(k.built.Slice(slice).Layers)
	m := k.manifests[owner]
	held.Signed.Store(m.Provable() && m.stack[len(m.stack)-1].Name == held.Name)
	return []*tier.Slice{held}
}

func TestAFaultyOwnerSpoilsOnlyTheProofsAboutItself(t *testing.T) {
	built := someTier(t)
	stackOf := func(tiers ...tier.Listed) []byte {
		part := []byte{entry.Version, 0}
		for _, listed := range tiers {
			part = listed.Append(part)
		}
		return part
	}
	type owner struct {
		cap   tier.Cap
		stack []byte
	}
	larger, err := tier.Build(entrytest.Run(entrytest.Records(rand.New(rand.NewPCG(1, 1)), 5000)), nil, tier.Options{})
	if err != nil {
		t.Fatal(err)
	}
	right, wrong := built.Listed, built.Listed
	wrong.Shape = larger.Shape // of more pages
	p := NewPruner(&query.Query{Op: query.Word, Words: []string{"unwritten"}}, query.Page{Count: true})
	for name, faulty := range map[string]owner{
		"a wrong cap":                     {tier.Cap{}, stackOf(right)},
		"a wrong shape":                   {built.Cap, stackOf(wrong)},
		"a wrong shape below a right one": {built.Cap, stackOf(wrong, right)},
	} {
		var claims []Claim
		keeper := ownersLayers{built: built}
		for id, o := range []owner{faulty, {built.Cap, stackOf(right)}} {
			h := ours()
			h.Records, h.signedGaps, h.Cap = 50, summary.AnyPlace, o.cap
			m, err := signParts(h, nil, nil, content{partStack, o.stack})
			if err != nil {
				t.Fatal(err)
			}
			m.owner = wire.NodeID(id)
			keeper.manifests = append(keeper.manifests, m)
			claims = append(claims, Claim{Manifest: m, Judgement: new(p.Judge(m, noLayers{}))})
		}
		reply, err := Prove(nil, p.AppendRequest(nil, claims, NoFloor), keeper)
		if err == nil {
			err = p.Check(claims, reply)
		}
		if err != nil || claims[0].Judgement.RuledOut() || claims[1].Outcome != Proved || !claims[1].Judgement.RuledOut() {
			t.Errorf("%s: %v; of the faulty owner %+v, and of the next %+v", name, err, claims[0].Judgement, claims[1].Judgement)
		}
	}
}

func TestAManifestWithNoStackThatCanBeReadMatchesAnyWord(t *testing.T) {
	for _, part := range [][]byte{nil, {entry.Version + 1, 0}, {entry.Version, 0, 1}} {
		if m, err := signParts(ours(), nil, nil, content{partStack, part}); err != nil || m.gaps&summary.AnyWord == 0 || m.KeepsTiers() != (part != nil) {
			t.Errorf("%v: %v", part, err)
		}
	}
}
