package store

import (
	"errors"
	"math/rand/v2"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/storage/entry"
)

func (m *machine) showSetup(t *testing.T) {
	t.Helper()
	setup := entry.Entry{Kind: entry.Setup, Body: []byte("a setup")}
	setup.Seq, setup.Epoch, setup.Process = m.Last()+1, 1, 3
	must(t, m.Add(m.Last(), []entry.Entry{setup}, entry.Mark{}))
	must(t, errors.Join(m.Sync(), m.Show(m.Last()), m.Sync()))
}

// withSetupsAfterDeletes returns a machine whose floor is at its last write, which two setups follow.
func withSetupsAfterDeletes(t *testing.T) *machine {
	r, m := rand.New(rand.NewPCG(1, 0)), newMachine(t)
	writes, deletes := secrets(r, "s", 1)
	for _, ops := range [][]Op{upserts(r, "kept", 1), writes, deletes} {
		m.propose(t, newMachine(t), 1, ops)
	}
	must(t, errors.Join(m.Sync(), m.Show(3), m.Add(3, nil, entry.Mark{Floor: 3})))
	m.showSetup(t)
	m.showSetup(t)
	return m
}

func wantSetupsAndNoTrace(t *testing.T, disk *vfs.Mem, setups int) {
	t.Helper()
	s := mustOpen(t, disk.Crash(0))
	if entries, err := s.Entries(3); len(entries) != setups || s.Seq() != s.Last() || s.Mark().Floor != 3 || s.Stats().Records != 1 {
		t.Fatalf("%d setups and %d records are left, with %+v: %v", len(entries), s.Stats().Records, s.Mark(), err)
	}
	if _, err := Verify(disk.Crash(0)); err != nil || traces(t, disk) != nil {
		t.Fatalf("traces are left in %v: %v", traces(t, disk), err)
	}
}

func TestAPurgeKeepsTheSetupsAboveTheFloorWhereverItIsCutShort(t *testing.T) {
	m, clock := withSetupsAfterDeletes(t), new(patrolClock)
	must(t, RequestPurge(m.disk, AllChanges))
	var cutShort []*vfs.Mem
	m.disk.SetHook(func(vfs.Op, string) error {
		cutShort = append(cutShort, m.disk.Crash(uint64(len(cutShort))))
		return nil
	})
	awaitPurge(t, m.Store, m.disk, clock)
	m.disk.SetHook(nil)
	wantSetupsAndNoTrace(t, m.disk, 2)
	for _, disk := range cutShort {
		awaitPurge(t, mustOpen(t, disk), disk, clock)
		wantSetupsAndNoTrace(t, disk, 2)
	}
}

func TestAPurgeKeepsASetupThatComesDuringIt(t *testing.T) {
	m, clock := withSetupsAfterDeletes(t), new(patrolClock)
	must(t, errors.Join(RequestPurge(m.disk, AllChanges), m.Patrol(clock.next())))
	settle(t, m.Store)
	m.showSetup(t)
	awaitPurge(t, m.Store, m.disk, clock)
	wantSetupsAndNoTrace(t, m.disk, 3)

	stopped := m.disk.Crash(0)
	must(t, mustOpen(t, stopped).Purge(AllChanges, func() bool { return false }))
	wantSetupsAndNoTrace(t, stopped, 3)
}
