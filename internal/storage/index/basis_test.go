package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/bucket"
	"tidewater/internal/model/cql2"
	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

var valuedNames = []string{"few", "many", "odd", "in.odd", "absent", "end_datetime"}

// valued returns records of any shape that have the valuedNames, some with more values than columns keep.
func (m *maker) valued(n int) []*record.Record {
	odd := func() string {
		return m.pick("0", "-0.0", "-2.5", "7", `"7"`, `"07.0"`, `"x"`, `""`, `"true"`, "true", "null", "{}", `"2020-01-01"`, `"0001-01-01T00:00:00+05:00"`,
			`"`+strings.Repeat("long", 20)+`"`, `"`+strings.Repeat("long", 70)+`"`, fmt.Sprint(m.IntN(99)-50))
	}
	records := m.records(n)
	for _, r := range records {
		filler := strings.Repeat("1,", mostValues*int(bit(m.IntN(300) == 0)))
		r.HasExtras, r.JSON = true, fmt.Appendf(nil, `{"properties":{"filler":[%s1],"few":%s,"many":%v,"odd":[%s,%s],"in":{"odd":%s},"end_datetime":"%d-01-01T00:00:00Z"}}`,
			filler, m.pick("1", "2", "null"), float64(m.IntN(1e4)-5e3)/4, odd(), odd(), odd(), 2000+m.IntN(9))
	}
	return records
}

func valuedArchive(m *maker, largest int) *archive {
	a, b := new(archive), NewBuffer()
	a.write(m.valued(largest), nil)
	a.write(m.valued(1+m.IntN(100)), nil)
	buffered := m.valued(700)
	for _, r := range buffered {
		b.Add(r)
	}
	a.add(b.View(), buffered)
	a.deleteSome(m)
	return a
}

func TestOrdersWithABasisAgreeWithScan(t *testing.T) {
	setFor(t, &costlySteps, 1)
	for seed, size := range []int{300, 2000, 17_000} {
		m := newMaker(uint64(seed))
		a := valuedArchive(m, size)
		all, got := slices.Concat(a.records...), Result{Share: func(help Helper) { help() }}
		for i := range 45 - 16*seed {
			q, _ := m.query(all)
			if i < 9 {
				q = query.All()
			}
			p := query.Page{Order: query.Nearest + query.Order(i%3), By: &query.Basis{Property: m.pick(valuedNames...)}, Limit: 1 << m.IntN(11), Count: m.IntN(3) == 0}
			if lon, lat := m.position(); p.Order == query.Nearest {
				p.By = &query.Basis{Near: geo.Origin{Lon: lon, Lat: lat}}
			}
			for range 3 {
				must(0, got.Search(a.parts, ownArchive, q, p, Fetch{}, nil))
				if a.check(t, q, p, got); !got.More {
					break
				}
				last := got.Hits[len(got.Hits)-1]
				p.After = &query.Position{Rank: last.Rank, Archive: ownArchive, ID: strings.Clone(last.ID)}
			}
		}
	}
}

func TestBucketsAndStatsOfPropertiesAgreeWithScan(t *testing.T) {
	setFor(t, &costlySteps, 1)
	setFor(t, &runDocs, 900)
	for seed, size := range []int{300, 2000, 17_000} {
		m := newMaker(uint64(seed))
		a := valuedArchive(m, size)
		all, got := slices.Concat(a.records...), Result{Share: func(help Helper) { help() }}
		for i := range 30 - 12*seed {
			q, _ := m.query(all)
			if i%4 == 0 {
				q = query.All()
			}
			p := countsPage(append(m.groupings(), bucket.Grouping{Kind: bucket.Whole, Limit: 1})...)
			for g := range p.Groupings {
				p.Groupings[g].Of = m.pick(valuedNames...)
			}
			p.Groupings = append(p.Groupings, bucket.Grouping{Kind: bucket.Property, By: valuedNames[i%len(valuedNames)], Of: m.pick("", "odd", "many"), Limit: 200})
			for range 2 {
				must(0, got.Search(a.parts, ownArchive, q, p, Fetch{}, nil))
				a.checkTables(t, q, p, got)
				p.Groupings = bucket.Fix(p.Groupings, got.Tables)
			}
		}
	}
}

// BenchmarkByValue searches on one core. No count is remembered from one search to the next.
func BenchmarkByValue(b *testing.B) {
	parts := filteredArchive()
	by := func(order query.Order, name string) query.Page {
		return query.Page{Order: order, By: &query.Basis{Property: name, Near: geo.Origin{Lon: -76.3, Lat: 37.1}}, Limit: 10}
	}
	for name, p := range map[string]query.Page{
		"newest": {Limit: 10}, "count": {Limit: 10, Count: true}, "distance": by(query.Nearest, ""), "-depth": by(query.Greatest, "depth"),
		"+updated": by(query.Least, "updated"), "+mag": by(query.Least, "mag"), "-absent": by(query.Greatest, "absent"),
		"type":    countsPage(bucket.Grouping{Kind: bucket.Property, By: "type", Limit: 20}),
		"station": countsPage(bucket.Grouping{Kind: bucket.Property, By: "station", Limit: 20}),
		"code":    countsPage(bucket.Grouping{Kind: bucket.Property, By: "code", Limit: 20}),
		"stats":   countsPage(bucket.Grouping{Kind: bucket.Whole, Of: "depth", Limit: 1}),
		"monthly": countsPage(bucket.Grouping{Kind: bucket.Month, Of: "depth", Limit: 1000}, bucket.Grouping{Kind: bucket.Whole, Of: "depth", Limit: 1}),
	} {
		for matches, q := range map[string]*query.Query{"all": query.All(), "some": must(cql2.Text("mag > 3"))} {
			b.Run(name+"/"+matches, func(b *testing.B) {
				start := cpuTime()
				for b.Loop() {
					for _, part := range parts {
						clear(part.Source.(*Segment).tallies.all)
					}
					must(Search(parts, ownArchive, q, p, nil))
				}
				b.ReportMetric(float64(cpuTime()-start)/float64(b.N)/1e6, "cpu-ms")
			})
		}
	}
}
