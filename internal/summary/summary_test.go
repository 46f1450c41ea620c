package summary

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewater/internal/model/geo"
	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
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

func TestMergedSummariesAreThatOfAllTheirRecords(t *testing.T) {
	for seed := range uint64(5) {
		rng := rand.New(rand.NewPCG(seed, 0))
		records := someRecords(rng, 6000)
		var sources []Source
		for part := range slices.Chunk(records, 1+rng.IntN(2000)) {
			sources = append(sources, Source{LoadOutline: func() (*Summary, error) { return ReadOutline(stored(t, OutlineOf(part))) }})
		}
		merged, err := UnionOfOutlines(sources)
		if whole := OutlineOf(records); err != nil || !bytes.Equal(merged.Cells.Append(nil), whole.Cells.Append(nil)) || !slices.Equal(merged.Instruments, whole.Instruments) {
			t.Fatalf("seed %d: the two differ: %v", seed, err)
		}
		for _, r := range records {
			if len(merged.Steps) > MaxSteps || merged.Steps.lack(record.Span{Start: r.Sort, End: r.Sort}) {
				t.Fatalf("seed %d: none of %d steps has %v", seed, len(merged.Steps), r.Sort)
			}
		}
	}
}

func TestASourceGivesOnlyTheRecordsAfterASequence(t *testing.T) {
	records := someRecords(rand.New(rand.NewPCG(1, 0)), 10)
	s := Source{Newest: 9, Parse: func(yield func(*record.Record, uint64)) error {
		for seq, r := range records { // that of the first is not known
			yield(r, uint64(seq))
		}
		return nil
	}}
	for after, want := range map[uint64]int64{0: 10, 6: 4, 9: 0} {
		var got int64
		if err := s.Runs(after, func(run entry.Run) error { got += run.Records(); return nil }); err != nil || got != want {
			t.Errorf("after %d: %d records, %v", after, got, err)
		}
	}
}

// The keys of tags are stored, so they may change only with the versions.
func TestKeysArePinned(t *testing.T) {
	if got, want := fmt.Sprintf("%x %x", SectionVersion, Shortened(entry.WordKey("erosion"))), "201020206 44b8bc8183000000"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// The hash is of what release 0.3.0 stores for these records.
func TestAReleasedSummaryIsPinned(t *testing.T) {
	stored := AsReleased(someRecords(rand.New(rand.NewPCG(1, 0)), 6000))
	if got := fmt.Sprintf("%x", stored[len(stored)-16:]); got != "fc9d4ded72891e679bdbe96b391c21f5" || !Intact(stored) {
		t.Errorf("its hash is %s", got)
	}
}

func FuzzReadOutline(f *testing.F) {
	sound, _ := io.ReadAll(stored(f, OutlineOf(someRecords(rand.New(rand.NewPCG(1, 0)), 4))))
	f.Add(sound)
	f.Fuzz(func(t *testing.T, b []byte) {
		if s, err := ReadOutline(io.NewSectionReader(bytes.NewReader(b), 0, int64(len(b)))); err == nil && len(Union(s, s).Steps) > MaxSteps {
			t.Error("a union has too many steps")
		}
	})
}
