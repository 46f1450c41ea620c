package sorted

import (
	"reflect"
	"testing"

	"tidewater/internal/local/corpus"
	"tidewater/internal/model/record"
)

func TestAFeedMakesWhatTheParserWould(t *testing.T) {
	for _, name := range []string{corpus.Field, corpus.Standard, corpus.Measured} {
		c, err := corpus.New(corpus.Spec{Name: name, Seed: 5, Archives: 40, Records: 1e9})
		if err != nil {
			t.Fatal(err)
		}
		for archive, a := range c.Members {
			f := &feed{maker: maker{Share: Share{Corpus: c, Archive: archive}}}
			var all []*record.Record
			for i := range 400 {
				f.numbers = append(f.numbers, uint32(a.Size*int64(i)/400))
				r, err := f.Record(i)
				if all = append(all, r); err != nil {
					t.Fatal(err)
				}
			}
			for i, got := range all {
				var made corpus.Record
				c.Fill(&made, f.version(f.numbers[i]))
				if want, err := record.Parse(c.AppendJSON(nil, &made)); err != nil || !reflect.DeepEqual(got, want) {
					t.Fatalf("%s: got %+v, want %+v: %v", name, got, want, err)
				}
			}
		}
	}
}
