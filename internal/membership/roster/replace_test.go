package roster_test

import (
	"errors"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster"
	"tidewater/internal/membership/roster/rostertest"
)

func TestAMirrorsChainGivesWayToItsNodes(t *testing.T) {
	ours := rostertest.New(3, 1).Roster
	for name, store := range map[string]func(vfs.FS) error{
		"damaged":         func(disk vfs.FS) error { return vfs.WriteFile(disk, "roster", []byte("damaged")) },
		"another charter": func(disk vfs.FS) error { return vfs.Save(disk, "roster", 1, rostertest.New(3, 2).Roster.File()) },
	} {
		disk := vfs.NewMem()
		if err := store(disk); err != nil {
			t.Fatal(err)
		}
		if _, err := roster.OpenChain(disk, ours.File()); err == nil || errors.Is(err, roster.ErrDamaged) != (name == "damaged") {
			t.Errorf("%s: a node opens it with %v", name, err)
		}
		if chain, err := roster.ReplaceChain(disk, ours.File()); err != nil || chain.Current().Version() != ours.Version() {
			t.Errorf("%s: %v", name, err)
		}
	}
}
