package sim

import (
	"testing"
	"time"

	"tidewater/internal/model/record"
	"tidewater/internal/node/core"
)

func TestARecordThatIsShelvedRightAfterItsEmbargoIsInTheManifest(t *testing.T) {
	w := New(1, 4)
	head := w.Nodes[0]
	head.GiveShelves(2, 0)
	defer w.endRoutines()
	for _, n := range w.Nodes {
		n.Start()
	}
	w.AwaitReady(time.Minute)
	head.Write(putWith("r", record.EmbargoProperty, record.Time(epoch+(w.now+20*time.Second).Microseconds())))
	w.Advance(15 * time.Second)

	p := head.process
	p.due[core.Summarising] = 1 // as if a long fold kept that task busy
	w.Advance(10 * time.Second)
	head.Write(Put("s", "survey", nil, 1))
	if !w.Await(2*time.Minute, func() bool { return p.Store.Shelved().Records == 2 }) {
		t.Fatal("the records were not shelved", w.Err())
	}
	p.due[core.Summarising] = 0
	p.wake(core.Summarising)
	for range 12 {
		w.Advance(10 * time.Second)
		if s := findNests(w.Nodes[1], false); len(s.Hits) != 1 || w.Err() != nil {
			t.Fatal(s, w.Err())
		}
	}
}
