package node

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/record"
	"tidewater/internal/node/core"
	"tidewater/internal/storage/store"
)

// leading is a leader with a fresh lease, whose reads wait for no pending entry.
type leading struct {
	core.Archive
	records *store.Store
}

func (l leading) Readable() (*store.Store, uint64, error) { return l.records, 0, nil }

func TestAPlanSeesTheWritesThatFailedAndAreStillPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		succeed := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		records, err := store.Open(store.Config{FS: vfs.NewMem(), Archive: "a"})
		succeed(err)
		defer records.Close()
		r, err := record.Parse([]byte(`{"type":"Feature","id":"dune","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"}}`))
		succeed(err)
		batch, err := records.Prepare([]store.Op{{Record: r}}, math.MaxInt)
		succeed(err)
		seq, err := records.Propose(batch, 1, 1)
		succeed(err)
		succeed(records.Sync())
		n := &host{archive: leading{records: records}}
		if snap, err := n.Snapshot(); err == nil {
			snap.Release()
			t.Error("a plan is made while a write is in doubt")
		}
		time.AfterFunc(time.Second, func() { _ = records.Show(seq) })
		snap, err := n.Snapshot()
		succeed(err)
		defer snap.Release()
		if snap.Seq() != seq {
			t.Error("a plan lacks the write")
		}
	})
}
