package index

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// paths forces on what only a large archive, a costly search or a short memory would turn on.
var paths = map[string]func(t *testing.T){
	"crews": func(t *testing.T) { setFor(t, &costlySteps, 1) },
	"spills": func(t *testing.T) {
		setFor(t, &mostGathered, 40<<10)
		setFor(t, &spoolBytes, 1<<10)
		setFor(t, &runOccurrences, 500)
		setFor(t, &chunkUses, 40)
		setFor(t, &termBatchBytes, 200)
		setFor(t, &queueBytes, 1000)
	},
	"a small cache": func(t *testing.T) { useCache(t, 48) },
	"large segments": func(t *testing.T) {
		setFor(t, &sliceSize, func(int) int { return 8 })
		setFor(t, &packedDocs, 0)
		setFor(t, &leastLastingDocs, 0)
		setFor(t, &runDocs, 300)
	},
}

// valuesOfEachKind makes a value for each property. Most of the large numbers differ only in digits that a rank lacks.
var valuesOfEachKind = map[string]func(m *maker) string{
	"small":    func(m *maker) string { return fmt.Sprint(m.IntN(5)) },
	"real":     func(m *maker) string { return fmt.Sprint(float64(m.IntN(1e4)-5e3) / 8) },
	"serial":   func(m *maker) string { return fmt.Sprint(1_700_000_000_000_000_000 + m.Int64N(900)) },
	"negative": func(m *maker) string { return fmt.Sprint(-9_000_000_000_000_000_000 - m.Int64N(3000)) },
	"unsigned": func(m *maker) string { return fmt.Sprint(1<<64 - 1 - m.Uint64N(5000)) },
	"moment":   func(m *maker) string { return `"` + m.time().String() + `"` },
	"list":     func(m *maker) string { return fmt.Sprintf("[%d,%d]", 1<<60+m.Int64N(500), 1<<60+m.Int64N(500)) },
	"mixed":    func(m *maker) string { return m.pick("null", m.literal(), fmt.Sprint(1<<53+m.Int64N(9))) },
}

func (m *maker) ofEachKind(n int) []*record.Record {
	records := m.records(n)
	for _, r := range records {
		var members []string
		for _, name := range slices.Sorted(maps.Keys(valuesOfEachKind)) {
			members = append(members, fmt.Sprintf("%q:%s", name, valuesOfEachKind[name](m)))
		}
		r.HasExtras, r.JSON = true, fmt.Appendf(nil, `{"properties":{%s}}`, strings.Join(members, ","))
	}
	return records
}

// everyOrder returns a page like p in each order, and by each kind of value.
func (m *maker) everyOrder(p query.Page) (pages []query.Page) {
	add := func(order query.Order, by *query.Basis) {
		pages = append(pages, query.Page{Order: order, By: by, Weights: p.Weights, Count: m.IntN(2) == 0, Limit: 1 << m.IntN(7)})
	}
	add(query.Newest, nil)
	add(query.Oldest, nil)
	add(query.Relevance, nil)
	lon, lat := m.position()
	add(query.Nearest, &query.Basis{Near: geo.Origin{Lon: lon, Lat: lat}})
	for _, name := range slices.Sorted(maps.Keys(valuesOfEachKind)) {
		add(query.Greatest, &query.Basis{Property: name})
		add(query.Least, &query.Basis{Property: name})
	}
	return pages
}

func TestEveryPathGivesThePlainAnswer(t *testing.T) {
	names := slices.Sorted(maps.Keys(paths))
	for seed, forced := range append(slices.Collect(slices.Chunk(names, 1)), names) {
		t.Run(strings.Join(forced, ", "), func(t *testing.T) {
			for _, name := range forced {
				paths[name](t)
			}
			m, a := newMaker(uint64(seed)), new(archive)
			var spills atomic.Int64
			a.output.Spill = func(data []byte) ([]byte, error) {
				spills.Add(1)
				return slices.Clone(data), nil
			}
			for _, docs := range []int{1100, 300, 40} {
				file := a.write(m.ofEachKind(docs), nil)
				if slices.Contains(forced, "a small cache") {
					a.parts[len(a.parts)-1].Source = openOnDisk(t, file)
				}
				if docs == 300 {
					a.merge(nil)
					a.write(m.ofEachKind(500), nil)
				}
			}
			buffer, buffered := NewBuffer(), m.ofEachKind(200)
			for _, r := range buffered {
				buffer.Add(r)
			}
			a.add(buffer.View(), buffered)
			a.deleteSome(m)

			helped := 0
			got := Result{Share: func(help Helper) {
				for helped++; help(); {
				}
			}}
			for i := range 4 {
				q, p := m.query(buffered)
				if i == 0 {
					q, p.Weights.IDF = query.All(), nil
				}
				for _, p := range m.everyOrder(p) {
					for range 2 {
						must(0, got.Search(a.parts, ownArchive, q, p, Fetch{}, nil))
						if a.check(t, q, p, got); !got.More {
							break
						}
						last := got.Hits[len(got.Hits)-1]
						p.After = &query.Position{Rank: last.Rank, Rest: last.Rest, Archive: ownArchive, ID: strings.Clone(last.ID)}
					}
				}
			}
			if helped == 0 && slices.Contains(forced, "crews") || spills.Load() == 0 && slices.Contains(forced, "spills") {
				t.Errorf("%d searches were shared, and there were %d spills", helped, spills.Load())
			}
		})
	}
}
