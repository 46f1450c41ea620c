package summary

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/summary/cells"
)

func someRecords(rng *rand.Rand, n int) (records []*record.Record) {
	for range n {
		text := make([]string, rng.IntN(40))
		for i := range text {
			text[i] = fmt.Sprint("word", int(rng.ExpFloat64()*rng.ExpFloat64()*300))
		}
		at := record.Time(rng.Int64N(2e15) - 1e15)
		if rng.IntN(2) == 0 { // many records share their ends, or their whole spans
			at = record.Time(1000+rng.IntN(40)) * 1e12
		}
		r := &record.Record{
			ID: fmt.Sprint("r-", rng.IntN(1e6)), Text: strings.Join(text, " "), Tags: []string{record.InstrumentTerm(fmt.Sprint(rng.IntN(5)))},
			Sort: at, Span: record.Span{Start: at, End: at + record.Time(rng.IntN(2))*1e12}, Shape: geo.Point(rng.NormFloat64()/4, 50),
		}
		switch rng.IntN(30) {
		case 0:
			r.Shape = nil
		case 1:
			r.Shape, _ = geo.BoxShape(-rng.Float64()*3, 50, 0.1, 50.3)
		}
		records = append(records, r)
	}
	return records
}

func stored(t testing.TB, s *Summary) *io.SectionReader {
	var b bytes.Buffer
	if err := s.Write(&b); err != nil {
		t.Fatal(err)
	}
	return io.NewSectionReader(bytes.NewReader(b.Bytes()), 0, int64(b.Len()))
}

type known struct {
	time record.Time
	uses string
}

func keysOf(t testing.TB, s *Summary) map[Key]known {
	keys, last := map[Key]known{}, Key(0)
	if err := s.Keys(func(e Entry) bool {
		if e.Key <= last {
			t.Fatalf("%#x follows %#x", e.Key, last)
		}
		keys[e.Key], last = known{e.Time, string(e.Uses)}, e.Key
		return true
	}); err != nil {
		t.Fatal(err)
	}
	return keys
}

func TestMergedSummariesAreThatOfAllTheirRecords(t *testing.T) {
	for seed := range uint64(5) {
		rng := rand.New(rand.NewPCG(seed, 0))
		records := someRecords(rng, 6000)
		var b Builder
		for part := range slices.Chunk(records, 1+rng.IntN(2000)) {
			if err := b.Merge(stored(t, Of(part))); err != nil {
				t.Fatal(err)
			}
		}
		merged, err := Read(stored(t, b.Summary()))
		if err != nil {
			t.Fatal(err)
		}
		whole := Of(records)
		if !maps.Equal(keysOf(t, merged), keysOf(t, whole)) || !bytes.Equal(merged.Cells.Append(nil), whole.Cells.Append(nil)) ||
			!bytes.Equal(merged.Unkeyed().Append(nil), whole.Unkeyed().Append(nil)) || !slices.Equal(merged.Instruments, whole.Instruments) {
			t.Fatalf("seed %d: the two differ", seed)
		}
	}
}

func TestEveryRecordIsKeyedOrSaidNotToBe(t *testing.T) {
	records := someRecords(rand.New(rand.NewPCG(9, 0)), builderRecords+3000)
	var b Builder
	for _, r := range records {
		b.Add(0, r)
	}
	s := b.Summary()
	var usage Usage
	keys, unkeyed, placed := keysOf(t, s), s.Unkeyed().List(1000), 0
	for _, r := range records {
		if i := slices.IndexFunc(s.Steps, func(step record.Span) bool { return step.Start <= r.Sort && r.Sort <= step.End }); i < 0 {
			t.Fatalf("no step has %v", r.Sort)
		}
		for word := range r.Words() {
			_, prefix := keys[PrefixKey(word)]
			term, ok := keys[TermKey(word)]
			usage.Set(Uses(term.uses))
			if !ok || !prefix || !slices.ContainsFunc(usage.Spans(), func(s record.Span) bool { return s.Union(r.Span) == s }) {
				t.Fatalf("%q of %+v has the spans %v", word, r, usage.Spans())
			}
			if r.Shape == nil {
				continue
			}
			box := r.Shape.Bounds()
			corner := geo.Box{West: box.East, South: box.North, East: box.East, North: box.North}
			places, _ := cells.AppendPlaces(nil, corner, 1)
			if k, ok := keys[TermKey(word).At(places[0])]; ok && k.time >= r.Span.End {
				continue
			}
			region, _ := geo.NewRegion(geo.Point(corner.West, corner.South))
			search := cells.NewSearch(region, r.Span)
			if last, ok := search.LatestIn(unkeyed); !ok || last < r.Span.End {
				t.Fatalf("%q of %+v is neither keyed by its place nor under an unkeyed cell", word, r)
			}
		}
	}
	for k := range keys {
		if k.Kind() == Placed {
			placed++
		}
	}
	if most := 12 * maxDepth * 2; placed == 0 || placed > most || len(s.Steps) > MaxSteps {
		t.Errorf("%d words are keyed in a dozen places, and there are %d steps", placed, len(s.Steps))
	}
}

func TestWordsOfAPhraseAreEachOthersNeighbours(t *testing.T) {
	for text, phrases := range map[string]string{
		"old sea wall\nkelp":   "old sea,sea wall",
		"on Martha's Vineyard": "on marthas,on martha,martha s,s vineyard,marthas vineyard",
		"O'Brien's l'érosion":  "obrien lerosion,briens erosion,o brien",
		"漂砂":                   "漂 砂",
	} {
		var fields []string
		for field := range strings.SplitSeq(text, "\n") {
			fields = append(fields, string(words.Append(nil, field)))
		}
		keys := keysOf(t, Of([]*record.Record{{Text: strings.Join(fields, "\n")}}))
		neighbours := func(word string) Neighbours {
			var u Usage
			u.Set(Uses(keys[TermKey(word)].uses))
			return u.Neighbours
		}
		for phrase := range strings.SplitSeq(phrases, ",") {
			if a, b, _ := strings.Cut(phrase, " "); neighbours(a)&After(TermKey(b)) == 0 || neighbours(b)&Before(TermKey(a)) == 0 {
				t.Errorf("%q lacks %q", text, phrase)
			}
		}
		if len(fields) > 1 && (neighbours("kelp") != 0 || neighbours("wall") != Before(TermKey("sea"))) {
			t.Error("words of two fields are neighbours")
		}
	}
}

func TestWordsWithOneKeyEachHaveTheirPrefixes(t *testing.T) {
	const a, b = "essbmfgm", "snuchiwu"
	keys := keysOf(t, Of([]*record.Record{{Text: a + " " + b}}))
	if _, ok := keys[PrefixKey(b)]; TermKey(a) != TermKey(b) || !ok {
		t.Error("the words' keys differ, or the second has no prefixes")
	}
}

func TestANameFollowsTheContent(t *testing.T) {
	records := someRecords(rand.New(rand.NewPCG(1, 0)), 50)
	name := func(records []*record.Record) Name {
		n, err := NameOf(stored(t, Of(records)))
		if err != nil {
			t.Fatal(err)
		}
		return n
	}
	if name(records) != name(slices.Clone(records)) || name(records) == name(records[1:]) || name(nil) == (Name{}) {
		t.Error("two summaries share a name, or one has two")
	}
}

// The keys' hashes are stored, so they may change only with the versions.
func TestKeysArePinned(t *testing.T) {
	got := fmt.Sprintf("%x %x %x %x %x", SectionVersion, TermKey("erosion"), TermKey("erosion").At(12345), PrefixKey("erosio"), IDKey("r-1207"))
	if want := "201020206 44b8bc8183000000 4d66acc230403039 5351c49070800000 19a75bf4a4c00000"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func FuzzRead(f *testing.F) {
	sound, _ := io.ReadAll(stored(f, Of(someRecords(rand.New(rand.NewPCG(1, 0)), 4))))
	f.Add(sound)
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := Read(io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b))))
		if err != nil {
			return
		}
		keys := 0
		_ = Union(s, s).Keys(func(e Entry) bool {
			new(Usage).Set(e.Uses)
			keys++
			return true
		})
		if keys > len(b) {
			t.Errorf("%d keys from %d bytes", keys, len(b))
		}
	})
}
