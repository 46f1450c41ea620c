package roster_test

import (
	"crypto/ed25519"
	"errors"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func TestANamesakeThatAMergeLeavesOutIsTold(t *testing.T) {
	a, key := rostertest.New(3, 1), ed25519.NewKeyFromSeed([]byte("the key of the one left out 0123"))
	own := admission("x", 0)
	own.Key = rostertest.Public(key)
	side := after(a.Roster, a.Steward, own)
	merged := must(after(after(a.Roster, a.Steward, admission("x", 1)), a.Steward, admission("y", 2)).With(side.Entries(1)...))
	owed := must(roster.OpenChain(vfs.NewMem(), merged.File())).Owed(own.Key, side.Number, side.Version())
	told := must(side.With(owed...))
	if _, err := told.Own(key); !errors.Is(err, roster.ErrLeftOut) || told.Keeps(side) {
		t.Errorf("with %d steps more, it says %v", len(owed), err)
	}
}
