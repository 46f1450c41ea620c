package mirror

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/replication/datadir"
	"tidewater/internal/storage/store"
)

func TestANodeWhoseCopyWasCutShortWaitsForItsMirror(t *testing.T) {
	for mirrored, waits := range map[uint64]bool{0: false, 1: true} {
		data := vfs.NewMem()
		s, err := store.Open(store.Config{FS: vfs.Sub(data, datadir.StoreDir)})
		if err == nil {
			err = errors.Join(s.Close(), RunAlone(data, rand.Reader, 0))
		}
		if err != nil {
			t.Fatal(err)
		}
		r := NewRestorer(RestorerConfig{Data: data, Witnessed: true, Mirrored: mirrored, Wake: func() {}, Log: slog.New(slog.DiscardHandler)})
		r.Tick(clock.Instant{})
		if r.Tick(clock.Instant{Mono: time.Minute}); (r.Problem() != nil) != waits {
			t.Errorf("after the mirror had shown write %d: %v", mirrored, r.Problem())
		}
	}
}
