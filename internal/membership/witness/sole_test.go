package witness

import (
	"testing"
	"time"

	"tidewater/internal/transport/wire"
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
	if held := witness.ward(0).manifest; held == nil || held.Seq != owner.cfg.Store.Seq() {
		t.Errorf("the witness holds %v", held)
	}
}
