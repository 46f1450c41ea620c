package corpus

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/peterstace/simplefeatures/geom"
)

func mustNew(t testing.TB, spec Spec) *Corpus {
	t.Helper()
	c, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func (c *Corpus) each(visit func(*Record)) {
	var r Record
	for number, a := range c.Members {
		for index := range uint64(a.Size) {
			c.Fill(&r, Version{Key: Key{number, index}})
			visit(&r)
		}
	}
}

func TestAFirstArchiveHasItsSizeAndTheOthersTheRest(t *testing.T) {
	c, err := New(Spec{Archives: 9, Records: 1000, First: 900})
	if err != nil {
		t.Fatal(err)
	}
	var sum int64
	for _, a := range c.Members {
		sum += a.Size
	}
	if len(c.Members) != 9 || c.Members[0].Size != 900 || sum != 1000 {
		t.Errorf("the first of %d has %d of %d", len(c.Members), c.Members[0].Size, sum)
	}
	for _, spec := range []Spec{{Archives: 9, Records: 1000, First: 993}, {Archives: 1, Records: 9, First: 9}, {Archives: 9, Records: 1000, First: -1}} {
		if _, err := New(spec); err == nil {
			t.Errorf("%+v was taken", spec)
		}
	}
}

func TestSizesAreSkewedAndAddUp(t *testing.T) {
	c := mustNew(t, Spec{Name: Field, Seed: 1, Archives: 1000, Records: 1e9})
	var sum, largest int64
	for _, a := range c.Members {
		sum, largest = sum+a.Size, max(largest, a.Size)
	}
	if sum != 1e9 || largest < 4e7 || largest > 7e7 {
		t.Errorf("%d records, %d in the largest archive", sum, largest)
	}
	if _, err := New(Spec{Name: Field, Seed: 1, Archives: 10, Records: 9}); err == nil {
		t.Error("an empty archive was accepted")
	}
}

func TestRecordsAreValidRepeatableAndOfEveryShape(t *testing.T) {
	c, twin := mustNew(t, Spec{Name: Field, Seed: 2, Archives: 40, Records: 20_000}), mustNew(t, Spec{Name: Field, Seed: 2, Archives: 40, Records: 20_000})
	shapes, words := map[string]int{}, 0
	c.each(func(r *Record) {
		var again Record
		twin.Fill(&again, r.Version)
		line := c.AppendJSON(nil, r)
		if !slices.Equal(line, twin.AppendJSON(nil, &again)) {
			t.Fatalf("a second corpus differs at %s", line)
		}
		var feature struct {
			ID       string
			Geometry *geom.Geometry // validated as it is read
		}
		if err := json.Unmarshal(line, &feature); err != nil {
			t.Fatalf("%v in %s", err, line)
		}
		if index, ok := c.Members[r.Archive].Index(feature.ID); !ok || index != r.Index {
			t.Fatalf("id %s leads to index %d, not %d", feature.ID, index, r.Index)
		}
		shape := "null"
		if feature.Geometry != nil {
			shape = feature.Geometry.Type().String()
		}
		shapes[shape]++
		words += len(r.Words)
	})
	if len(shapes) != 8 || (words+10_000)/20_000 != wordsPerRecord {
		t.Errorf("%d words, shapes %v", words, shapes)
	}
}

func TestPlacesAreValidPolygons(t *testing.T) {
	bays, _ := layBays()
	if len(bays) < 3500 {
		t.Errorf("only %d bays", len(bays))
	}
	for _, place := range append(bays, Seas...) {
		shape, err := geom.UnmarshalGeoJSON(Part{Kind: Patch, Points: place.Outline}.AppendJSON(nil))
		if err != nil || !shape.IsCCW() {
			t.Errorf("%q at %v is clockwise or invalid: %v", place.Name, place.Centre, err)
		}
	}
	var places geom.GeoJSONFeatureCollection
	if err := json.Unmarshal(PlacesJSON(), &places); err != nil {
		t.Error(err)
	}
}

func TestSpellingsDiffer(t *testing.T) {
	seen := map[string]Word{}
	for word := Word(1); word < 520_000; word++ {
		if other, ok := seen[word.String()]; ok {
			t.Errorf("ranks %d and %d are both %q", other, word, word)
		}
		seen[word.String()] = word
	}
	for bay := range 5000 {
		name := PlaceName(bay).String()
		if _, ok := seen[name]; ok {
			t.Errorf("the name of bay %d, %q, is another word too", bay, name)
		}
		seen[name] = PlaceName(bay)
	}
	if slices.Contains(keywords, 0) || len(Instruments) > 32 {
		t.Error("a tag cannot be represented")
	}
}

// Words past the knee grow with the 1/1.9th power of the records and labels in proportion, so these counts
// stand for over 5 million in 50 million records.
func TestVocabularyKeepsGrowing(t *testing.T) {
	seen, labels := map[Word]bool{}, 0
	mustNew(t, Spec{Name: Standard, Seed: 3, Archives: 1, Records: 200_000}).each(func(r *Record) {
		for _, word := range r.Words {
			if word.IsLabel() {
				labels++
			} else {
				seen[word] = true
			}
		}
	})
	if len(seen) < 130_000 || labels < 11_000 {
		t.Errorf("%d ranked words and %d labels", len(seen), labels)
	}
}

func TestDemoQueryHasMatches(t *testing.T) {
	const since2022 = 1640995200
	for seed := range uint64(5) {
		c, matches := mustNew(t, Spec{Name: Standard, Seed: seed, Archives: 24, Records: 50_000}), 0
		bay, erosion := c.Bays[c.Chesapeake()], English("erosion")
		c.each(func(r *Record) {
			if r.End >= since2022 && slices.Contains(r.Words, erosion) && slices.ContainsFunc(r.Footprint.Points, bay.Outline.Holds) {
				matches++
			}
		})
		t.Log(seed, matches)
		if bay.Name != "Chesapeake Bay" || matches < 3 {
			t.Errorf("seed %d: %d matches in %s", seed, matches, bay.Name)
		}
	}
}

func BenchmarkFill(b *testing.B) {
	c := mustNew(b, Spec{Name: Field, Seed: 1, Archives: 1, Records: 5e7})
	var r Record
	for i := uint64(0); b.Loop(); i++ {
		c.Fill(&r, Version{Key: Key{0, i % 5e7}})
	}
}

func BenchmarkFillAndJSON(b *testing.B) {
	c := mustNew(b, Spec{Name: Field, Seed: 1, Archives: 1, Records: 5e7})
	var r Record
	var line []byte
	for i := uint64(0); b.Loop(); i++ {
		c.Fill(&r, Version{Key: Key{0, i % 5e7}})
		line = c.AppendJSON(line[:0], &r)
	}
	b.SetBytes(int64(len(line)))
}

func TestCappedSizesAddUp(t *testing.T) {
	spec := Spec{Archives: 1000, Records: 10_000_000_000, Most: 55_000_000}
	c, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	var sum, capped int64
	for _, m := range c.Members {
		if sum += m.Size; m.Size == spec.Most {
			capped++
		} else if m.Size > spec.Most+int64(spec.Archives) {
			t.Errorf("an archive has %d records", m.Size)
		}
	}
	if sum != spec.Records || capped < 10 {
		t.Errorf("%d records, and %d archives at the cap", sum, capped)
	}
}
