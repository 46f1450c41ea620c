package manifest_test

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"tidewater/internal/manifest"
	"tidewater/internal/query"
	"tidewater/internal/record"
)

// large adds to a snapshot more random words and ids than their budgets allow keys for.
type large struct{ manifest.Snapshot }

const largeWords, largeIDs = 400_000, 700_000

func (large) Records() int64 { return 50_000_000 }

func codes(n int, since uint64, yield func([]byte)) {
	rng, buf := rand.New(rand.NewPCG(1, 1)), make([]byte, 0, 16)
	for i := 0; i < n && since == 0; i++ {
		yield(strconv.AppendUint(buf, rng.Uint64(), 36))
	}
}

func (l large) Terms(since uint64, yield func([]byte)) error {
	codes(largeWords, since, yield)
	return l.Snapshot.Terms(since, yield)
}

func (l large) IDs(since uint64, yield func([]byte)) error {
	codes(largeIDs, since, yield)
	return l.Snapshot.IDs(since, yield)
}

func TestALargeArchive(t *testing.T) {
	o := newOwner()
	o.write([]*record.Record{note("survey-1", "tidewater")})
	o.cfg.Snapshot = func() manifest.Snapshot { return large{o.store.Snapshot()} }
	absent := []*query.Query{wordQuery("kelp"), textQuery("kelpy*"), query.Intersecting(box(0, 0, 1, 1))}
	for incarnation := range uint64(2) { // the second time from the checkpoint
		o.open(2 + incarnation)
		early, _ := o.Tick(o.now)
		id := "late" + strconv.Itoa(int(incarnation)) + "x"
		o.write([]*record.Record{note(id, "floodplain")})
		m := o.settle()
		for _, q := range absent {
			if ruledOut(t, q, early.Manifest, o) || !ruledOut(t, q, m, o) {
				t.Errorf("%+v must be ruled out once the summary is built, and not before", q)
			}
		}
		for _, q := range []*query.Query{
			textQuery("tidewate*"), textQuery("floodpla*"),
			query.AnyID("survey-1"), query.AnyID(id),
		} {
			if ruledOut(t, q, m, o) {
				t.Errorf("%+v is ruled out", q)
			}
		}
		if size := m.Layers()[0].Size(); len(m.Layers()) != 8 || 8*size > 2_100_000 {
			t.Errorf("%d layers, the first of %d bytes", len(m.Layers()), size)
		}
	}
}
