package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// smallLimits make a few hundred records exercise every kind of file and merge.
var smallLimits = limits{buffer: 4 << 10, backlog: 12 << 10, bulk: 2 << 10, spill: 4, segment: 160, bytes: 1 << 30, tiny: 4}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t testing.TB, disk vfs.FS) *Store {
	t.Helper()
	s, err := open(Config{FS: disk, Archive: "a"}, smallLimits)
	must(t, err)
	return s
}

func settle(t testing.TB, s *Store) {
	t.Helper()
	for more := true; more; {
		var err error
		more, err = s.Maintain()
		must(t, err)
	}
}

// newRecord makes a record with a word that no other has.
func newRecord(r *rand.Rand, id string) *record.Record {
	rec, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":{"type":"Point","coordinates":[%d,%d]},`+
		`"properties":{"datetime":"%d-03-%02dT00:00:00Z","title":"survey w%d u%x"}}`,
		id, r.IntN(90), r.IntN(90), 2000+r.IntN(25), 1+r.IntN(28), r.IntN(10), r.Uint64()))
	if err != nil {
		panic(err)
	}
	return rec
}

func upserts(r *rand.Rand, prefix string, n int) []Op {
	ops := make([]Op, n)
	for i := range ops {
		ops[i].Record = newRecord(r, fmt.Sprint(prefix, i))
	}
	return ops
}

func randomBatch(r *rand.Rand) []Op {
	n, kinds := 1+r.IntN(3), []OpKind{Upsert, Upsert, Upsert, Insert, Replace, Delete, Delete}
	if r.IntN(6) == 0 {
		n, kinds = 5+r.IntN(30), kinds[:1]
	}
	ops := make([]Op, n)
	for i := range ops {
		ops[i] = Op{Kind: kinds[r.IntN(len(kinds))], ID: fmt.Sprint("r", r.IntN(150))}
		if ops[i].Kind != Delete {
			ops[i].Record = newRecord(r, ops[i].ID)
		}
	}
	return ops
}

// model is the plain twin of a store.
type model struct {
	seq    uint64
	bodies map[string]string
}

func (m model) after(ops []Op) (model, error) {
	next := model{m.seq + 1, map[string]string{}}
	maps.Copy(next.bodies, m.bodies)
	for _, op := range ops {
		_, exists := next.bodies[op.id()]
		switch {
		case exists && op.Kind == Insert:
			return m, ErrExists
		case !exists && (op.Kind == Replace || op.Kind == Delete):
			return m, ErrNotFound
		case op.Kind == Delete:
			delete(next.bodies, op.ID)
		default:
			next.bodies[op.id()] = string(op.Record.JSON)
		}
	}
	return next, nil
}

func (m model) equal(o model) bool { return m.seq == o.seq && maps.Equal(m.bodies, o.bodies) }

// read returns all that a search of everything finds, after checking that the other ways of reading agree.
func read(snap *Snapshot) (model, error) {
	m := model{snap.Seq(), map[string]string{}}
	var found Result
	err := snap.Search(&found, &query.Query{}, query.Page{Limit: 1000, Count: true}, Fetch{Hits: 1000, Bytes: 1 << 30}, nil)
	if err != nil {
		return m, err
	}
	for _, hit := range found.Hits {
		got, _, err := snap.Get(hit.ID)
		if err != nil {
			return m, err
		}
		if !slices.Equal(hit.Body, got) {
			return m, fmt.Errorf("%s is %s by search and %s by id", hit.ID, hit.Body, got)
		}
		m.bodies[hit.ID] = string(got)
	}
	if n := int64(len(m.bodies)); n != found.Count || n != snap.Records() {
		return m, fmt.Errorf("%d ids, %d matches, %d records", n, found.Count, snap.Records())
	}
	return m, nil
}

func readStore(s *Store) (model, error) {
	snap := s.Snapshot()
	defer snap.Release()
	return read(snap)
}

func wantState(t testing.TB, s *Store, allowed ...model) model {
	t.Helper()
	got, err := readStore(s)
	must(t, err)
	if !slices.ContainsFunc(allowed, got.equal) {
		t.Fatalf("the store has %d records at batch %d, the model %d at %d", len(got.bodies), got.seq, len(allowed[0].bodies), allowed[0].seq)
	}
	return got
}

// apply runs a batch on a healthy store and on its model.
func (m *model) apply(t testing.TB, s *Store, ops []Op) {
	t.Helper()
	next, want := m.after(ops)
	if want != nil {
		next.seq = max(next.seq, s.owed) // the first refusal after a crash logs an empty batch
	}
	if seq, err := s.Apply(ops); !errors.Is(err, want) || err == nil && seq != next.seq {
		t.Fatalf("batch %d: got %d, %v; want %v", next.seq, seq, err, want)
	}
	*m = next
}

// filled returns a closed store with every kind of file.
func filled(t testing.TB, seed uint64) (*vfs.Mem, model) {
	r, disk := rand.New(rand.NewPCG(seed, 0)), vfs.NewMem()
	s := mustOpen(t, disk)
	var m model
	spilled := func(name string) bool { return strings.HasSuffix(name, deletedSuffix) }
	for m.seq < 60 || !slices.ContainsFunc(disk.Names(), spilled) {
		m.apply(t, s, randomBatch(r))
		settle(t, s)
	}
	m.apply(t, s, upserts(r, "bulk", 20))
	m.apply(t, s, upserts(r, "logged", 2))
	must(t, s.Close())
	return disk, m
}
