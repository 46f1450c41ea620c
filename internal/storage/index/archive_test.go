package index

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// maker makes random records and queries that often meet: few words, few
// places, and many equal times.
type maker struct {
	*rand.Rand
	made int
	bays []geo.Shape // areas that are asked for again and again
}

func newMaker(seed uint64) *maker { return &maker{Rand: rand.New(rand.NewPCG(seed, 1))} }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (m *maker) word() string {
	stems := []string{"a", "ab", "tide", "tidewatermark", "tidewaters", "ø", "7"}
	n := m.IntN(1 << m.IntN(12))
	word := stems[n%len(stems)]
	for n /= len(stems); n > 0; n /= 5 {
		word += string(rune('a' + n%5))
	}
	return word
}

func (m *maker) time() record.Time {
	if m.IntN(50) == 0 {
		return []record.Time{record.AllTime.Start, record.AllTime.End}[m.IntN(2)]
	}
	return record.Time((m.Int64N(40)-10)<<42 + m.Int64N(1<<(m.IntN(2)*42)))
}

func (m *maker) span() record.Span {
	a, b := m.time(), m.time()
	return record.Span{Start: min(a, b), End: max(a, b)}
}

func (m *maker) position() (lon, lat float64) {
	site := [][2]float64{{-76.1, 37.3}, {-75.2, 38.1}, {179, -17}, {-179, -17}, {10, 89}}[m.IntN(5)]
	// Two decimals, which the sums often miss by a rounding error.
	return site[0] + float64(m.IntN(201)-100)/100, site[1] + float64(m.IntN(201)-100)/100
}

func (m *maker) area() geo.Shape {
	x, y := m.position()
	x2, y2 := m.position()
	switch m.IntN(4) {
	case 0:
		return must(geo.BoxShape(x, min(y, y2), x2, max(y, y2)))
	case 1:
		x3, y3 := m.position()
		return must(geo.ParseGeoJSON(fmt.Appendf(nil, `{"type":"Polygon","coordinates":[[[%v,%v],[%v,%v],[%v,%v],[%[1]v,%[2]v]]]}`, x, y, x2, y2, x3, y3)))
	}
	size := 1 / float64(int(1)<<m.IntN(6))
	return must(geo.BoxShape(max(x-size, -180), y-size, x, y))
}

func (m *maker) region() *geo.Region {
	for len(m.bays) < 3 {
		if area := m.area(); !must(geo.NewRegion(area)).IsBox() {
			m.bays = append(m.bays, area)
		}
	}
	if m.IntN(2) == 0 {
		return must(geo.NewRegion(m.bays[m.IntN(len(m.bays))]))
	}
	return must(geo.NewRegion(m.area()))
}

func (m *maker) record() *record.Record {
	m.made++
	r := &record.Record{ID: fmt.Sprintf("%x-%d", m.IntN(4000), m.made), Sort: m.time()}
	r.Span = record.Span{Start: r.Sort, End: r.Sort}
	switch m.IntN(300) {
	case 0:
		r.Span = m.span()
	case 1, 2, 3, 4:
		r.Span = r.Span.Union(m.span())
	}
	switch m.IntN(20) {
	case 0:
	case 1, 2:
		r.Shape = m.area()
	default:
		r.Shape = geo.Point(m.position())
	}
	words := m.IntN(12)
	if m.IntN(200) == 0 {
		words = 250 + m.IntN(10)
	}
	for range words {
		r.Text += string("     \n"[m.IntN(6)]) + m.word()
	}
	r.Text = strings.Trim(r.Text, " \n")
	r.Tags = append(m.tags(record.InstrumentTerm), m.tags(record.KeywordTerm)...)
	r.JSON = fmt.Appendf(nil, `{"type":"Feature","id":%q,"properties":{"n":%d,"title":%q}}`, r.ID, r.Sort, r.Text)
	return r
}

func (m *maker) records(n int) (records []*record.Record) {
	for range n {
		records = append(records, m.record())
	}
	return records
}

func (m *maker) tags(term func(string) string) (tags []string) {
	for range m.IntN(3) {
		tags = append(tags, term(m.word()))
	}
	return slices.Compact(tags)
}

func (m *maker) text(depth int) *query.Query {
	t := &query.Query{Op: []query.Op{query.Word, query.Phrase, query.Prefix, query.And, query.Or, query.Not}[m.IntN(3+3*min(depth, 1))]}
	switch t.Op {
	case query.Word, query.Prefix:
		t.Words = []string{m.word()}
	case query.Phrase:
		if m.IntN(3) == 0 {
			return m.sequence(unrepeated(m.word))
		}
		for range 2 + m.IntN(4)/3 {
			t.Words = append(t.Words, m.word())
		}
	case query.Not:
		t.Kids = []*query.Query{m.text(depth - 1)}
	default:
		for range 2 + m.IntN(2) {
			t.Kids = append(t.Kids, m.text(depth-1))
		}
	}
	return t
}

func (m *maker) query(some []*record.Record) (*query.Query, query.Page) {
	var all []*query.Query
	if m.IntN(4) > 0 {
		all = append(all, m.text(m.IntN(4)))
	}
	if m.IntN(2) == 0 {
		all = append(all, query.Overlapping(m.span()))
	}
	if m.IntN(3) == 0 {
		all = append(all, query.Intersecting(m.region()))
	}
	if m.IntN(6) == 0 {
		all = append(all, query.Inside(m.region()))
	}
	if m.IntN(6) == 0 {
		instruments, keywords := m.tags(record.InstrumentTerm), m.tags(record.KeywordTerm)
		for range m.IntN(2) * 2 * mostTagCursors {
			keywords = append(keywords, record.KeywordTerm(m.word()))
		}
		all = append(all, query.AnyTag(instruments...), query.AnyTag(keywords...))
	}
	if m.IntN(12) == 0 {
		var ids []string
		for range 30 {
			ids = append(ids, some[m.IntN(len(some))].ID, m.word())
		}
		all = append(all, query.AnyID(ids...))
	}
	q := query.All(all...)
	p := query.Page{Order: query.Order(m.IntN(3)), Limit: m.IntN(1 << m.IntN(8)), Count: m.IntN(2) == 0}
	p.Weights.MeanWords = 6
	for range q.ScoredWords() {
		p.Weights.IDF = append(p.Weights.IDF, m.Float32())
	}
	if m.IntN(3) == 0 {
		r := some[m.IntN(len(some))]
		p.After = &query.Position{Rank: rankOf(r, q, p), Archive: []string{"a", ownArchive, ownArchive, "z"}[m.IntN(4)], ID: r.ID}
	}
	if m.IntN(4) == 0 {
		p.Floor = &[]int64{rankOf(some[m.IntN(len(some))], q, p), math.MinInt64, math.MaxInt64}[max(m.IntN(10)-7, 0)]
	}
	return q, p
}

const ownArchive = "ownArchive"

// archive is some parts, and beside each the records that its docs should be.
type archive struct {
	parts   []Part
	records [][]*record.Record
	output  Output // but for its Writer, that of the segments that it writes
}

func (a *archive) add(source Source, records []*record.Record) {
	a.parts, a.records = append(a.parts, Part{Source: source}), append(a.records, records)
}

func (a *archive) to(w io.Writer) *Output {
	out := a.output
	out.Writer = w
	return &out
}

func (a *archive) write(records []*record.Record, like *Segment) (file []byte) {
	var w bytes.Buffer
	byDoc := make([]*record.Record, len(records))
	for i, doc := range must(Write(a.to(&w), records, like)) {
		byDoc[doc] = records[i]
	}
	a.add(must(openBytes(w.Bytes())), byDoc)
	return w.Bytes()
}

// merge replaces all parts by one.
func (a *archive) merge(like *Segment) {
	var w bytes.Buffer
	moved := must(Merge(a.to(&w), a.parts, like, nil))
	s := must(openBytes(w.Bytes()))
	byDoc := make([]*record.Record, s.Len())
	for i := range moved {
		for from, to := range moved[i] {
			if to != Dropped {
				byDoc[to] = a.records[i][from]
			}
		}
	}
	*a = archive{output: a.output}
	a.add(s, byDoc)
}

func (a *archive) deleteSome(m *maker) {
	for i, records := range a.records {
		for range len(records) * m.IntN(3) / 4 {
			a.parts[i].Deleted = a.parts[i].Deleted.With(uint32(m.IntN(len(records))))
		}
	}
}

func (a *archive) live(part int) (live []*record.Record) {
	for doc, r := range a.records[part] {
		if !a.parts[part].Deleted.Has(uint32(doc)) {
			live = append(live, r)
		}
	}
	return live
}

func (a *archive) liveIDs() (ids []string) {
	for part := range a.parts {
		for _, r := range a.live(part) {
			ids = append(ids, r.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

func rankOf(r *record.Record, q *query.Query, p query.Page) int64 { return p.Rank(r, q.ScoredWords()) }

func Search(parts []Part, archive string, q *query.Query, p query.Page, stop func() bool) (r Result, err error) {
	err = r.Search(parts, archive, q, p, Fetch{}, stop)
	return r, err
}

// scan is the plain twin of Search.
func (a *archive) scan(q *query.Query, p query.Page) (result Result) {
	position := func(h Hit) query.Position {
		return query.Position{Rank: h.Rank, Rest: h.Rest, Archive: ownArchive, ID: h.ID}
	}
	for part, records := range a.records {
		for doc, r := range records {
			if a.parts[part].Deleted.Has(uint32(doc)) || !q.Match(r) {
				continue
			}
			if p.Count {
				result.Count++
			}
			at := p.Position(r, ownArchive, q.ScoredWords())
			if hit := (Hit{at.Rank, at.Rest, r.ID, part, uint32(doc), nil}); (p.After == nil || p.After.Compare(position(hit)) < 0) &&
				(p.Floor == nil || hit.Rank >= *p.Floor) {
				result.Hits = append(result.Hits, hit)
			}
		}
	}
	slices.SortFunc(result.Hits, func(a, b Hit) int { return position(a).Compare(position(b)) })
	if len(result.Hits) > p.Limit {
		result.Hits, result.More = result.Hits[:p.Limit], true
	}
	return result
}

func (a *archive) check(t *testing.T, q *query.Query, p query.Page, got Result) {
	t.Helper()
	if want := a.scan(q, p); !sameHits(got.Hits, want.Hits) || got.More != want.More || got.Count != want.Count {
		t.Fatalf("query %v, page %+v:\n got %+v\nwant %+v", q, p, got, want)
	}
}

// medium is a mapping whose bytes the test can change.
type medium struct{ bytes []byte }

func (m *medium) Bytes() []byte              { return m.bytes }
func (m *medium) Scattered() ([]byte, error) { return m.bytes, nil }
func (m *medium) ReadDisk(at, n uint64) ([]byte, error) {
	return m.bytes[at:min(at+n, uint64(len(m.bytes)))], nil
}
func (m *medium) Close() error { return nil }

func openBytes(file []byte) (*Segment, error) { return Open(&medium{bytes: file}) }

func sameHits(a, b []Hit) bool {
	return slices.EqualFunc(a, b, func(a, b Hit) bool { return reflect.DeepEqual(a, b) })
}

// The maker's records cannot be parsed again, so merges build on their census whatever was deleted.
func init() { censusServes = func(int, int) bool { return true } }
