package index

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

var seeds = flag.Uint64("seeds", 8, "how many random archives to check")

// randomArchive has been through flushes, deletes and merges, and has a buffer
// that went on growing after its view was taken.
func randomArchive(t *testing.T, m *maker) *archive {
	t.Helper()
	a := new(archive)
	var like *Segment
	flush := func() {
		for range 1 + m.IntN(3) {
			a.write(m.records(1+m.IntN(20<<m.IntN(9))), like)
			if m.IntN(2) == 0 {
				like = a.parts[m.IntN(len(a.parts))].Source.(*Segment)
			}
		}
		a.deleteSome(m)
	}
	for range m.IntN(4) {
		flush()
		before := a.liveIDs()
		a.merge(like)
		if !slices.Equal(a.liveIDs(), before) {
			t.Fatal("a merge changed the live records")
		}
	}
	flush()
	buffer, records := NewBuffer(), m.records(m.IntN(400))
	for _, r := range records {
		buffer.Add(r)
	}
	a.add(buffer.View(), records)
	for _, r := range m.records(100) {
		buffer.Add(r)
	}
	a.deleteSome(m)
	return a
}

func TestSearchAgreesWithScan(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newMaker(seed)
			a := randomArchive(t, m)
			all, found := slices.Concat(a.records...), 0
			var got Result // each search reuses it
			for range 250 {
				q, p := m.query(all)
				if err := got.Search(a.parts, ownArchive, q, p, Fetch{}, nil); err != nil {
					t.Fatal(err)
				}
				a.check(t, q, p, got)
				found += len(got.Hits)
			}
			if found == 0 {
				t.Error("no query found anything")
			}
		})
	}
}

func TestSlicesAndPackedBodiesChangeNoAnswer(t *testing.T) {
	setFor(t, &sliceSize, func(int) int { return 8 })
	setFor(t, &packedDocs, 0)
	setFor(t, &leastLastingDocs, 0)
	t.Run("search", TestSearchAgreesWithScan)
	t.Run("records", TestSourcesGiveBackTheirRecords)
}

func TestSourcesGiveBackTheirRecords(t *testing.T) {
	for seed := range *seeds {
		a := randomArchive(t, newMaker(seed))
		for i, part := range a.parts {
			checkDocs(t, part.Source, a.records[i])
			checkListings(t, part, a.live(i))
		}
	}
}

func lookup(s Source, id string) (doc uint32, ok bool, err error) {
	err = FindIDs([]Part{{Source: s}}, []Key{NewKey(id)}, func(_, _ int, found uint32) { doc, ok = found, true })
	return doc, ok, err
}

func checkDocs(t *testing.T, s Source, records []*record.Record) {
	t.Helper()
	var keys []Key
	words, holders := int64(0), map[string]int64{"absent": 0}
	for doc, r := range records {
		if got, ok, err := lookup(s, r.ID); got != uint32(doc) || !ok || err != nil {
			t.Fatalf("Lookup(%q) = %d, %v, %v; want doc %d", r.ID, got, ok, err, doc)
		}
		if _, ok, err := lookup(s, r.ID+"x"); ok || err != nil {
			t.Fatalf("Lookup of an absent id = %v, %v", ok, err)
		}
		if body := must(s.AppendBody(nil, uint32(doc))); !bytes.Equal(body, r.JSON) {
			t.Fatalf("body %s, want %s", body, r.JSON)
		}
		keys = append(keys, NewKey(r.ID), NewKey(r.ID+"x"))
		text := slices.Sorted(r.Words())
		words += int64(len(text))
		for _, word := range slices.Compact(text) {
			holders[word]++
		}
	}
	found := 0
	err := FindIDs([]Part{{Source: s}}, keys, func(i, _ int, doc uint32) {
		if found++; i != 2*int(doc) {
			t.Errorf("FindIDs found doc %d for id %d", doc, i)
		}
	})
	if err != nil || found != len(records) {
		t.Errorf("FindIDs found %d docs of %d; error %v", found, len(records), err)
	}
	if s.Words() != words {
		t.Errorf("Words() = %d, want %d", s.Words(), words)
	}
	for word, want := range holders {
		if got := must(s.DocFreq(word)); got != want {
			t.Fatalf("DocFreq(%q) = %d, want %d", word, got, want)
		}
	}
}

func checkListings(t *testing.T, p Part, live []*record.Record) {
	t.Helper()
	got, want := map[string]bool{}, map[string]bool{}
	for _, r := range live {
		for _, term := range slices.AppendSeq(slices.Clone(r.Tags), r.Words()) {
			want["term "+term] = true
		}
		want["id "+r.ID] = true
	}
	err := errors.Join(
		p.Source.(termLister).Terms(p.Deleted, func(term []byte) { got["term "+string(term)] = true }),
		p.Source.IDs(p.Deleted, func(id []byte) { got["id "+string(id)] = true }))
	if err != nil || !maps.Equal(got, want) {
		t.Fatalf("listed %d terms and ids, want %d; error %v", len(got), len(want), err)
	}
}

func TestViewsAreSteadyWhileTheBufferGrows(t *testing.T) {
	records, buffer := newMaker(1).records(1500), NewBuffer()
	var readers sync.WaitGroup
	for i, r := range records {
		buffer.Add(r)
		if i%100 != 0 {
			continue
		}
		a := new(archive)
		a.add(buffer.View(), records[:i+1])
		readers.Go(func() {
			m := newMaker(uint64(i))
			for range 20 {
				q, p := m.query(records)
				if got := must(Search(a.parts, ownArchive, q, p, nil)); !sameHits(got.Hits, a.scan(q, p).Hits) {
					t.Errorf("the view of %d docs disagrees with a scan", i+1)
				}
			}
		})
	}
	readers.Wait()
}

func TestViewFindsTheLastDocWithAnID(t *testing.T) {
	buffer, r := NewBuffer(), newMaker(1).record()
	var views []*View
	for range 130 {
		buffer.Add(r)
		views = append(views, buffer.View())
	}
	for want, v := range views {
		if doc, ok, _ := lookup(v, r.ID); !ok || doc != uint32(want) {
			t.Fatalf("Lookup = %d, %v; want %d", doc, ok, want)
		}
	}
}

func TestStop(t *testing.T) {
	a, stop := new(archive), func() bool { return true }
	a.write(newMaker(1).records(2*pollEvery), nil)
	if _, err := Merge(io.Discard, a.parts, nil, stop); !errors.Is(err, ErrStopped) {
		t.Errorf("Merge: %v", err)
	}
	many := slices.Repeat(a.parts, leafDocs)
	if _, err := Search(many, ownArchive, &query.Query{}, query.Page{Count: true}, stop); !errors.Is(err, ErrStopped) {
		t.Errorf("Search: %v", err)
	}
}

// comb is a ring of long, slanting teeth, whose boxes all overlap.
func comb(teeth int, shift float64) geo.Shape {
	ring := fmt.Appendf(nil, `{"type":"Polygon","coordinates":[[[%v,0]`, shift)
	for i := range teeth {
		x := shift + float64(i)/(1<<16)
		ring = fmt.Appendf(ring, `,[%v,40],[%v,0]`, x+40, x+1.0/(1<<16))
	}
	return must(geo.ParseGeoJSON(fmt.Appendf(ring, `,[%v,-1],[%[1]v,0]]]}`, shift)))
}

// Each of these compares billions of pairs of edges if it is not stopped.
func TestStopCutsShortOneComparisonOfShapes(t *testing.T) {
	const teeth = 40_000
	a := new(archive)
	a.write([]*record.Record{{ID: "a", Shape: comb(teeth, 0)}}, nil)
	for _, q := range []*query.Query{
		query.Intersecting(must(geo.NewRegion(comb(teeth, 1)))),
		query.Inside(must(geo.NewRegion(comb(teeth, 0)))),
	} {
		polls := 0
		if _, err := Search(a.parts, "", q, query.Page{Count: true}, func() bool { polls++; return polls > 500 }); !errors.Is(err, ErrStopped) {
			t.Errorf("after %d polls: %v", polls, err)
		}
	}
}

func TestTooManyBroadPrefixesAreRefused(t *testing.T) {
	const size = 1100 * leafDocs
	records := make([]*record.Record, size)
	for i := range records {
		records[i] = &record.Record{ID: fmt.Sprint(i), Sort: record.Time(i), Span: record.AllTime}
		if i%leafDocs == 0 {
			records[i].Text = "tide"
		}
	}
	a := new(archive)
	a.write(records, nil)
	for prefixes, want := range map[int]error{100: nil, query.MaxWords: ErrTooBroad} {
		text := &query.Query{Op: query.Or, Kids: slices.Repeat([]*query.Query{{Op: query.Prefix, Words: []string{"t"}}}, prefixes)}
		if _, err := Search(a.parts, "", text, query.Page{}, nil); !errors.Is(err, want) {
			t.Errorf("%d prefixes: %v, want %v", prefixes, err, want)
		}
	}
}

func TestBitmapVersionsAreIndependent(t *testing.T) {
	m := newMaker(1)
	versions, plain := []Bitmap{{}}, [][]uint32{nil}
	for range 100 {
		from, docs := m.IntN(len(versions)), []uint32{m.Uint32N(100), m.Uint32N(20000), m.Uint32N(20000)}
		versions = append(versions, versions[from].With(docs...))
		docs = append(docs, plain[from]...)
		slices.Sort(docs)
		plain = append(plain, slices.Compact(docs))
	}
	for i, b := range versions {
		if got := slices.Collect(b.All()); !slices.Equal(got, plain[i]) || b.Len() != len(got) {
			t.Fatalf("version %d has %v (Len %d), want %v", i, got, b.Len(), plain[i])
		}
	}
}
