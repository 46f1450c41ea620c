package index

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/model/property"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
	keys "tidewater/internal/summary/entry"
)

// restricted returns records of which some have a visibility or an embargo. Each of those has a keyword and a property
// that name its audience in the year 2000.
func (m *maker) restricted(n int) (records []*record.Record) {
	kinds := []struct{ properties, audience string }{
		{``, "public"},
		{`"tidewater:visibility":"public",`, "public"},
		{`"tidewater:embargo_until":"1990-01-01",`, "public"},
		{`"tidewater\u003avisibility":"members",`, "members"},
		{`"tidewater:visibility":"members","tidewater:embargo_until":"2010-01-01T00:00:00Z",`, "own"},
		{`"tidewater:visibility":"secret",`, "own"},
		{`"tidewater:embargo_until":7,`, "own"},
	}
	for range n {
		kind := kinds[m.IntN(len(kinds))]
		records = append(records, must(record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,
			"properties":{%s"datetime":"19%d-01-01T00:00:00Z","keywords":[%q],%[4]q:1}}`, m.record().ID, kind.properties, 10+m.IntN(90), kind.audience))))
	}
	return records
}

func year(n int) record.Time {
	return record.Time(time.Date(n, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
}

func TestEachAudienceHasAnOutlineOfItsOwnDocsAlone(t *testing.T) {
	m, a := newMaker(1), &archive{output: Output{Clock: year(2000)}}
	a.write(m.restricted(1500), nil)
	a.write(m.restricted(1500), nil)
	a.parts[0].Deleted = Bitmap{}.With(3, 4, 5)
	for range 2 {
		s, want := a.parts[0].Source.(*Segment), restrictions{}
		for doc, r := range a.records[0] {
			if access := property.AccessOf(r); access != (property.Access{}) {
				want[access] = append(want[access], uint32(doc))
			}
		}
		if got := must(s.Restrictions()); len(got) != 4 || !reflect.DeepEqual(got, want.sorted()) {
			t.Errorf("the restricted docs are %v", got)
		}
		for audience, name := range []string{"public", "members", "own"} {
			o := must(ReadOutlines(must(s.Outlines()))).Of[audience]
			others := slices.ContainsFunc(o.Properties.Listed, func(e property.Entry) bool { return e.Name != name && !strings.HasPrefix(e.Name, "tidewater:") })
			if others || len(o.Properties.Listed) == 0 || !slices.Equal(o.Keywords, []keys.Key{summary.Shortened(keys.WordKey(record.KeywordTerm(name)))}) {
				t.Errorf("the outline for %s has the keywords %x and the properties %v", name, o.Keywords, o.Properties.Listed)
			}
		}
		if b := must(s.Bounds()); b.Embargo != year(2010) || b.Hidden < s.Len()/3 {
			t.Errorf("%d docs are hidden, and the first embargo is %v", b.Hidden, b.Embargo)
		}
		a.merge(nil)
	}
	a.output.Clock = year(2020)
	a.merge(nil)
	if o := must(a.parts[0].Source.(*Segment).readOutlines()); len(o.Of[property.Members].Keywords) != 2 || o.Clock != year(2020) {
		t.Errorf("after an embargo has lapsed, members have the keywords %x", o.Of[property.Members].Keywords)
	}
}

func TestMergesKeepEachSequenceAboveTheHorizon(t *testing.T) {
	for seed := range uint64(12) {
		m, a, want, buffer := newMaker(seed), new(archive), map[string]uint64{}, NewBuffer()
		records, seq := m.records(1+m.IntN(3000)), uint64(1)
		for _, r := range records {
			seq += m.Uint64N(1 << (4 * seed))
			buffer.Begin(seq)
			buffer.Add(r)
			want[r.ID] = seq
		}
		var file bytes.Buffer
		byDoc := slices.Clone(records)
		for doc, to := range must(buffer.View().Write(&file, Bitmap{}, nil)) {
			byDoc[to] = records[doc]
		}
		a.add(must(openBytes(file.Bytes())), byDoc)
		a.write(m.records(500), nil)
		a.parts[0].Written, a.parts[1].Written = seq, seq+1
		for _, r := range a.records[1] {
			want[r.ID] = seq + 1
		}
		for _, horizon := range []uint64{0, seq / 2, seq, seq + 1} {
			a.output.Horizon = horizon
			a.merge(nil)
			a.parts[0].Written = seq + 9
			must(0, a.parts[0].Sequences(func(doc uint32, got uint64) {
				if want := want[a.records[0][doc].ID]; got < want || got > max(want, horizon) {
					t.Fatalf("seed %d, horizon %d: sequence %d has become %d", seed, horizon, want, got)
				}
			}))
		}
	}
}

func TestBoundsRuleOutOnlyWhatASegmentLacks(t *testing.T) {
	m, ruledOut := newMaker(2), 0
	for range 30 {
		a := new(archive)
		a.write(m.records(1+m.IntN(1<<m.IntN(12))), nil)
		b := must(ParseBounds(a.bounds()[0].Append(nil)))
		if b.Docs != len(a.records[0]) || b.MayHaveID("x") || slices.ContainsFunc(a.records[0], func(r *record.Record) bool { return !b.MayHaveID(r.ID) }) {
			t.Fatalf("%d docs have ids from %s to %s", b.Docs, b.leastID, b.greatestID)
		}
		for range 50 {
			q, _ := m.query(a.records[0])
			sorts, ok := b.MayMatch(q.Split())
			ruledOut += int(bit(!ok))
			for _, r := range a.records[0] {
				if q.Match(r) && (!ok || r.Sort < sorts.Start || r.Sort > sorts.End) {
					t.Fatalf("%v matches %s, which the bounds rule out", q, r.ID)
				}
			}
		}
	}
	if ruledOut < 50 {
		t.Errorf("only %d searches were ruled out", ruledOut)
	}
}

func FuzzDescription(f *testing.F) {
	s := must(openBytes(new(archive).write(newMaker(3).restricted(20), nil)))
	for _, name := range []string{audienceSection, boundsSection, outlineSection} {
		f.Add(must(readAll(s.Section(name, s.layout.section(name).version))))
	}
	f.Fuzz(func(t *testing.T, section []byte) {
		if b, err := ParseBounds(section); err == nil {
			if again := must(ParseBounds(b.Append(nil))); !slices.Equal(RegionsOf([]*Bounds{b}, 1).Keys(b), RegionsOf([]*Bounds{again}, 1).Keys(again)) {
				t.Error("the bounds change when they are encoded")
			}
		}
		if o, err := ReadOutlines(section); err == nil {
			o.All()
		}
		all, err := parseRestrictions(section, 20)
		for _, r := range all {
			if err == nil && slices.ContainsFunc(r.Docs, func(doc uint32) bool { return doc >= 20 }) {
				t.Errorf("docs %v of 20", r.Docs)
			}
		}
	})
}
