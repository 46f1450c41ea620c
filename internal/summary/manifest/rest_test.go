package manifest_test

import (
	"fmt"
	"testing"
	"time"
)

func TestAFoldThatWritesOutrunIsNotRepeatedAtOnce(t *testing.T) {
	o := newOwner()
	o.write(notes("old", 60_000)) // so that the outline is not due again
	o.settle()
	o.run(time.Minute)
	o.write(notes("before", 9000))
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
	for i := range 800 { // 5,000 records a second, for ten seconds
		o.write(notes(fmt.Sprint("batch", i, "x"), 63))
		if m := o.run(12500 * time.Microsecond).Manifest; i >= 280 && ruledOut(t, wordQuery("absent"), m, o) {
			t.Fatal("the keys are still being folded in the midst of the stream")
		}
	}
	if m := o.run(3 * time.Second).Manifest; !ruledOut(t, wordQuery("absent"), m, o) || ruledOut(t, wordQuery("batch799x7"), m, o) {
		t.Error("no fold came once the stream had ended, or it lost a word")
	}
}
