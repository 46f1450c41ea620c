package gossip

import (
	"errors"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/summary/manifest"
)

// This is expected to fail.
func TestKnownTwoHeadsOfOneVersionAreOnlyCounted(t *testing.T) {
	n := settled(t, 3, 1)
	owner, finder, other := n.nodes[0], n.nodes[1], n.nodes[2]
	old := finder.entry(owner.id).Manifest
	owner.write(1)
	n.run(10 * time.Second)
	twin := owner.publisher()
	twin.Start(owner.incarnation)
	twin.Tick(clock.Instant{Wall: int64(old.Version - manifest.FirstVersion(owner.incarnation))}) // which gives it the same number
	twin.Start(owner.incarnation)
	second, _ := twin.Tick(owner.clock().Add(time.Second))
	if err := finder.deliver(owner, owner.frameTo(finder, whole(t, second.Manifest))); !errors.Is(err, ErrConflict) {
		t.Fatalf("the second head gave %v", err)
	}
	if n.run(time.Minute); other.stats.Conflicts > 0 || finder.entry(owner.id).Manifest == nil {
		t.Fatal("this known bug no longer shows: make it an ordinary test")
	}
	t.Log("fails as expected: the finder goes by the first head, and tells nobody")
}
