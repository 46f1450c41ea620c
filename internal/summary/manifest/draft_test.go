package manifest

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/summary"
	"tidewater/internal/summary/entry/entrytest"
)

func TestAFullBacklogGrowsNoLongerAndThenMatchesAnyWord(t *testing.T) {
	usual := maxBacklog
	defer func() { maxBacklog = usual }()
	records := entrytest.Records(rand.New(rand.NewPCG(1, 1)), 200)
	for _, maxBacklog = range []weight{usual, {20, usual.bytes}, {usual.records, 1 << 10}} {
		b, full := &backlog{keyed: true}, maxBacklog != usual
		for i := range records {
			b.add(nil, records[i:i+1], true)
		}
		if held := b.entries.weight(); (held == weight{}) != full {
			t.Fatalf("a backlog of at most %+v holds %+v", maxBacklog, held)
		}
		if !full {
			continue
		}
		p := &Publisher{backlog: b, words: &vocabulary{listing: newListing(nil)}}
		if _, err := p.adoptKeysLocked(&draft{}, 0); err != nil || p.words.gaps&summary.AnyWord == 0 {
			t.Errorf("past %+v the keys have gaps %b: %v", maxBacklog, p.words.gaps, err)
		}
	}
}
