package store

import (
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
)

func TestACopyThatFollowsTheChangesIsTheArchive(t *testing.T) {
	for seed := range uint64(8) {
		r, d := rand.New(rand.NewPCG(seed, 0)), new(diary)
		d.now.Wall = 1e12
		d.open(t, vfs.NewMem())
		held, req := map[string]string{}, ChangeRequest{Query: query.All()}
		for range 300 {
			switch r.IntN(12) {
			case 0, 1, 2:
				d.apply(t, d.Store, randomBatch(r))
			case 3:
				settle(t, d.Store)
			case 4:
				d.open(t, d.disk.Crash(r.Uint64()))
			}
			req.Limit = 1 + r.IntN(8)
			req.Fetch = Fetch{Hits: req.Limit, Bytes: 100 + r.IntN(2000)}
			snap := d.Snapshot()
			page, err := d.Changes(snap, new(Result), req)
			must(t, err)
			for _, id := range page.Deleted {
				delete(held, id)
			}
			for _, hit := range page.Matches {
				if held[hit.ID] == string(hit.Body) {
					t.Fatalf("seed %d: %s came twice", seed, hit.ID)
				}
				held[strings.Clone(hit.ID)] = string(hit.Body)
			}
			if req.From = page.Next; page.Next.Open == nil && page.End.Seq == snap.Seq() && !maps.Equal(held, d.bodies) {
				t.Fatalf("seed %d: the copy has %v, and the archive %v", seed, held, d.bodies)
			}
			snap.Release()
		}
	}
}
