package manifest

import (
	"fmt"
	"testing"

	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

func TestAFullBacklogGrowsNoLongerAndThenMatchesAnyWord(t *testing.T) {
	b := &backlog{keyed: true, size: maxBacklogSize - 1}
	for i := range 10 {
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"r","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","keywords":["k%d"]}}`, i))
		if err != nil {
			t.Fatal(err)
		}
		b.add(summary.Of([]*record.Record{r}), 1)
	}
	if all := b.writes[0]; len(b.writes) != 1 || all.Gaps&summary.AnyWord == 0 || len(all.Keywords) != 10 || b.wantsKeys() {
		t.Errorf("%d writes, the first with gaps %b and %d keywords", len(b.writes), all.Gaps, len(all.Keywords))
	}
}
