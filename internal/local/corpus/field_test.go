package corpus

import (
	"slices"
	"testing"
)

func TestFieldArchivesHaveTheirTraits(t *testing.T) {
	c := mustNew(t, Spec{Name: Field, Seed: 4, Archives: 1000, Records: 1e8})
	var roaming, misplacing int
	for _, a := range c.Members {
		if a.Reach == Roaming {
			roaming++
		}
		if a.misplaceRate >= 1e-4 && a.misplaceRate <= 1e-2 {
			misplacing++
		}
		if large := a.Size >= 200_000; large != (len(a.stations) > 0) {
			t.Errorf("an archive of %d records has %d stations", a.Size, len(a.stations))
		}
	}
	if roaming < 130 || roaming > 200 || misplacing < 700 {
		t.Errorf("%d archives roam, and %d misplace records", roaming, misplacing)
	}
	if _, err := New(Spec{Name: "feild", Seed: 1, Archives: 1, Records: 1}); err == nil {
		t.Error("an unknown name was accepted")
	}
}

func TestFieldRecordsHaveTheirTraits(t *testing.T) {
	const records = 300_000
	c := mustNew(t, Spec{Name: Field, Seed: 4, Archives: 100, Records: records})
	var onSubject, named, citing, far, future int
	c.each(func(r *Record) {
		if slices.ContainsFunc(r.Words, func(w Word) bool { return w.isOf(r.Subject) }) {
			onSubject++
		}
		switch at := slices.IndexFunc(r.Words, Word.IsPlaceName); {
		case at >= 0 && r.Words[at] == PlaceName(r.Bay):
			named++
		case at >= 0:
			citing++
		}
		if len(r.Footprint.Points) > 0 && r.Footprint.Points[0].Degrees(c.Bays[r.Bay].Centre) > 5 {
			far++
		}
		if r.Start > Present {
			future++
		}
	})
	if onSubject < 0.95*records || named < 0.25*records || citing < 0.01*records || citing > named/10 || far < 100 || far > 0.01*records || future == 0 {
		t.Errorf("%d on their subject, %d name their bay, %d only another, %d misplaced, %d in the future", onSubject, named, citing, far, future)
	}
}

func (w Word) isOf(subject int) bool {
	n := w - firstSubjectRank
	return n < subjects*wordsPerSubject && int(n%subjects) == subject
}

func TestOccasionTellsWhichRecordsAreAwayFromTheirBay(t *testing.T) {
	c := mustNew(t, Spec{Name: Field, Seed: 4, Archives: 100, Records: 1e6})
	var quick, whole Record
	misplaced := 0
	for i := range 200_000 {
		v := Version{Key: Key{Archive: i % 100, Index: uint64(i / 100)}}
		wrong := c.Occasion(&quick, v)
		if c.Locate(&whole, v); quick.Bay != whole.Bay || quick.Start != whole.Start || quick.End != whole.End {
			t.Fatalf("%v: %+v, but %+v in full", v, quick, whole)
		}
		if wrong {
			misplaced++
		} else if points := whole.Footprint.Points; len(points) > 0 && points[0].Degrees(c.Bays[whole.Bay].Centre) > 5 {
			t.Errorf("%v is at %v, far from its bay", v, points[0])
		}
	}
	if misplaced < 100 || misplaced > 1000 {
		t.Errorf("%d of 200,000 records are misplaced", misplaced)
	}
}
