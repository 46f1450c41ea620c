package index

import (
	"fmt"
	"math"
	"reflect"
	"slices"
	"testing"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/bucket"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

func (m *maker) groupings() (list []bucket.Grouping) {
	for range 1 + m.IntN(4) {
		g := bucket.Grouping{Kind: bucket.Kind(1 + m.IntN(int(bucket.Keyword))), Limit: []int{3, bucket.MaxTags}[m.IntN(2)]}
		if m.IntN(4) == 0 || g.Kind == bucket.Tile {
			g.Kind, g.Zoom = bucket.Tile, uint8(m.IntN(bucket.MaxZoom+1))
		}
		list = append(list, g)
	}
	return list
}

// checkTables holds a result to a scan.
func (a *archive) checkTables(t *testing.T, q *query.Query, p query.Page, got Result) {
	t.Helper()
	a.check(t, q, p, got)
	counters := countersOf(p.Groupings)
	for part, records := range a.records {
		for doc, r := range records {
			if a.parts[part].Deleted.Has(uint32(doc)) || !q.Match(r) {
				continue
			}
			for i := range counters {
				c, keys := &counters[i], 0
				c.Grouping.KeysOf(r, func(key bucket.Key) {
					keys++
					if c.Add(key, 1); c.Grouping.Of != "" {
						c.AddStats(key, c.Grouping.StatsIn(new(property.Reader), r.JSON))
					}
				})
				c.Overflow += int64(bit(keys == 0))
			}
		}
	}
	for i := range counters {
		if want := counters[i].Table(); !reflect.DeepEqual(got.Tables[i], want) {
			t.Fatalf("query %v, grouping %+v:\n got %.500v\nwant %.500v", q, p.Groupings[i], fmt.Sprint(got.Tables[i]), fmt.Sprint(want))
		}
	}
}

func countsPage(groupings ...bucket.Grouping) query.Page {
	return query.Page{Count: true, Floor: new(int64(math.MaxInt64)), Groupings: groupings}
}

func TestBucketsAgreeWithScan(t *testing.T) {
	t.Parallel()
	setFor(t, &costlySteps, 1)
	for seed := range *seeds {
		m := newMaker(seed)
		a := randomArchive(t, m)
		all := slices.Concat(a.records...)
		got := Result{Share: func(help Helper) { help() }}
		for i := range 40 {
			q, _ := m.query(all)
			if i == 0 {
				q = query.All()
			}
			p := countsPage(m.groupings()...)
			for range 3 { // the later ones may use what the first left behind
				must(0, got.Search(a.parts, ownArchive, q, p, Fetch{}, nil))
				a.checkTables(t, q, p, got)
				if part := &a.parts[m.IntN(len(a.parts))]; part.Source.Len() > 0 {
					part.Deleted = part.Deleted.With(m.Uint32N(uint32(part.Source.Len())))
				}
				if i%2 == 0 {
					p.Groupings = bucket.Fix(p.Groupings, got.Tables)
				}
			}
		}
	}
}

func TestKeptBucketsFollowDeletions(t *testing.T) {
	m, a := newMaker(5), new(archive)
	a.write(m.records(16_000), nil)
	segment, used := a.parts[0].Source.(*Segment), 0
	for range 60 {
		q, _ := m.query(a.records[0])
		p := countsPage(m.groupings()...)
		segment.groupTallies = groupTallies{}
		for range 4 {
			used += len(segment.groupTallies.all)
			a.checkTables(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
			for range m.IntN(3) * 15 {
				a.parts[0].Deleted = a.parts[0].Deleted.With(m.Uint32N(16_000))
			}
		}
		if bytes := segment.groupTallies.bytes; bytes > 16_000+keptNoteBytes {
			t.Fatalf("%d bytes are kept", bytes)
		}
	}
	if used < 15 {
		t.Errorf("kept buckets were used only %d times", used)
	}
}

func TestBucketsOfStaleTerms(t *testing.T) {
	m, a := newMaker(8), new(archive)
	var records []*record.Record
	c := must(corpus.New(corpus.Spec{Seed: 1, Archives: 1, Records: 2000}))
	var made corpus.Record
	for i := range uint64(2000) {
		c.Fill(&made, corpus.Version{Key: corpus.Key{Index: i}})
		records = append(records, must(record.Parse(c.AppendJSON(nil, &made))))
	}
	file := a.write(records, nil)
	a.parts[0].Source = must(openBytes(withFooter(file, func(l *layout) { l.sections[2].version = 1 })))
	for _, q := range []*query.Query{query.All(), query.AnyTag(records[0].Tags...)} {
		p := countsPage(append(m.groupings(), bucket.Grouping{Kind: bucket.Keyword, Limit: 100})...)
		a.checkTables(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
	}
}
