package core

import (
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/membership/roster/rostertest"
	"tidewater/internal/replication/mirror"
	"tidewater/internal/replication/register"
	"tidewater/internal/storage/store"
)

func TestOnlyAnUploadThatWaitsAndMovesSlowlyShowsAThinLine(t *testing.T) {
	for _, c := range []struct {
		rate, drainsEvery uint64
		thin              bool
	}{{50_000, 100, true}, {240_000, 100, true}, {260_000, 100, false}, {0, 100, false}, {50_000, 2, false}} {
		var u upload
		thin := false
		for second := range uint64(30) {
			thin = u.crawls(time.Duration(second)*time.Second, 1e9+second*c.rate, second%c.drainsEvery > 0) || thin
		}
		if thin != c.thin {
			t.Errorf("%+v: got %v", c, thin)
		}
	}
}

func TestAStagingOutlastsTheLinkOfTheLogWhileItsBytesMove(t *testing.T) {
	r := startRig(t, rostertest.New(1, 1), vfs.NewMem())
	w := r.NewWrite([]store.Op{put("a")}, 0, func() {})
	w.staging, w.upload.waiting = new(mirror.Staging), true
	away := &register.Status{Backlog: slowBacklog}
	if r.run(2 * expectedWait); !w.staysForStaging(away) {
		t.Fatal("it was given up on its way")
	}
	w.upload.waiting = false
	if r.run(expectedWait / 2); !w.staysForStaging(away) {
		t.Error("the other machine had no time to store it")
	}
	if r.run(expectedWait); w.staysForStaging(away) {
		t.Error("it waits without end")
	}
}
