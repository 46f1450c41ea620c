package pledge

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/testing/mutate"
	"tidewater/internal/transport/wire"
)

func readLog(t *testing.T, log []byte) *Pledge {
	r := wire.NewReader(log)
	p := ReadLog(&r)
	if err := r.Done(); err != nil {
		t.Fatal(err)
	}
	return p
}

func TestLogAmountsToTheLastPledgeAndGrowsLittle(t *testing.T) {
	rng := rand.New(rand.NewPCG(4, 4))
	var sketch Sketch
	var log []byte
	var shipped, whole int
	for number := range uint64(100) {
		strays := 1
		switch number {
		case 0:
			strays = maxRuns - 30 // later ones pass the limit, so that filled gaps come and go
		case 80:
			sketch, strays = Sketch{}, 1000
		}
		for range strays {
			sketch.Add(geo.Point(rng.Float64()*360-180, rng.Float64()*180-90))
		}
		next := &Pledge{Number: number, Kind: Area, Witnesses: []wire.NodeID{1, wire.NodeID(2 + number/7)}, Cells: sketch.Cells()}
		if number == 70 {
			next.Kind, next.Cells = Anything, Cells{}
		}
		before, plain := bytes.Clone(log), next.Append(nil)
		longer := ExtendLog(log, readLog(t, log), next)
		if got := readLog(t, longer); !bytes.Equal(got.Append(nil), plain) || !bytes.Equal(ExtendLog(longer, got, next), longer) {
			t.Fatalf("pledge %d is read as another, or logged twice", number)
		}
		if !bytes.Equal(log, before) || len(longer) > len(plain)*5/4+4 {
			t.Fatalf("pledge %d of %d bytes altered its log, or made it %d long", number, len(plain), len(longer))
		}
		log, shipped, whole = longer, shipped+len(bytes.TrimPrefix(longer, log)), whole+len(plain)
	}
	if shipped > whole/15 || readLog(t, ExtendLog(log, readLog(t, log), nil)) != nil {
		t.Errorf("shipped %d bytes for %d, or a withdrawn pledge is still read", shipped, whole)
	}
}

func FuzzReadLog(f *testing.F) {
	first := &Pledge{Number: 7, Kind: Area, Witnesses: []wire.NodeID{1, 2, 3}, Cells: Cells{list: []uint32{0, 5, 900, 4000}}}
	log := ExtendLog(nil, nil, first)
	mutate.Add(f, log)
	mutate.Add(f, append(log, log...))
	mutate.Add(f, []byte{1, byte(Area), 0, 1, 1})
	world := wholeWorld(f)
	f.Fuzz(func(t *testing.T, b []byte) {
		r := wire.NewReader(b)
		if p := ReadLog(&r); r.Done() == nil && p != nil && len(p.Cells.edges()) > 0 && p.RulesOut(query.Inside(world)) {
			t.Error("cells lie outside the world")
		}
	})
}

func TestUnreadableCellsRuleNothingOut(t *testing.T) {
	if readLog(t, []byte{1, byte(Area), 0, 1, 1}).RulesOut(query.Inside(wholeWorld(t))) {
		t.Error("ruled out")
	}
}

func wholeWorld(t testing.TB) *geo.Region {
	world, err := geo.BoxShape(-180, -90, 180, 90)
	if err != nil {
		t.Fatal(err)
	}
	region, err := geo.NewRegion(world)
	if err != nil {
		t.Fatal(err)
	}
	return region
}
