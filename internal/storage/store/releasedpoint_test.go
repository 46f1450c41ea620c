package store

import (
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/changes"
)

func TestAMirrorOfAReleasedNodeAgreesOnItsLastPointAfterRestarts(t *testing.T) {
	node, err := open(Config{FS: vfs.NewMem(), Mirrored: true}, smallLimits)
	must(t, err)
	node.PeerReads(ReleasedFormat)
	r, written, mirror := rand.New(rand.NewPCG(1, 1)), new(model), new(diary)
	mirror.open(t, vfs.NewMem())
	for range 3 {
		mirror.cfg.Process = r.Uint64() | 1
		written.apply(t, node, randomBatch(r))
		commits, _, err := node.AppendCommits(nil, mirror.Seq(), node.Seq(), 1<<20)
		must(t, err)
		must(t, mirror.Follow(commits))
		mirror.open(t, mirror.disk.Crash(0))
	}
	if snap := mirror.current.Load(); snap.Maker() != migratedMaker || !snap.passed(changes.Point{Seq: node.Seq(), Maker: migratedMaker}) {
		t.Error("the mirror has another point than the node will have once it is upgraded")
	}
}
