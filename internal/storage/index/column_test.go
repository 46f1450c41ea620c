package index

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/cql2"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

func (m *maker) pick(options ...string) string { return options[m.IntN(len(options))] }

// literal returns a value that reads the same as JSON and, but for its quotes, as CQL2.
func (m *maker) literal() string {
	switch m.IntN(8) {
	case 0, 1:
		return fmt.Sprint(m.IntN(3))
	case 2, 3:
		return fmt.Sprint(float64(m.IntN(2000)-1000) / 8)
	case 4:
		return m.pick("true", "false")
	case 5:
		return `"` + m.time().String() + `"`
	}
	return `"` + m.pick("", "", "A", strings.Repeat("a", cutValue-3)) + m.word() + `"`
}

var filteredNames = []string{"a", "a", "b", "rare", "o.a", "title", "datetime", "start_datetime", "id", "collection"}

// recordWithProperties is as record, with a body that agrees about the datetime.
func (m *maker) recordWithProperties() *record.Record {
	r := m.record()
	properties := fmt.Sprintf(`"title":%q,"datetime":%q`, strings.SplitN(r.Text, "\n", 2)[0], r.Sort)
	if r.Undated = m.IntN(50) == 0; r.Undated {
		properties = fmt.Sprintf(`"datetime":null,"start_datetime":%q`, r.Sort)
	}
	core := len(properties)
	for i, name := range []string{"a", "b", "rare"} {
		if m.IntN(10*[]int{1, 3, 500}[i]) < 9 {
			properties += fmt.Sprintf(`,%q:%s`, name, m.literal())
		}
	}
	switch n := m.IntN(3000); {
	case n == 0:
		properties += `,"long":[` + strings.Repeat("0,", mostValues) + `1],"rare":` + m.literal()
	case n < 300:
		properties += fmt.Sprintf(`,"o":{"a":[%s,%s]}`, m.literal(), m.literal())
	}
	r.HasAccess = len(properties) > core
	r.HasExtras, r.JSON = len(properties) > core, fmt.Appendf(nil, `{"id":%q,"properties":{%s}}`, r.ID, properties)
	return r
}

func (m *maker) filter(depth int) string {
	if depth > 0 {
		return fmt.Sprintf("%s(%s %s %s)", m.pick("", "", "NOT "), m.filter(m.IntN(depth)), m.pick("AND", "OR"), m.filter(m.IntN(depth)))
	}
	name := m.pick(filteredNames...)
	value := func() string {
		if strings.HasSuffix(name, "datetime") || m.IntN(10) == 0 {
			return "TIMESTAMP('" + m.time().String() + "')"
		}
		return strings.ReplaceAll(m.literal(), `"`, `'`)
	}
	switch m.IntN(8) {
	case 0:
		return name + " IS " + m.pick("", "NOT ") + "NULL"
	case 1:
		list := value()
		for range m.IntN(1 << m.IntN(7)) {
			list += "," + value()
		}
		return name + m.pick("", " NOT") + " IN (" + list + ")"
	case 2:
		return name + m.pick("", " NOT") + m.pick(" LIKE '", " ILIKE '") + m.pick("", "%", "a%", "1", strings.Repeat("a", cutValue)) + m.pick("", m.word()) + m.pick("'", "%'", "_'")
	}
	return name + m.pick("=", "=", "<>", "<", "<=", ">", ">=") + value()
}

// filtered adds a filter to q, perhaps with a place or a time under an OR or a NOT.
func (m *maker) filtered(q *query.Query) *query.Query {
	filter := must(cql2.Text(m.filter(m.IntN(4))))
	if other := []*query.Query{query.Intersecting(m.region()), query.Inside(m.region()), query.CentredIn(m.region()), query.Overlapping(m.span()), m.text(1)}[m.IntN(5)]; other != nil && m.IntN(3) == 0 {
		filter = query.Any(filter, []*query.Query{other, query.Negated(other)}[m.IntN(2)])
	}
	if m.IntN(2) == 0 {
		return filter
	}
	return query.All(q, filter)
}

func TestFiltersAgreeWithAScan(t *testing.T) {
	t.Parallel()
	for seed, sizes := range [][]int{{1, 70, 1200}, {300, 2000}, {1<<columnBits + 900, 2500, 700}} {
		m := newMaker(uint64(seed))
		var a archive
		var some []*record.Record
		records := func(n int) []*record.Record {
			for range n {
				some = append(some, m.recordWithProperties())
			}
			return some[len(some)-n:]
		}
		check := func() {
			for range 20 + 300_000/len(some) {
				q, p := m.query(some)
				q, p.After, p.Floor = m.filtered(q), nil, nil
				p.Weights.IDF = slices.Repeat([]float32{1}, len(q.ScoredWords()))
				a.check(t, q.In(ownArchive), p, must(Search(a.parts, ownArchive, q, p, nil)))
			}
		}
		for _, n := range sizes {
			a.write(records(n), nil)
		}
		a.parts[1].Deleted = a.parts[1].Deleted.With(3, 4, 64)
		a.merge(nil)
		a.write(records(200), nil)
		check()

		buffer, newest := NewBuffer(), records(1200)
		for _, r := range newest {
			buffer.Add(r)
		}
		a.add(buffer.View(), newest)
		a.deleteSome(m)
		old := a.parts[1].Source.(*Segment)
		old.layout.sections = slices.DeleteFunc(old.layout.sections, func(e sectionEntry) bool { return e.name == columnsName })
		check()
	}
}

func TestDamagedColumnsGiveNoWrongAnswer(t *testing.T) {
	m, a := newMaker(11), new(archive)
	var records []*record.Record
	for range 3000 {
		records = append(records, m.recordWithProperties())
	}
	sound := a.write(records, nil)
	layout := a.parts[0].Source.(*Segment).layout
	section, noticed := layout.section(columnsName), 0
	for range 100 {
		file := slices.Clone(sound)
		for range 20 { // often more than parity mends
			file[section.At+m.Uint64N(section.Len)] ^= 1 << m.IntN(8)
		}
		q, p := must(cql2.Text(m.filter(2))).In(ownArchive), query.Page{Limit: 5, Count: true}
		a.parts[0].Source = must(openBytes(file))
		if got, err := Search(a.parts, ownArchive, q, p, nil); errors.Is(err, ErrCorrupt) {
			noticed++
		} else {
			a.check(t, q, p, must(got, err))
		}

		// With checksums that fit, the bytes are a bug's, and must not pass for damage.
		for i, page := range slices.Collect(slices.Chunk(file[:layout.Body], pageBytes)) {
			le.PutUint32(file[int(layout.Body)+4*i:], checksum(page))
		}
		parts := []Part{{Source: must(openBytes(file))}}
		if _, err := Search(parts, ownArchive, q, p, nil); err != nil && !errors.Is(err, ErrInternal) {
			t.Fatal(err)
		}
	}
	if noticed == 0 {
		t.Error("no search met the damage")
	}
}

func TestTitlesAreFoundByTheirWords(t *testing.T) {
	m := newMaker(9)
	var a archive
	var records []*record.Record
	piece := func() string {
		return m.pick("Oil", "oil", "7", "é", "\u0301", "漂", "'s", "-", ",", ".", " ", " ", " ", " ")
	}
	for i := range 2000 {
		title := piece() + piece() + piece() + piece() + piece()
		records = append(records, must(record.Parse(fmt.Appendf(nil,
			`{"type":"Feature","id":"%d","properties":{"datetime":"2020-01-01T00:00:00Z","title":"%s"}}`, i, title))))
	}
	a.write(records, nil)
	narrowed := 0
	for range 300 {
		text := m.pick("", "%") + piece() + piece() + m.pick(piece(), "_", "%") + piece() + m.pick(piece(), "%")
		q := must(cql2.Text("title " + m.pick("=", "LIKE", "LIKE", "NOT LIKE") + " '" + strings.ReplaceAll(text, "'", "''") + "'"))
		p := query.Page{Limit: 5, Count: true}
		a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
		narrowed += min(len(wordsNeeded(q)), 1)
	}
	if narrowed < 10 {
		t.Errorf("only %d filters went by words", narrowed)
	}
}

func TestRecordsWithNoExtraPropertiesHaveNoColumns(t *testing.T) {
	var a archive
	a.write([]*record.Record{must(record.Parse([]byte(
		`{"type":"Feature","id":"a","properties":{"datetime":"2020-01-01T00:00:00Z","title":"t","keywords":["k"],"tidewater:source":"s"}}`)))}, nil)
	if size := a.parts[0].Source.(*Segment).Section(columnsName, columnsVersion).Size(); size != 0 {
		t.Errorf("the section has %d bytes", size)
	}
}
