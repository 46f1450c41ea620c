package entry_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/model/words"
	"tidewater/internal/summary/cells"
	"tidewater/internal/summary/entry"
	"tidewater/internal/summary/entry/entrytest"
)

// inPieces returns the run of some records by way of a random tree of merges.
func inPieces(t *testing.T, rng *rand.Rand, records []*record.Record) entry.Run {
	if rng.IntN(3) == 0 || len(records) < 2 {
		return entrytest.Run(records)
	}
	var parts []entry.Run
	for piece := range slices.Chunk(records, 1+len(records)/(2+rng.IntN(3))) {
		parts = append(parts, inPieces(t, rng, piece))
	}
	var file bytes.Buffer
	joined, err := entry.Join(parts...)
	if err := errors.Join(err, entry.Merge(&file, parts...)); err != nil || !bytes.Equal(joined, file.Bytes()) {
		t.Fatalf("a merge into a file differs: %v", err)
	}
	return joined
}

func visited(e *entry.Entry, square cells.Square, s entry.Span) bool {
	return slices.ContainsFunc(e.Visits, func(v entry.Visit) bool { return v.Square == square && v.Since <= s.Start && s.End <= v.Time }) ||
		square != square.Wider() && visited(e, square.Wider(), s)
}

func TestEntriesCoverEachRecordHoweverTheyWereMergedOrCoarsened(t *testing.T) {
	for seed := range uint64(30) {
		rng := rand.New(rand.NewPCG(seed, 0))
		records := entrytest.Records(rng, 1+rng.IntN(1<<rng.IntN(13)))
		run := inPieces(t, rng, records)
		entries := entrytest.Entries(run)
		if run.Records() != int64(len(records)) || run.Len() != len(entries) || entries[entry.EmptyKey(0)].Records != run.Records() {
			t.Fatalf("seed %d: %d records and %d entries are counted", seed, run.Records(), run.Len())
		}
		for _, e := range entries {
			most := 18 << (seed % 2 * 20)
			if e.Coarsen(most); len(e.Visits) > most {
				t.Fatalf("seed %d: %d visits are left", seed, len(e.Visits))
			}
		}
		for _, r := range records {
			span, words := entry.Span{Start: entry.Floor(r.Span.Start), End: entry.Ceiling(r.Span.End)}, slices.Collect(r.Words())
			var badges [1 << entry.BadgeBits]int // how many words have the record with each
			for i, word := range words {
				e := entries[entry.WordKey(word)]
				for at, s := range e.Spans {
					own := badges[s.Badge:][:1]
					if e.CoversEarlier(at) && s.Start <= span.Start && span.End <= s.End {
						own = badges[:]
					} else if s.Start != span.Start || s.End != span.End {
						continue
					}
					for badge := range own {
						if own[badge] == i {
							own[badge]++
						}
					}
				}
				unvisited := func(s cells.Square) bool { return !visited(e, s, span) }
				switch {
				case !slices.Contains(badges[:], i+1), r.Shape != nil && slices.ContainsFunc(cells.AppendSquares(nil, r.Shape.Bounds()), unvisited),
					i > 0 && !e.Neighbours.Has(entry.Before(entry.WordKey(words[i-1]))),
					i+1 < len(words) && !e.Neighbours.Has(entry.After(entry.WordKey(words[i+1]))),
					len(word) >= entry.MinPrefix && entries[entry.PrefixKey(word[:entry.MinPrefix+rng.IntN(len(word)-entry.MinPrefix+1)])] == nil,
					entries[entry.IDKey(r.ID)] == nil:
					t.Fatalf("seed %d: %+v hides %q of %+v", seed, e, word, r)
				}
			}
		}
	}
}

func TestAWordKeepsTheSpansOfItsLastRecords(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	var records []*record.Record
	for _, second := range rng.Perm(500) {
		at := record.Time(second * 1e6)
		records = append(records, &record.Record{Text: "kelp", Sort: at, Span: record.Span{Start: at, End: at}})
	}
	for _, run := range []entry.Run{entrytest.Run(records), inPieces(t, rng, records)} {
		spans := entrytest.Entries(run)[entry.WordKey("kelp")].Spans
		if len(spans) != entry.FewSpans || spans[30].Start != 469 || spans[31].End != 468 || spans[31].Start != 0 {
			t.Errorf("%v", spans)
		}
	}
}

func TestTermsWithOneKeyShareAnEntry(t *testing.T) {
	var p entry.Postings
	for _, r := range entrytest.Records(rand.New(rand.NewPCG(1, 0)), 2) {
		p.AddTerm("kelpie", true, []uint32{p.AddRecord(r, 1)}, entry.Neighbours{})
	}
	p.AddTerm("kelpy", true, []uint32{0}, entry.Neighbours{})
	entries := entrytest.Entries(p.Run())
	if e := entries[entry.WordKey("kelpie")]; len(e.Spans) != 2 || entries[entry.PrefixKey("kelpi")] == nil || entries[entry.PrefixKey("kelpy")] == nil {
		t.Errorf("%+v, among %d entries", e, len(entries))
	}
}

func TestDamageToAnyByteOfARunIsFound(t *testing.T) {
	sound := entrytest.Run(entrytest.Records(rand.New(rand.NewPCG(1, 0)), 20))
	for at := range sound {
		data := bytes.Clone(sound)
		data[at] ^= 4
		run, err := entry.CheckRun(data)
		if err == nil {
			err = entry.Merge(io.Discard, run)
		}
		if !errors.Is(err, entry.ErrDamaged) {
			t.Fatalf("byte %d: %v", at, err)
		}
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
		keys := entrytest.Entries(entrytest.Run([]*record.Record{{Text: strings.Join(fields, "\n")}}))
		neighbours := func(word string) entry.Neighbours { return keys[entry.WordKey(word)].Neighbours }
		for phrase := range strings.SplitSeq(phrases, ",") {
			if a, b, _ := strings.Cut(phrase, " "); !neighbours(a).Has(entry.After(entry.WordKey(b))) || !neighbours(b).Has(entry.Before(entry.WordKey(a))) {
				t.Errorf("%q lacks %q", text, phrase)
			}
		}
		if len(fields) > 1 && (neighbours("kelp").Count() != 0 || neighbours("wall").Count() != 1) {
			t.Error("words of two fields are neighbours")
		}
	}
}

// Keys are in other members' tiers, so they may change only with the version.
func TestKeysArePinned(t *testing.T) {
	got := fmt.Sprintf("%d %x %x %x", entry.Version, entry.WordKey("erosion"), entry.PrefixKey("erosio"), entry.IDKey("r-1207"))
	if want := "2 44b8bc81838be704 5351c49070779d59 19a75bf4a42e5dbe"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestABuilderKeepsNothingThroughAReset(t *testing.T) {
	rng, keep := rand.New(rand.NewPCG(1, 0)), func(keys []entry.Key) []entry.Key { return keys }
	var used, fresh entry.Builder
	used.AddSifted(entrytest.Records(rng, 20), keep)
	used.Reset()
	records := entrytest.Records(rng, 20)
	used.AddSifted(records, keep)
	if fresh.AddSifted(records, keep); !bytes.Equal(used.Run(), fresh.Run()) {
		t.Error("the runs differ")
	}
}
