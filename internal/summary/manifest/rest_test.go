package manifest_test

import (
	"fmt"
	"testing"
	"time"

	"tidewater/internal/summary"
)

func TestAFoldThatWritesOutrunIsNotRepeatedAtOnce(t *testing.T) {
	o := newOwner()
	o.write(notes("old", 60_000)) // so that the outline is not due again
	o.settle()
	o.run(time.Minute)
	o.write(notes("before", 4000))
	o.Tick(o.now)
	if o.now = o.now.Add(2 * time.Second); !must(o.Maintain(o.now)) {
		t.Fatal("no fold was due")
	}
	o.write(notes("during", 9000))
	o.now = o.now.Add(2 * time.Second) // which the fold has taken
	if ruledOut(t, wordQuery("absent"), o.run(10*time.Second).Manifest, o) {
		t.Error("the next fold did not wait")
	}
	if m := o.settle(); !ruledOut(t, wordQuery("absent"), m, o) || ruledOut(t, wordQuery("during7"), m, o) {
		t.Error("the next fold did not come, or lost a word")
	}
}

func TestAStreamOfSmallWritesIsALoad(t *testing.T) {
	o := newOwner()
	o.write(notes("old", 60_000))
	o.settle()
	for i := range 800 { // 2,500 records a second, for twenty seconds
		o.write(notes(fmt.Sprint("batch", i, "x"), 63))
		if m := o.run(25 * time.Millisecond).Manifest; i >= 280 && ruledOut(t, wordQuery("absent"), m, o) {
			t.Fatal("the keys are still being folded in the midst of the stream")
		}
	}
	if m := o.run(3 * time.Second).Manifest; !ruledOut(t, wordQuery("absent"), m, o) || ruledOut(t, wordQuery("batch799x7"), m, o) {
		t.Error("no fold came once the stream had ended, or it lost a word")
	}
}

func TestAStartNeedNotReadWhatMergesHaveRewritten(t *testing.T) {
	for _, restarted := range []bool{false, true} { // before the fold that the merges made due
		o, records, loads := newOwner(), notes("old", 60_000), 0
		o.write(records)
		o.settle()
		o.run(2 * time.Minute)
		more := notes("more", 1)
		whole := summary.Of(append(more, records...))
		o.Widen(more)()
		o.store.Adopt(more, summary.Source{
			Name: summary.Name{1}, Records: 20_000_000,
			Load:        func() (*summary.Summary, error) { loads++; return whole, nil },
			LoadOutline: func() (*summary.Summary, error) { return whole, nil },
		})
		if restarted {
			o.open(2)
		} else {
			o.store.CountRewrites(20_000_000)
		}
		o.settle()
		loads = 0
		if o.open(3); loads > 0 {
			t.Errorf("restarted %v: the start read the keys of the new segment", restarted)
		}
	}
}
