package summary

import (
	"bytes"
	"fmt"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/summary/entry"
)

func TestManyTermsAreSummarisedInPartsWithTheSameResult(t *testing.T) {
	source := Source{Records: 100, Scan: func(to Scanner) error {
		for i := range uint32(100) {
			at := record.Time(i) << 30
			to.Doc(&Doc{Number: i, ID: fmt.Sprint("r", i), Sort: at, Span: record.Span{Start: at, End: at}})
		}
		for i := range uint32(1000) {
			to.Term(fmt.Sprintf("w%04d", i), true, []uint32{i % 50, 50 + i%37}, entry.Neighbours{})
		}
		return nil
	}}
	summarise := func() (whole entry.Run, released int) {
		if err := source.StagedRuns(0, OnHeap, func(entry.Run) { released++ }, func(run entry.Run) error { whole = run; return nil }); err != nil {
			t.Fatal(err)
		}
		return whole, released
	}
	want, _ := summarise()
	defer func(was int) { partTerms = was }(partTerms)
	partTerms = 64
	if got, parts := summarise(); !bytes.Equal(got, want) || got.Records() != 100 || parts != 1000/64 {
		t.Errorf("%d parts gave %d entries of %d", parts, got.Len(), want.Len())
	}
}
