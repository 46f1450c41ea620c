package peer

import (
	"runtime"
	"testing"
	"time"
)

func TestTheReaderNapsOnlyInALongTrainAndStillVisitsThePoller(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	naps := func(gap time.Duration, datagrams int) (all, inARow int) {
		var tr train
		for i := range datagrams {
			if tr.add(time.Second + time.Duration(i)*gap); tr.goesOn() {
				tr.nap()
				all, inARow = all+1, max(inARow, tr.naps)
			}
		}
		return all, inARow
	}
	short, _ := naps(time.Microsecond, longTrain-1)
	sparse, _ := naps(2*trainGap, 30)
	if long, inARow := naps(trainGap/4, 30); short+sparse > 0 || long < 20 || inARow > mostNaps {
		t.Errorf("%d naps in a short train, %d between sparse datagrams, and %d in a long one, %d of them in a row", short, sparse, long, inARow)
	}
}
