package witness

import (
	"slices"
	"testing"
	"time"

	"tidewater/internal/membership/roster"
)

// A takeover can bring a removed witness back, and its wards may have moved on by its consent.
func TestAWitnessThatPartsDoubtsItsWardsOnDisk(t *testing.T) {
	net, owner := witnessedNet(t, 4)
	leaver := net.nodes[2]
	_, err := leaver.cfg.Chain.Extend(net.alliance.Step(roster.Step{Action: roster.Remove, Archive: "a0002"}))
	must(t, err)
	net.run(time.Second)
	if body, ok := leaver.Parting(owner.id); !ok || body == nil {
		t.Fatal("it has no parting")
	}
	saved, err := loadState(leaver.data)
	must(t, err)
	if len(saved.Wards) == 0 || slices.ContainsFunc(saved.Wards, func(d *ward) bool { return !d.Doubt }) {
		t.Errorf("not all of its %d wards are in doubt", len(saved.Wards))
	}
}
