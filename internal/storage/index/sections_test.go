package index

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
)

func setFor[T any](t testing.TB, variable *T, value T) {
	old := *variable
	*variable = value
	t.Cleanup(func() { *variable = old })
}

// withFooter returns a segment's file with another footer.
func withFooter(file []byte, change func(*layout)) []byte {
	l, rest, _ := readFooter(file)
	change(&l)
	return append(slices.Clone(rest), bytes.Repeat(must(l.footer()), 2)...)
}

// parsed returns records that their JSON gives again.
func (m *maker) parsed(n int) (records []*record.Record) {
	for _, r := range m.records(n) {
		lon, lat := m.position()
		title, description, _ := strings.Cut(strings.Replace(r.Text, " ", "'", m.IntN(3)), "\n")
		records = append(records, must(record.Parse(fmt.Appendf(nil,
			`{"type":"Feature","id":%q,"geometry":{"type":"Point","coordinates":[%.2f,%.2f]},"properties":{"datetime":"19%d-01-01T00:00:00Z",
			"title":%q,"description":%q,"keywords":[%q],"instruments":[%q]}}`, r.ID, lon, lat, 68+m.IntN(8), title, description, m.word(), m.word()))))
	}
	return records
}

// writeStale adds a segment whose terms another tokenizer derived, and that are wrong wherever it may differ.
func (a *archive) writeStale(m *maker, tokenizer uint64, records []*record.Record) {
	var misread []*record.Record
	for _, r := range records {
		other := *r
		if wrong := m.record(); !record.SameTerms(tokenizer, r.JSON) {
			other.Text, other.Tags = wrong.Text, wrong.Tags
		}
		misread = append(misread, &other)
	}
	var w bytes.Buffer
	byDoc := make([]*record.Record, len(records))
	for i, doc := range must(Write(&w, misread, nil)) {
		byDoc[doc] = records[i]
	}
	a.add(must(openBytes(withFooter(w.Bytes(), func(l *layout) { l.sections[2].version = tokenizer }))), byDoc)
}

func TestStaleTermsAreNeverUsed(t *testing.T) {
	setFor(t, &runOccurrences, 500)
	m, a := newMaker(21), new(archive)
	all := m.parsed(1500)
	a.writeStale(m, 1, all[:700])
	a.write(all[700:1000], nil)
	a.writeStale(m, 100, all[1000:])
	a.deleteSome(m)
	for _, outdated := range []bool{true, false} {
		if got := a.parts[0].Source.(*Segment).Outdated(); got != outdated {
			t.Fatalf("Outdated() = %v", got)
		}
		for range 300 {
			q, p := m.query(all)
			a.check(t, q, p, must(Search(a.parts, ownArchive, q, p, nil)))
		}
		a.merge(nil)
	}
	checkDocs(t, a.parts[0].Source, a.records[0])
}

// idColumn is a section with the first byte of each doc's id.
type idColumn struct {
	column []byte
	added  *int
}

func (c idColumn) Add(doc uint32, r *record.Record) {
	c.column[doc] = r.ID[0]
	*c.added++
}

func (c idColumn) Merge(section *io.SectionReader, moved []uint32) error {
	column, err := io.ReadAll(section)
	for doc, b := range column {
		if moved[doc] != Dropped {
			c.column[moved[doc]] = b
		}
	}
	return err
}

func (c idColumn) Finish(w io.Writer) error {
	_, err := w.Write(c.column)
	return err
}

func TestDerivedSection(t *testing.T) {
	m, a, added := newMaker(22), new(archive), 0
	a.write(m.parsed(300), nil)
	setFor(t, &derived, append(slices.Clone(derived), Section{
		Name: "initials", Version: 1,
		Start:    func(docs int) SectionWriter { return idColumn{make([]byte, docs), &added} },
		Reusable: func(_, dropped int) bool { return dropped < 2 },
	}))
	section := &derived[len(derived)-1]
	merge := func(why string, outdated bool, wantAdded int) {
		t.Helper()
		added = 0
		was := a.parts[0].Source.(*Segment).Outdated()
		a.merge(nil)
		s := a.parts[0].Source.(*Segment)
		column := must(io.ReadAll(s.Section(section.Name, section.Version)))
		right := slices.EqualFunc(column, a.records[0], func(b byte, r *record.Record) bool { return b == r.ID[0] })
		if !right || was != outdated || s.Outdated() || added != wantAdded {
			t.Errorf("%s: right %v, outdated %v and then %v, %d records read", why, right, was, s.Outdated(), added)
		}
	}
	a.write(m.parsed(200), nil)
	merge("one input lacks it", true, 300)
	a.parts[0].Deleted = Bitmap{}.With(7)
	merge("it is reusable", false, 0)
	a.parts[0].Deleted = Bitmap{}.With(7, 8)
	merge("it is not reusable", false, 497)
	section.Version++
	merge("it has another version", true, 497)

	file := a.write(m.parsed(10), nil)
	l, _, _ := readFooter(file)
	file[l.section(section.Name).At]++
	file[l.Body+4*pageCount(l.Body)+parityAt(l.section(section.Name).At)+1]++ // and its parity
	s, err := openBytes(file)
	if err == nil {
		_, err = io.ReadAll(s.Section(section.Name, section.Version))
	}
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("a damaged section gave %v", err)
	}
}

func TestWhatALaterVersionWrote(t *testing.T) {
	a := new(archive)
	file := a.write(newMaker(23).records(100), nil)
	with := func(e sectionEntry) []byte {
		return withFooter(file, func(l *layout) { l.sections = append(l.sections, e) })
	}
	s := must(openBytes(with(sectionEntry{name: "later", version: 9, extent: extent{0, 10}})))
	if checkDocs(t, s, a.records[0]); s.Outdated() {
		t.Error("a section that may be skipped makes the segment outdated")
	}
	for name, file := range map[string][]byte{
		"format":           appendTail([]byte("anything at all"), Version+1),
		"required section": with(sectionEntry{name: "later", version: 1, required: true}),
		"records":          withFooter(file, func(l *layout) { l.sections[0].version++ }),
	} {
		if _, err := openBytes(file); !errors.Is(err, vfs.ErrNewerFormat) || errors.Is(err, vfs.ErrCorrupt) {
			t.Errorf("a later %s: %v", name, err)
		}
	}
	for bit := range 8 * (4 + tailBytes) {
		flipped := slices.Clone(file)
		flipped[len(file)-1-bit/8] ^= 1 << (bit % 8)
		s, err := openBytes(flipped)
		if err != nil || s.Len() != 100 || !errors.Is(s.Verify(), ErrCorrupt) {
			t.Fatalf("bit %d from the end flipped: %v", bit, err)
		}
		flipped[len(file)-1-bit/8-len(must(s.layout.footer()))] ^= 1 << (bit % 8) // and in the footer's copy
		flipped[int(s.layout.Body)-gapBytes-1-bit/8] ^= 1 << (bit % 8)            // and in the spare one
		if _, err := openBytes(flipped); !errors.Is(err, ErrCorrupt) || errors.Is(err, vfs.ErrNewerFormat) {
			t.Errorf("bit %d from the end flipped: %v", bit, err)
		}
	}
}

func TestOffsetsNeverWrap(t *testing.T) {
	m, a := newMaker(24), new(archive)
	for range 3 {
		records := m.records(100)
		for _, r := range records {
			r.Text = strings.Repeat("a ", 999) + "a"
		}
		a.write(records, nil)
	}
	setFor(t, &maxListBytes, 250_000) // each list takes 100,000
	_, two := Merge(io.Discard, a.parts[:2], nil, nil)
	_, three := Merge(io.Discard, a.parts, nil, nil)
	_, all := Write(io.Discard, slices.Concat(a.records...), nil)
	if two != nil || !errors.Is(three, ErrTooLarge) || !errors.Is(all, ErrTooLarge) {
		t.Errorf("merging two: %v; three: %v; writing all: %v", two, three, all)
	}
	if share := a.parts[0].Source.(*Segment).Fullness(); share <= 1.0/3 || share > 1 {
		t.Errorf("Fullness() = %v", share)
	}
}

func TestBugsAreNotDamage(t *testing.T) {
	a := new(archive)
	a.write(newMaker(25).records(10), nil)
	s := a.parts[0].Source
	var none *record.Record
	for name, bug := range map[string]func([]byte){
		"index": func(id []byte) { _ = id[len(id)] },
		"nil":   func([]byte) { none.ID = "" },
	} {
		if err := s.IDs(Bitmap{}, bug); !errors.Is(err, ErrInternal) || errors.Is(err, vfs.ErrCorrupt) || !strings.Contains(err.Error(), "sections_test.go") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// Damage to an offset that was sound at its last use is damage, and no index out of range.
func TestUnannouncedDamageIsNotABug(t *testing.T) {
	file := new(archive).write(newMaker(26).records(700), nil)
	s, alarms := must(openBytes(file)), 0
	s.OnDamage(func() { alarms++ })
	want := must(s.AppendBody(nil, 0))
	file[s.layout.Groups.At+7] = 0x7f
	if got, err := s.AppendBody(nil, 0); err != nil || !bytes.Equal(got, want) || alarms == 0 {
		t.Errorf("with sound parity: %q, %v, %d alarms", got, err, alarms)
	}
	clear(s.body.parity)
	if _, err := s.AppendBody(nil, 0); !errors.Is(err, ErrCorrupt) {
		t.Error(err)
	}
}
