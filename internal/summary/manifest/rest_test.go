package manifest_test

import (
	"testing"
	"time"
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
