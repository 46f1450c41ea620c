package tier

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/base/wire"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/entry/entrytest"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var noFloor = Floor{Time: entry.Never}

// archive is a stack as a planner and the keepers have it, with the records of each tier.
type archive struct {
	records [][]*record.Record
	own     *Tier
	stack   []Listed
	kept    [entry.Slices]*Slice
}

func sent(l *Layer) []byte {
	data, _ := l.AppendSent(nil, 0, l.SentSize())
	return data
}

func stored(l *Layer) []byte {
	var file bytes.Buffer
	return must(&file, l.Store(&file)).Bytes()
}

func (a *archive) add(t testing.TB, records []*record.Record, o Options) {
	o.Now = entrytest.Now
	a.own, a.records = must(Build(entrytest.Run(records), a.own, o)), append(a.records, records)
	r := wire.NewReader(a.own.Append(nil))
	a.stack = must(ReadStack(&r, a.stack), r.Done())
	for slice := range a.kept {
		own := a.own.Slice(slice).Top()
		r := wire.NewReader(own.Append(nil))
		l := must(Open(ReadLabel(&r), sent(own), a.kept[slice], int(a.own.LayerSize)))
		if o.Lasting {
			l = must(Load(l.Label, extentOf(stored(l)), nil))
		}
		if a.kept[slice] = a.kept[slice].With(l); l.Name != a.stack[len(a.stack)-1].Name || !a.own.Cap.Fits(&a.stack[len(a.stack)-1]) {
			t.Fatalf("slice %d is not of the listed tier", slice)
		}
	}
}

func anyArchive(t testing.TB, rng *rand.Rand) *archive {
	a := new(archive)
	for i := range 1 + rng.IntN(4) {
		records := entrytest.Records(rng, rng.IntN(1+4096>>rng.IntN(1+5*i)))
		a.add(t, records, Options{Salt: rng.Uint64(), Lasting: rng.IntN(2) == 0, MostVisits: rng.Int64N(2) * 100})
	}
	return a
}

func (a *archive) prove(w *Want, floor Floor) ([]byte, Outcome) {
	return new(Prover).Prove(nil, a.kept[w.Key.Slice()], w, floor)
}

func (a *archive) check(proof []byte, w *Want) ([]Finding, bool) {
	r := wire.NewReader(proof)
	found, ok := new(Checker).Check(&r, a.stack, &a.own.Cap, w)
	return found, ok && r.Done() == nil
}

func TestAProofAllowsEachRecordInItsOwnTierWhateverTheKeeperOpens(t *testing.T) {
	for seed := range uint64(12) {
		rng := rand.New(rand.NewPCG(seed, 0))
		a := anyArchive(t, rng)
		for level, records := range a.records {
			for _, r := range records {
				start, end, words := entry.Floor(r.Span.Start), entry.Ceiling(r.Span.End), slices.Collect(r.Words())
				w := &Want{Key: entry.EmptyKey(rng.IntN(entry.Slices)), Uses: Detail(rng.IntN(4)), Until: start}
				var beside entry.Neighbours
				if len(words) > 1 {
					w.Key = entry.WordKey(words[0])
					beside.Add(entry.After(entry.WordKey(words[1])))
				}
				if b := r.Shape.Bounds(); r.Shape != nil && rng.IntN(4) > 0 {
					w.Area = entrytest.Area(geo.Box{West: b.East, South: b.North, East: b.East, North: b.North})
				}
				proof, _ := a.prove(w, Floor{Time: [...]int64{entry.Never, end, end + 1e6, entry.Whenever}[rng.IntN(4)]})
				proved, ok := a.check(proof, w)
				seen, _ := new(Prover).Look(a.kept[w.Key.Slice()], w)
				if _, outcome := a.prove(w, Floor{Time: end, Strict: true}); !ok || outcome != NotUnderFloor {
					t.Fatalf("seed %d: passed %v, outcome %d", seed, ok, outcome)
				}
				for _, f := range []Finding{proved[level], seen[level]} {
					covers := func(s entry.Span) bool { return s.Start <= start && end <= s.End }
					if !f.Found || w.Area != nil && f.Latest < end || w.Uses != NoUses && (!f.Neighbours.Covers(beside) || !slices.ContainsFunc(f.Spans, covers)) {
						t.Fatalf("seed %d: %+v hides %+v", seed, f, r)
					}
				}
				w = &Want{Key: entry.IDKey(r.ID)}
				proof, _ = a.prove(w, noFloor)
				if proved, _ = a.check(proof, w); !slices.ContainsFunc(proved, func(f Finding) bool { return f.Found }) {
					t.Fatalf("seed %d: no tier has the id %s", seed, r.ID)
				}
			}
		}
	}
}

func TestLookingShowsWhatAProofDoes(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 0))
	a := new(archive)
	a.add(t, entrytest.Records(rng, 5000), Options{Lasting: true})
	bounded := 0
	for range 2000 {
		box := entrytest.Box(rng)
		w := &Want{Key: entry.WordKey("w1"), Uses: AllUses, Area: entrytest.Area(box), Until: entry.Whenever}
		proof, _ := a.prove(w, noFloor)
		proved, _ := a.check(proof, w)
		if seen, _ := new(Prover).Look(a.kept[w.Key.Slice()], w); !reflect.DeepEqual(proved, seen) {
			t.Fatalf("%v: proved %+v, and saw %+v", box, proved, seen)
		}
		if _, outcome := a.prove(w, Floor{Time: entrytest.Now, Strict: true}); (outcome == Proved) != (proved[0].Latest < entrytest.Now) {
			t.Fatalf("%v: outcome %d for %+v", box, outcome, proved)
		} else if outcome == Proved {
			bounded++
		}
	}
	if bounded < 100 {
		t.Errorf("only %d areas had no record from now on", bounded)
	}
}

func TestFewAbsentWordsPass(t *testing.T) {
	rng, passed, tried := rand.New(rand.NewPCG(2, 0)), 0, 0
	for range 10 {
		a := anyArchive(t, rng)
		for range 10_000 {
			key := entry.Key(rng.Uint64() &^ 3)
			found, _ := new(Prover).Look(a.kept[key.Slice()], &Want{Key: key})
			passes := false
			if new(Finder).Find(a.own, []entry.Key{key}, nil, func(entry.Key) { passes = true }); found[len(found)-1].Found != passes {
				t.Fatalf("the owner and a keeper differ about key %x", key)
			}
			if tried += len(a.stack); slices.ContainsFunc(found, func(f Finding) bool { return f.Found }) {
				passed++
			}
		}
	}
	if passed*3000 > tried {
		t.Errorf("%d of %d passed", passed, tried)
	}
}

func busiest(rng *rand.Rand) *Want {
	return &Want{Key: entry.WordKey("w0"), Uses: AllUses, Area: entrytest.Area(entrytest.Box(rng)), Until: entry.Whenever}
}

func TestNoChangedProofPasses(t *testing.T) {
	for seed := range uint64(10) {
		rng := rand.New(rand.NewPCG(seed, 3))
		a, w := anyArchive(t, rng), busiest(rng)
		proof, _ := a.prove(w, noFloor)
		for bit := range 8 * len(proof) {
			changed := bytes.Clone(proof)
			changed[bit/8] ^= 1 << (bit % 8)
			if _, ok := a.check(changed, w); ok {
				t.Fatalf("seed %d: it passed with bit %d changed", seed, bit)
			}
		}
		proof, _ = a.prove(&Want{Key: w.Key ^ 1<<60}, noFloor)
		if _, ok := a.check(proof, &Want{Key: w.Key}); ok {
			t.Fatalf("seed %d: that of another page passed", seed)
		}
	}
}

func TestALayerOnAnotherBottomIsOfAnotherTier(t *testing.T) {
	rng := rand.New(rand.NewPCG(6, 0))
	a, b := new(archive), new(archive)
	a.add(t, entrytest.Records(rng, 500), Options{})
	b.add(t, entrytest.Records(rng, 500), Options{})
	a.add(t, entrytest.Records(rng, 5), Options{})
	if top := a.kept[0].Top(); must(Open(top.Label, sent(top), b.kept[0], MaxLayerSize)).Name == top.Name {
		t.Error("it has the same name, though it leaves out what its own bottom has")
	}
}

func TestABudgetBoundsTheVisits(t *testing.T) {
	run := entrytest.Run(entrytest.Records(rand.New(rand.NewPCG(7, 0)), 50_000))
	whole, bounded := must(Build(run, nil, Options{Now: entrytest.Now})), must(Build(run, nil, Options{Now: entrytest.Now, MostVisits: 1}))
	if bounded.LayerSize > whole.LayerSize*7/8 { // most of it is the empty word, which keeps its own
		t.Errorf("a layer takes %d bytes, and %d without the budget", bounded.LayerSize, whole.LayerSize)
	}
}

func TestARottenLayerSaysTheTruthOrNothing(t *testing.T) {
	rng := rand.New(rand.NewPCG(8, 0))
	a, w, found := new(archive), busiest(rng), 0
	a.add(t, entrytest.Records(rng, 3000), Options{})
	sound := a.kept[w.Key.Slice()]
	truth, _ := new(Prover).Look(sound, w)
	file := stored(sound.Top())
	for at := range file {
		s := SliceOf([]*Layer{must(Load(sound.Top().Label, extentOf(file), nil))})
		file[at] ^= 1 << (at % 8)
		if seen, ok := new(Prover).Look(s, w); ok == s.Top().Damaged() || ok && !reflect.DeepEqual(seen, truth) {
			t.Fatalf("byte %d: %v, %+v", at, ok, seen)
		} else if !ok {
			found++
		}
		s.Top().damaged.Store(false)
		(&Prover{proofs: 1}).Prove(nil, s, w, noFloor) // which reads without checksums, and must only survive
		file[at] ^= 1 << (at % 8)
	}
	if found == 0 {
		t.Error("no damage was found")
	}
}

// An owner may sign any bytes as a layer. Whatever a keeper then proves of them must pass, or the keeper would be blamed.
func FuzzLayer(f *testing.F) {
	rng := rand.New(rand.NewPCG(5, 0))
	a, w := new(archive), busiest(rng)
	a.add(f, entrytest.Records(rng, 150), Options{})
	seed := a.kept[w.Key.Slice()].Top()
	f.Add(seed.Append(nil), sent(seed))
	f.Fuzz(func(t *testing.T, encoded, data []byte) {
		r := wire.NewReader(encoded)
		label := ReadLabel(&r)
		if label.Slice = seed.Slice; r.Err() != nil {
			return
		}
		l, err := Open(label, data, nil, 1<<20)
		if err != nil {
			return
		}
		one := archive{own: new(Tier), stack: []Listed{{Shape: l.Shape}}}
		one.kept[l.Slice] = SliceOf([]*Layer{l})
		above := new(hasher).parent(&l.Shape, entry.SliceBits, uint32(l.Slice), &l.root, &l.path[0])
		*one.own.Cap.node(uint32(l.Slice / 4)) = new(hasher).parent(&l.Shape, entry.SliceBits-1, uint32(l.Slice/2), &above, &l.path[1])
		proof, outcome := one.prove(w, noFloor)
		if _, ok := one.check(proof, w); outcome == Proved && !ok || l.Damaged() {
			t.Error("an honest proof failed")
		}
		if n, ok := new(Prover).Count(one.kept[l.Slice], w.Key); !ok || n < 0 {
			t.Errorf("a count of %d, %v", n, ok)
		}
	})
}

func FuzzProof(f *testing.F) {
	rng := rand.New(rand.NewPCG(5, 0))
	a, w := anyArchive(f, rng), busiest(rng)
	proof, _ := a.prove(w, noFloor)
	f.Add(proof)
	f.Add(a.own.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		ReadStack(&r, nil)
		_, _ = Load(a.kept[0].Top().Label, extentOf(data), nil)
		if found, ok := a.check(data, w); ok && !found[0].Found {
			t.Error("a key was hidden")
		}
	})
}

func TestAHugePageIsNotCopiedIntoProofs(t *testing.T) {
	page := append([]byte{1}, make([]byte, maxPageBytes)...)
	huge := must(Open(Label{Shape: Shape{depth: entry.SliceBits}}, wire.AppendBytes(nil, wire.AppendBytes(nil, page)), nil, MaxLayerSize))
	if proof, outcome := new(Prover).Prove(nil, SliceOf([]*Layer{huge}), &Want{}, noFloor); len(proof) > 0 || outcome != NotHeld {
		t.Errorf("a proof of %d bytes", len(proof))
	}
}

func TestADigestIsTheStartOfSHA256(t *testing.T) {
	var h hasher
	for size := range 300 {
		input := bytes.Repeat([]byte{byte(size)}, size)
		if want := sha256.Sum256(input); h.sum(input) != Digest(want[:]) {
			t.Fatalf("it differs for %d bytes", size)
		}
	}
}

func TestAPlanSurvivesItsEncodingAndDoesWithoutTooManyIDs(t *testing.T) {
	run := entrytest.Run(entrytest.Records(rand.New(rand.NewPCG(3, 4)), 5000))
	for most, none := range map[int]bool{0: false, 2000: true, 9000: false} {
		r := wire.NewReader(AppendOptions(nil, Options{Salt: 5, Serial: 6, Through: 7, Now: entrytest.Now, MostIDs: most, MostVisits: 100}))
		plan := must(NewPlan(must(entry.JoinSlice(0, true, run)), ReadOptions(&r)))
		r = wire.NewReader(AppendPlan(nil, plan))
		read := ReadPlan(&r)
		if r.Done() != nil || read.NoIDs != none || read.Serial() != 6 || read.Through != 7 {
			t.Fatalf("with up to %d ids the plan is %+v", most, read)
		}
		for slice := range entry.Slices {
			if !bytes.Equal(must(read.Encode(slice, must(entry.JoinSlice(slice, !none, run)))), must(plan.Encode(slice, run))) {
				t.Errorf("with up to %d ids, layer %d differs", most, slice)
			}
		}
	}
}

func FuzzReadPlan(f *testing.F) {
	f.Add(AppendPlan(nil, must(NewPlan(entrytest.Run(entrytest.Records(rand.New(rand.NewPCG(3, 4)), 300)), Options{Now: entrytest.Now}))))
	f.Fuzz(func(t *testing.T, data []byte) {
		r := wire.NewReader(data)
		if plan := ReadPlan(&r); r.Done() == nil {
			r = wire.NewReader(AppendPlan(nil, plan))
			if again := ReadPlan(&r); r.Done() != nil || !bytes.Equal(AppendPlan(nil, again), AppendPlan(nil, plan)) {
				t.Error("a plan changes as it is passed on")
			}
		}
	})
}
