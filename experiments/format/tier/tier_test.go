package tier

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/transport/wire"
)

const now = 1_800_000_000

// archive is a stack with the entries that it was built from.
type archive struct {
	entries [][]Entry
	stack   Stack
	slices  []Slice
}

func anyBox(rng *rand.Rand) geo.Box {
	lon, lat, size := rng.NormFloat64()*4, rng.NormFloat64()*4, 0.01*float64(int(1)<<rng.IntN(1+rng.IntN(13)))
	if rng.IntN(10) == 0 {
		lon, lat = rng.Float64()*360-180, rng.Float64()*180-90
	}
	return geo.Box{West: max(lon-size, -180), South: max(lat-size, -90), East: min(lon+size, 180), North: min(lat+size, 90)}
}

func anyEntries(rng *rand.Rand, records int) (entries []Entry) {
	for range records {
		end := now - rng.Int64N(1<<rng.IntN(33))
		if rng.IntN(30) == 0 {
			end = now + rng.Int64N(1<<rng.IntN(38))
		}
		word := rand.NewPCG(uint64(rng.IntN(1<<rng.IntN(11))), 0).Uint64()
		e := Entry{Key: NewKey(word, Kind(word%8%5%3)), Records: 1, Neighbours: 1 << rng.IntN(64), Spans: []Span{{end - rng.Int64N(1<<rng.IntN(25)), end, int16(rng.IntN(128))}}}
		for _, square := range AppendSquares(nil, anyBox(rng)) {
			e.Visits = append(e.Visits, Visit{square, end, e.Spans[0].Start})
		}
		e.Normalize()
		entries = Merge(entries, []Entry{e})
	}
	return entries
}

func anyArchive(t testing.TB, rng *rand.Rand) *archive {
	const sliceBits = 2
	a, tops := &archive{slices: make([]Slice, 1<<sliceBits)}, make([]*Layer, 1<<sliceBits)
	var most uint8
	for range 1 + rng.IntN(4) {
		entries := anyEntries(rng, rng.IntN(1<<rng.IntN(12)))
		built, sent := Build(entries, Options{
			Shape: Shape{
				Salt: rng.Uint64(), Epoch: now, Grain: uint8(rng.IntN(4)), BadgeBits: uint8(rng.IntN(2) * rng.IntN(8)),
				Neighbours: rng.IntN(2) == 0, Since: rng.IntN(2) == 0,
				SpanPrecision: uint8(rng.IntN(9)), VisitPrecision: uint8(rng.IntN(9)),
			},
			SliceBits: sliceBits, MostDepth: most, PageBytes: 8 << rng.IntN(5), InlineBytes: rng.IntN(40), BlockBytes: 8 << rng.IntN(4), PlacedFrom: rng.Int64N(4),
		})
		r := wire.NewReader(built.Append(nil))
		shape := ReadShape(&r)
		if !bytes.Equal(shape.Append(nil), built.Append(nil)) || r.Done() != nil {
			t.Fatalf("%+v was read as %+v", built, shape)
		}
		for slice, data := range sent {
			l, err := Open(shape, sliceBits, uint32(slice), data, tops[slice], uint8(rng.IntN(4)))
			if err != nil {
				t.Fatal(err)
			}
			tops[slice], a.slices[slice].Layers = l, append(a.slices[slice].Layers, l)
		}
		a.entries, a.stack.Shapes, most = append(a.entries, entries), append(a.stack.Shapes, shape), shape.Depth
	}
	var paths [][]Digest
	a.stack.Cap, paths = Crown(tops, uint8(rng.IntN(sliceBits+1)))
	for slice, path := range paths {
		a.slices[slice].Path = path
	}
	return a
}

func (a *archive) prove(p *Prover, w *Want) []byte { return p.Prove(nil, &a.slices[w.Key.first(2)], w) }

func (a *archive) check(proof []byte, w *Want) ([]Finding, error) {
	r := wire.NewReader(proof)
	found, err := new(Checker).Check(&r, &a.stack, w)
	if err == nil {
		err = r.Done()
	}
	return found, err
}

func areaOfBox(t testing.TB, b geo.Box) Area {
	shape, err := geo.BoxShape(b.West, b.South, b.East, b.North)
	if err != nil {
		t.Fatal(err)
	}
	region, err := geo.NewRegion(shape)
	if err != nil {
		t.Fatal(err)
	}
	return AreaOf(region)
}

func TestAnAreaTouchesTheSquaresOfEveryBoxThatItMeets(t *testing.T) {
	rng, apart := rand.New(rand.NewPCG(1, 0)), 0
	for range 3000 {
		search, footprint := anyBox(rng), anyBox(rng)
		switch touches := slices.ContainsFunc(AppendSquares(nil, footprint), areaOfBox(t, search).Touches); {
		case !touches && search.Intersects(footprint):
			t.Fatalf("%v misses %v", search, footprint)
		case !touches:
			apart++
		}
	}
	if apart < 2000 {
		t.Errorf("only %d of 3,000 were told apart", apart)
	}
}

func TestAProofAllowsAllThatItsTierHasWhateverTheKeeperOpens(t *testing.T) {
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		a := anyArchive(t, rng)
		for level, entries := range a.entries {
			for _, e := range entries {
				w := &Want{Key: e.Key, Uses: rng.IntN(2) == 0, Area: areaOfBox(t, anyBox(rng)), Until: e.Spans[rng.IntN(len(e.Spans))].Start}
				p := &Prover{Floor: [...]int64{Never, now - 1000}[rng.IntN(2)], MostBlocks: rng.IntN(8)}
				found, err := a.check(a.prove(p, w), w)
				if err != nil || !found[level].Found {
					t.Fatalf("seed %d: key %x: %v", seed, e.Key, err)
				}
				if f := found[level]; e.Key.Kind() == Word && !f.allows(&e, w, a.stack.Shapes[level]) {
					t.Fatalf("seed %d: %+v hides %+v", seed, f, e)
				}
			}
		}
	}
}

func (f *Finding) allows(e *Entry, w *Want, shape *Shape) bool {
	hidesVisit := func(v Visit) bool { return w.Area.Touches(v.Square) && v.Since <= w.Until && v.Time > f.Latest }
	hidesSpan := func(s Span) bool {
		rest := len(e.Spans) == MaxSpans && s == e.Spans[MaxSpans-1]
		end := shape.latestOf(shape.markOf(s.End, shape.SpanPrecision), shape.SpanPrecision)
		return !slices.ContainsFunc(f.Spans, func(o Span) bool {
			return o.Start <= s.Start && s.End <= o.End && (o.Badge == AnyBadge || !rest && o.End == end && o.Badge == s.Badge%(1<<shape.BadgeBits))
		})
	}
	return !slices.ContainsFunc(e.Visits, hidesVisit) && (!w.Uses || e.Neighbours&^f.Neighbours == 0 && !slices.ContainsFunc(e.Spans, hidesSpan))
}

func TestFewAbsentWordsPass(t *testing.T) {
	rng, passed, tried := rand.New(rand.NewPCG(2, 0)), 0, 0
	for range 10 {
		a := anyArchive(t, rng)
		for range 5000 {
			w := &Want{Key: NewKey(rng.Uint64(), Word)}
			found, err := a.check(a.prove(new(Prover), w), w)
			if err != nil {
				t.Fatal(err)
			}
			for _, f := range found {
				if tried++; f.Found {
					passed++
				}
			}
		}
	}
	if passed*3000 > tried {
		t.Errorf("%d of %d passed", passed, tried)
	}
}

func TestNoChangedProofPasses(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 3))
		a := anyArchive(t, rng)
		if len(a.entries[0]) == 0 {
			continue
		}
		busiest := slices.MaxFunc(a.entries[0], func(x, y Entry) int { return len(x.Visits) - len(y.Visits) })
		w := &Want{Key: busiest.Key, Uses: true, Area: areaOfBox(t, anyBox(rng))}
		proof := a.prove(&Prover{Floor: Never, MostBlocks: 6}, w)
		for bit := range 8 * len(proof) {
			changed := bytes.Clone(proof)
			changed[bit/8] ^= 1 << (bit % 8)
			if _, err := a.check(changed, w); err == nil {
				t.Fatalf("seed %d: it passed with bit %d changed", seed, bit)
			}
		}
		if _, err := a.check(proof, &Want{Key: w.Key ^ 1<<63}); err == nil {
			t.Fatalf("seed %d: it passed for another page", seed)
		}
	}
}

func TestAProbeIsReadAsItWasWritten(t *testing.T) {
	sent := &Probe{Want{NewKey(77, Word), true, Area{5, 9, 100, 1 << 22}, now + 1}, now, []Claim{{3, 255}, {700, 0}}}
	if got, err := ReadProbe(sent.Append(nil)); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// An owner may sign any bytes as a layer. Whatever a keeper then proves of them must pass, or the keeper would be blamed.
func FuzzLayer(f *testing.F) {
	a := anyArchive(f, rand.New(rand.NewPCG(5, 0)))
	area := areaOfBox(f, geo.Box{West: -3, South: -3, East: 3, North: 3})
	for _, l := range a.slices[0].Layers {
		f.Add(l.shape.Append(nil), l.data, uint64(a.entries[0][0].Key))
	}
	f.Fuzz(func(t *testing.T, encoded, data []byte, key uint64) {
		r := wire.NewReader(encoded)
		shape := ReadShape(&r)
		if r.Err() != nil {
			return
		}
		l, err := Open(shape, 2, 0, data, nil, 1)
		if err != nil {
			return
		}
		one := archive{stack: Stack{[]*Shape{shape}, []Digest{l.Root(), {}, {}, {}}}, slices: []Slice{{Layers: []*Layer{l}}}}
		w := &Want{Key: NewKey(key&(1<<62-1), Word), Uses: true, Area: area}
		if _, err := one.check(one.prove(&Prover{Floor: Never, MostBlocks: 6}, w), w); err != nil {
			t.Error(err)
		}
	})
}

func FuzzProof(f *testing.F) {
	a := anyArchive(f, rand.New(rand.NewPCG(5, 0)))
	w := &Want{Key: a.entries[0][0].Key, Uses: true, Area: areaOfBox(f, geo.Box{West: -3, South: -3, East: 3, North: 3})}
	f.Add(a.prove(&Prover{Floor: Never, MostBlocks: 6}, w))
	f.Fuzz(func(t *testing.T, proof []byte) {
		_, _ = ReadProbe(proof)
		if found, err := a.check(proof, w); err == nil && !found[0].Found {
			t.Error("a key was hidden")
		}
	})
}
