package mix

import (
	"encoding/json"
	"math"
	"reflect"
	"testing"

	"tidewater/internal/local/corpus"
)

func mustMix(t testing.TB, name string, archives int, records int64, recipe string) *Mix {
	t.Helper()
	c, err := corpus.New(corpus.Spec{Name: name, Seed: 1, Archives: archives, Records: records})
	if err != nil {
		t.Fatal(err)
	}
	m, err := New(c, recipe, 7)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func wantShare(t *testing.T, what string, part, whole int, want float64) {
	t.Helper()
	if got := float64(part) / float64(whole); math.Abs(got-want) > 0.15*want {
		t.Errorf("%s: %.3f, want %.3f", what, got, want)
	}
}

func TestStandardMixHasItsShares(t *testing.T) {
	const n = 30_000
	m, seen, counts := mustMix(t, corpus.Standard, 1000, 1e8, "standard"), map[string]int{}, 0
	for i := range uint64(n) {
		q := m.Query(i)
		seen[q.Kind]++
		if q.Count {
			counts++
		}
		for _, word := range q.Words {
			if q.Kind == "bay" && (word < firstBayRank || word > lastBayRank || len(q.Words) > 2) {
				t.Fatalf("bay query with ranks %d", q.Words)
			}
		}
	}
	wantShare(t, "counts", counts, n, 0.3)
	for kind, want := range map[string]float64{"bay": 0.7, "area": 0.1, "rare": 0.05, "phrase": 0.05, "prefix": 0.05, "sea": 0.04, "everywhere": 0.01} {
		wantShare(t, kind, seen[kind], n, want)
	}
}

func TestEveryMixIsRepeatableJSONEvenOnOneRecord(t *testing.T) {
	for _, name := range Names() {
		for _, m := range []*Mix{mustMix(t, corpus.Field, 1, 1, name), mustMix(t, corpus.Field, 30, 1e6, name), mustMix(t, corpus.Standard, 1, 1, name)} {
			for i := range uint64(50) {
				if body := m.Query(i).AppendJSON(nil, `,"min_coverage":0`); !json.Valid(body) || !reflect.DeepEqual(m.Query(i), m.Query(i)) {
					t.Fatalf("%s: %s", name, body)
				}
			}
		}
	}
}

func TestBadRecipesAreRefused(t *testing.T) {
	c := mustMix(t, corpus.Standard, 1, 1, "bay").corpus
	for _, recipe := range []string{"", "nope", "bay:0", "bay:x", "bay,"} {
		if _, err := New(c, recipe, 1); err == nil {
			t.Errorf("%q was accepted", recipe)
		}
	}
}

func TestWritesHaveTheirSharesAndUniqueStamps(t *testing.T) {
	const requests = 5000
	m := mustMix(t, corpus.Standard, 100, 1e6, "standard")
	stamps, inserts, deletes := map[int64]bool{}, 0, 0
	writers := []*Writer{m.Writer(0, 2), m.Writer(1, 2)}
	for i := range requests {
		write := writers[i%2].Next(corpus.Present*1e6 + int64(i))
		for _, v := range write.Versions {
			if stamps[v.Stamp] || !m.corpus.Members[v.Archive].Live {
				t.Fatalf("%+v repeats a stamp or goes to a closed archive", v)
			}
			stamps[v.Stamp] = true
			if write.Delete {
				deletes++
			} else if v.Index == uint64(v.Stamp) {
				inserts++
			}
		}
	}
	wantShare(t, "records a request", len(stamps), requests, m.RecordsPerWrite())
	wantShare(t, "deletes", deletes, len(stamps), 0.03)
	wantShare(t, "replacements", len(stamps)-inserts-deletes, len(stamps), 0.12)
}

func BenchmarkStandardQuery(b *testing.B) {
	m := mustMix(b, corpus.Standard, 1000, 1e8, "standard")
	var body []byte
	for i := uint64(0); b.Loop(); i++ {
		body = m.Query(i).AppendJSON(body[:0], "")
	}
}
