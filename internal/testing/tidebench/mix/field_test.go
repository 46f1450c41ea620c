package mix

import (
	"reflect"
	"testing"

	"tidewater/internal/local/corpus"
)

func TestFieldSearchesHaveTheirLimitsAndCounts(t *testing.T) {
	const n = 10_000
	m, limits, counts := mustMix(t, corpus.Field, 1000, 1e8, corpus.Field), map[int]int{}, 0
	for i := range uint64(n) {
		q := m.Query(i)
		if limits[q.PageSize()]++; q.Count {
			counts++
		}
	}
	wantShare(t, "counts", counts, n, 0.1)
	wantShare(t, "pages of 10", limits[10], n, 0.8)
	wantShare(t, "pages of 100", limits[100], n, 0.05)
}

func TestFullEraSearchesAreSubjectSearchesThatEndEarlier(t *testing.T) {
	subject, fullEra := mustMix(t, corpus.Field, 10, 1e6, "subject"), mustMix(t, corpus.Field, 10, 1e6, "full-era")
	for i := range uint64(100) {
		want, got := subject.Query(i), fullEra.Query(i)
		if era := got.To * 1e6 >> 45; got.To <= got.From || (got.To+1)*1e6>>45 != era+1 || corpus.Present*1_000_000>>45 != era+1 {
			t.Fatalf("search %d runs from %d to %d, and not to the start of the newest era", i, got.From, got.To)
		}
		if want.Kind, want.To = got.Kind, got.To; !reflect.DeepEqual(got, want) {
			t.Fatalf("search %d is %+v, want %+v", i, got, want)
		}
	}
}

func TestFieldWritesAreMostlySingleAndDatedNow(t *testing.T) {
	const requests, now = 10_000, corpus.Present + 100*corpus.Day
	m := mustMix(t, corpus.Field, 100, 1e7, corpus.Field)
	writer := m.Writer(0, 1)
	var single, records, recent int
	var r corpus.Record
	for range requests {
		write := writer.Next(now * 1e6)
		if records += len(write.Versions); len(write.Versions) == 1 {
			single++
		}
		for _, v := range write.Versions {
			if m.corpus.Locate(&r, v); !write.Delete && r.End > now-corpus.Day && r.End <= now {
				recent++
			}
		}
	}
	wantShare(t, "records a request", records, requests, m.RecordsPerWrite())
	if single < 0.73*requests || single > 0.77*requests || recent*100 < 88*records || recent*100 > 92*records {
		t.Errorf("%d of %d requests have one record, and %d of %d records are dated now", single, requests, recent, records)
	}
}
