package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/shelf"
)

func restricted(id string, words int, a property.Access) *record.Record {
	r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","title":%q,%q:%q,%q:%q}}`,
		id, strings.Repeat("nest ", words)+"site", record.VisibilityProperty, a.Visibility, record.EmbargoProperty, a.Embargo))
	if err != nil {
		panic(err)
	}
	return r
}

func TestEachReaderSeesExactlyItsRecords(t *testing.T) {
	t.Parallel()
	ok := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	rng, wall, lapsed := rand.New(rand.NewPCG(1, 2)), record.Time(1000), record.Time(0)
	cfg, l := Config{FS: vfs.NewMem(), Clock: func() clock.Instant { return clock.Instant{Wall: int64(wall * 1e6)} }}, standardLimits
	l.buffer, l.bulk = 16<<10, 8<<10
	s, err := open(cfg, l)
	ok(err)
	held := map[string]*record.Record{}
	nest, _ := query.ParseText("nest")
	for step := range 100 {
		wall += record.Time(rng.IntN(7) - 1) // it sometimes goes back
		ops, gone := []Op{LapseOp()}, map[string]property.Audience{}
		if kind := rng.IntN(8); kind > 0 || step == 0 {
			ids := rng.Perm(8000)
			if ops = nil; step > 0 {
				ids = ids[:[]int{1, 5, 100}[rng.IntN(3)]]
			}
			for _, n := range ids {
				op := Op{Kind: Delete, ID: fmt.Sprint(n), MayBeAbsent: true}
				if old := held[op.ID]; old != nil {
					gone[op.ID] = property.AccessOf(old).At(lapsed)
				}
				if delete(held, op.ID); kind > 1 || step == 0 {
					access := property.Access{Visibility: property.Audience(rng.IntN(3)), Embargo: record.Time(rng.IntN(2)) * (wall/50 + record.Time(rng.IntN(4))) * 50e6}
					op = Op{Record: restricted(op.ID, rng.IntN(3), access)}
					held[op.Record.ID] = op.Record
				}
				ops = append(ops, op)
			}
		}
		if slices.ContainsFunc(ops, Op.Restricts) {
			lapsed = wall * 1e6
		}
		seq, err := s.Apply(ops)
		ok(err)
		if rng.IntN(15) == 0 {
			ok(s.Close())
			s, err = open(cfg, l)
		} else if rng.IntN(2) == 0 {
			_, err = s.Maintain()
		}
		ok(err)
		listed := map[string]property.Audience{}
		ok(s.Gone(seq-1, func(_ uint64, a property.Audience, id []byte) bool {
			listed[string(id)] = a
			return true
		}))
		if !maps.Equal(listed, gone) {
			t.Fatalf("step %d: the gone are %v, not %v", step, listed, gone)
		}

		var want [property.Audiences][3]int64 // records, words and holders
		for _, r := range held {
			nests := int64(strings.Count(r.Text, "nest"))
			for reader := property.AccessOf(r).At(lapsed); reader < property.Audiences; reader++ {
				want[reader] = [3]int64{want[reader][0] + 1, want[reader][1] + nests + 1, want[reader][2] + min(nests, 1)}
			}
		}
		snap := s.Snapshot()
		for reader := range property.Audiences {
			var found Result
			patience := shelf.Patience{Stop: func() bool { return false }}
			records, words, holders, err := snap.For(reader).WordStatsWithin([]string{"nest"}, patience)
			ok(errors.Join(err, snap.For(reader).SearchWithin(&found, nest, query.Page{Limit: 50, Count: true}, Fetch{}, patience)))
			if got := [3]int64{records, words, holders[0]}; got != want[reader] || found.Count != holders[0] {
				t.Fatalf("step %d: a reader of %v has %v and counts %d, not %v", step, reader, got, found.Count, want[reader])
			}
			for _, hit := range found.Hits {
				if property.AccessOf(held[hit.ID]).At(lapsed) > reader {
					t.Fatalf("step %d: a reader of %v finds %s", step, reader, held[hit.ID].JSON)
				}
			}
		}
		snap.Release()
	}
	ok(s.Close())
}
