package index

import (
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

func TestKeysFromPostingsCoverThoseOfTheLiveRecordsAndNoOthers(t *testing.T) {
	for seed := range uint64(20) {
		a := new(archive)
		s, without := must(openBytes(a.write(newMaker(seed).parsed(500), nil))), Bitmap{}
		var live []*record.Record
		for doc, r := range a.records[0] {
			if doc%3 == 0 {
				without = without.With(uint32(doc))
			} else {
				live = append(live, r)
			}
		}
		got := map[summary.Key]summary.Entry{}
		_ = must(Part{Source: s, Deleted: without}.Summary().Load()).Keys(func(e summary.Entry) bool { got[e.Key] = e; return true })
		_ = summary.Of(live).Keys(func(e summary.Entry) bool {
			var have, want summary.Usage
			mine, ok := got[e.Key]
			if delete(got, e.Key); ok && e.Key.Kind() == summary.Term {
				have.Set(mine.Uses)
				want.Set(e.Uses)
				want.Neighbours |= have.Neighbours // a word beside a shared position may have more
			}
			if !ok || mine.Time != e.Time || have != want {
				t.Fatalf("seed %d: key %x is missing or differs", seed, e.Key)
			}
			return true
		})
		if len(got) > 0 {
			t.Fatalf("seed %d: %d keys are of no live record", seed, len(got))
		}
	}
}
