package witness

import (
	"testing"
	"time"

	"tidewater/internal/base/wire"
)

// Among three there is no quorum to merge from, so only its ward can mend such a witness.
func TestAWitnessOnAnOldFolderGetsAWholeManifestThoughItsReceiptsAreLost(t *testing.T) {
	net, owner := witnessedNet(t, 3)
	witness := net.nodes[1]
	old := witness.data.Clone()
	owner.insist("first", 0, 0)
	net.run(time.Second)
	witness.data = old
	witness.drops = func(kind wire.Kind, _ []byte) bool { return kind == wire.Register }
	witness.open()
	net.run(3 * time.Second)
	if held := witness.wards.ward(0).manifest; held == nil || held.Seq != owner.cfg.Store.Seq() {
		t.Errorf("the witness holds %v", held)
	}
}

// BenchmarkWitnessedWrite times the owner and its six witnesses together, with no system calls.
func BenchmarkWitnessedWrite(b *testing.B) {
	net := newNet(b, 7)
	b.ReportAllocs()
	for b.Loop() {
		ticket := net.nodes[0].mustBegin("a")
		for !net.done(ticket) {
			for _, n := range net.nodes[1:] {
				n.Tick(net.advance(time.Microsecond))
			}
		}
	}
}
