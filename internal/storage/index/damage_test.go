package index

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
)

// Whatever byte is damaged, a read gives the right answer or ErrCorrupt, and Verify finds it.
func TestDamageIsNeverAWrongAnswer(t *testing.T) {
	m, a := newMaker(1), new(archive)
	file := a.write(m.records(700), nil)
	answers, errs := 0, 0
	for i := range 150 {
		at := m.IntN(len(file))
		if i%5 == 0 {
			at = len(file) - 1 - m.IntN(300) // the checksums and the footer
		}
		damaged := slices.Clone(file)
		if damaged[at] ^= 1 << m.IntN(8); i%2 == 1 { // more than the parity makes up for
			damaged[(at+stripBytes)%len(file)]++
		}
		s, err := openBytes(damaged)
		for j := 0; j < 6 && err == nil; j++ {
			q, p := m.query(a.records[0])
			got, err := Search([]Part{{Source: s}}, ownArchive, q, p, nil)
			if errors.Is(err, ErrCorrupt) {
				errs++
				continue
			}
			answers++
			a.check(t, q, p, got)
			for _, hit := range got.Hits {
				if body, err := s.AppendBody(nil, hit.Doc); !errors.Is(err, ErrCorrupt) && !bytes.Equal(body, a.records[0][hit.Doc].JSON) {
					t.Fatalf("damage at %d gave the body %q", at, body)
				}
			}
		}
		if err == nil {
			err = s.Verify()
		}
		if !errors.Is(err, ErrCorrupt) {
			t.Fatalf("damage at %d of %d went unseen: %v", at, len(file), err)
		}
	}
	if answers == 0 || errs == 0 {
		t.Errorf("%d answers and %d errors; want some of each", answers, errs)
	}
}

// The same holds for a page that has passed its check and cannot be restored, and the damage leaves no trace once it is undone.
func TestLateDamageIsNeverAWrongAnswer(t *testing.T) {
	m, a := newMaker(10), new(archive)
	file := &medium{bytes: a.write(m.records(2000), nil)}
	body, errs := int(a.parts[0].Source.(*Segment).layout.Body), 0
	for at := 0; at < body; at += pageBytes {
		s := must(Open(file))
		new(reading).of(s).pages.read(new(window), 0, uint64(body)) // so that the checksums of its chunks are cached
		for _, damaged := range []bool{true, false} {
			for i := range s.body.parity {
				s.body.parity[i] ^= 1
			}
			for i := at; i < min(at+pageBytes, body); i++ {
				file.bytes[i] ^= 0x10
			}
			asker := newMaker(uint64(at))
			for range 4 {
				q, p := asker.query(a.records[0])
				err := searchAndRead(t, a, s, q, p)
				if err != nil && (!damaged || !errors.Is(err, ErrCorrupt)) {
					t.Fatalf("at %d, damaged %v: %v", at, damaged, err)
				}
				errs += int(bit(err != nil))
			}
		}
	}
	if errs == 0 {
		t.Error("no search met the damage")
	}
}

// searchAndRead checks whatever s, a copy of a's one segment, gives without an error.
func searchAndRead(t *testing.T, a *archive, s *Segment, q *query.Query, p query.Page) error {
	var got Result
	if err := got.Search([]Part{{Source: s}}, ownArchive, q, p, Fetch{p.Limit, 1 << 30}, nil); err != nil {
		return err
	}
	for i, hit := range got.Hits {
		if !bytes.Equal(hit.Body, a.records[0][hit.Doc].JSON) {
			t.Fatalf("%s has the body %q", hit.ID, hit.Body)
		}
		got.Hits[i].Body = nil
	}
	a.check(t, q, p, got)
	return nil
}

// No read relies on an earlier check, and nothing needs to announce the damage.
func TestEveryReadFindsLateDamage(t *testing.T) {
	a := new(archive)
	sound := a.write(newMaker(11).records(700), nil)
	id := NewKey(a.records[0][0].ID)
	for name, read := range map[string]func(s *Segment) error{
		"DocFreq":    func(s *Segment) (err error) { _, err = s.DocFreq("absent"); return },
		"FindIDs":    func(s *Segment) error { return FindIDs([]Part{{Source: s}}, []Key{id}, func(int, int, uint32) {}) },
		"AppendBody": func(s *Segment) (err error) { _, err = s.AppendBody(nil, 0); return },
		"Terms":      func(s *Segment) error { return s.Terms(Bitmap{}, func([]byte) {}) },
		"IDs":        func(s *Segment) error { return s.IDs(Bitmap{}, func([]byte) {}) },
		"Verify":     (*Segment).Verify,
	} {
		s := must(openBytes(slices.Clone(sound)))
		before := errors.Join(s.Verify(), read(s))
		for at := 0; at < len(s.body.bytes); at += chunkBytes { // a bit in each, which the read may not even use
			s.body.bytes[at] ^= 1
		}
		if after := read(s); before != nil || !errors.Is(after, ErrCorrupt) {
			t.Errorf("%s: before the damage %v, and after it %v", name, before, after)
		}
	}
}

func TestMergeDoesNotLaunderDamage(t *testing.T) {
	m, a := newMaker(2), new(archive)
	file := a.write(m.records(700), nil)
	var want bytes.Buffer
	must(Merge(&want, a.parts, nil, nil))
	for at := 0; at < len(file); at += pageBytes {
		damaged := slices.Clone(file)
		damaged[at]++
		var got bytes.Buffer
		s, err := openBytes(damaged)
		if err == nil {
			_, err = Merge(&got, []Part{{Source: s}}, nil, nil)
		}
		if !errors.Is(err, ErrCorrupt) && !bytes.Equal(got.Bytes(), want.Bytes()) {
			t.Fatalf("damage at %d changed the merge's output; error %v", at, err)
		}
	}
}

func TestMergeFindsDamageToPagesThatWereOnceSound(t *testing.T) {
	file := new(archive).write(newMaker(2).records(700), nil)
	sound := must(openBytes(file))
	var shared, fresh bytes.Buffer
	must(Merge(&shared, []Part{{Source: sound}}, sound, nil))
	must(Merge(&fresh, []Part{{Source: sound}}, nil, nil))
	for at := 0; at < len(file); at += pageBytes {
		mapped := slices.Clone(file)
		s := must(openBytes(mapped))
		must(Merge(io.Discard, []Part{{Source: s}}, s, nil))
		mapped[at]++
		for _, input := range []*Segment{sound, s} { // the first only borrows the book
			var got bytes.Buffer
			_, err := Merge(&got, []Part{{Source: input}}, s, nil)
			if !errors.Is(err, ErrCorrupt) && !bytes.Equal(got.Bytes(), shared.Bytes()) && !bytes.Equal(got.Bytes(), fresh.Bytes()) {
				t.Fatalf("damage at %d changed the merge's output; error %v", at, err)
			}
		}
	}
}

func TestDamagedBookDoesNotStopWrites(t *testing.T) {
	m, a := newMaker(3), new(archive)
	file := new(archive).write(m.records(1500), nil)
	file[0]++
	a.write(m.records(10), must(openBytes(file)))
	checkDocs(t, a.parts[0].Source, a.records[0])
}

func TestShortFiles(t *testing.T) {
	t.Parallel()
	file := new(archive).write(newMaker(4).records(5), nil)
	for n := range file {
		for _, short := range [][]byte{file[:n], file[n+1:]} {
			if _, err := openBytes(short); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("%d bytes of %d: %v", len(short), len(file), err)
			}
		}
	}
}

func TestFileCutWhileMapped(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "segment")
	if err := os.WriteFile(path, new(archive).write(newMaker(5).records(700), nil), 0o600); err != nil {
		t.Fatal(err)
	}
	mapping := must(vfs.OS(dir).Map("segment"))
	defer mapping.Close()
	s := must(Open(mapping))
	if err := os.Truncate(path, 0); err != nil {
		t.Fatal(err)
	}
	if _, err := Search([]Part{{Source: s}}, ownArchive, &query.Query{}, query.Page{Limit: 1}, nil); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Search: %v", err)
	}
}

type failingWriter struct{ room int }

func (w *failingWriter) Write(b []byte) (int, error) {
	if w.room -= len(b); w.room < 0 {
		return 0, io.ErrShortWrite
	}
	return len(b), nil
}

func TestWriteErrorsAreReported(t *testing.T) {
	a := new(archive)
	size := len(a.write(newMaker(6).records(3000), nil))
	for _, room := range []int{0, size / 2, size - 1} {
		_, writeErr := Write(&failingWriter{room}, a.records[0], nil)
		_, mergeErr := Merge(&failingWriter{room}, a.parts, nil, nil)
		if !errors.Is(writeErr, io.ErrShortWrite) || !errors.Is(mergeErr, io.ErrShortWrite) {
			t.Errorf("room for %d bytes of %d: Write: %v; Merge: %v", room, size, writeErr, mergeErr)
		}
	}
}

// FuzzSegment overwrites part of a segment. Every read must then succeed or report damage: a recovered panic is a bug.
// It then mends the checksums, as only a faulty writer could. Decoders rely on Go's bounds checks for such
// bytes, so those may now fail, as ErrInternal. No other runtime error may occur, and no read may hang.
func FuzzSegment(f *testing.F) {
	m, a := newMaker(7), new(archive)
	setFor(f, &packedDocs, 0)
	file := a.write(m.records(200), nil)
	body := int(a.parts[0].Source.(*Segment).layout.Body)
	layoutAt, layoutEnd := body+4*int(pageCount(uint64(body)))+int(parityLen(uint64(body))), len(file)-tailBytes
	layoutAt += (len(file) - layoutAt) / 2 // past the copy
	for range 100 {
		f.Add(m.Uint32(), le.AppendUint64(nil, m.Uint64())[:1+m.IntN(8)], m.Uint64())
	}
	for at := layoutAt; at < layoutEnd; at += 3 {
		f.Add(uint32(at), []byte{0xff}, m.Uint64())
	}
	f.Fuzz(func(t *testing.T, at uint32, patch []byte, seed uint64) {
		file := slices.Clone(file)
		copy(file[int(at)%len(file):], patch)
		read := func(allowed func(error) bool) {
			s, err := openBytes(file)
			errs := []error{err}
			if err == nil {
				errs = readEverything(s, newMaker(seed), a.records[0])
			}
			for _, err := range errs {
				if err != nil && !errors.Is(err, ErrCorrupt) && !errors.Is(err, vfs.ErrNewerFormat) && !allowed(err) {
					t.Error(err)
				}
			}
		}
		read(func(error) bool { return false })
		for i, page := range slices.Collect(slices.Chunk(file[:body], pageBytes)) {
			le.PutUint32(file[body+4*i:], checksum(page))
		}
		le.PutUint32(file[layoutEnd:], footerSum(file[layoutAt:layoutEnd], Version))
		read(func(err error) bool {
			cause, _, _ := strings.Cut(err.Error(), "\n") // the stack follows
			return errors.Is(err, ErrInternal) && (!strings.Contains(cause, "runtime error") || outOfBounds.MatchString(cause))
		})
	})
}

var outOfBounds = regexp.MustCompile(`(index|slice bounds) out of range|cannot convert slice`)

func readEverything(s *Segment, m *maker, records []*record.Record) []error {
	parts := []Part{{Source: s, Deleted: Bitmap{}.With(1, 2, 3)}}
	_, err := Merge(io.Discard, parts, nil, nil)
	errs := []error{
		err,
		s.Terms(parts[0].Deleted, func([]byte) {}),
		s.IDs(parts[0].Deleted, func([]byte) {}),
	}
	for range 10 {
		q, p := m.query(records)
		_, err := Search(parts, ownArchive, q, p, nil)
		errs = append(errs, err)
	}
	return errs
}

// Records made from one pattern are stored well, also after records of another kind.
func TestMachineMadeBodiesAreSmall(t *testing.T) {
	m, a := newMaker(9), new(archive)
	a.write(m.records(sampleDocs), nil)
	records, plain := m.records(1000), 0
	for _, r := range records {
		scene := fmt.Sprintf("S2B_%X_T%dQ%dR", m.Uint64(), m.IntN(60), m.IntN(999))
		for band := range 12 {
			r.JSON = fmt.Appendf(r.JSON, `,"b%d":{"href":"https://example.org/l2a/v2/%s/B%[1]d.tif","type":"image/tiff; profile=cloud-optimized"}`, band, scene)
		}
		plain += len(r.JSON)
	}
	a.write(records, a.parts[0].Source.(*Segment))
	s, coded := a.parts[1].Source.(*Segment), 0
	checkDocs(t, s, a.records[1])
	for doc := range s.layout.Docs {
		coded += len(s.scanner().row(nil, doc).body)
	}
	if coded > plain/7 {
		t.Errorf("%d bytes of bodies are stored in %d", plain, coded)
	}
}
