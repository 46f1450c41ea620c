package manifest_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/store"
	"tidewater/internal/summary/manifest"
)

var stress = flag.Duration("stress", 2*time.Second, "how long TestFoldsRaceWrites runs")

// TestFoldsRaceWrites runs a real store and a publisher on goroutines of their own, with a clock that races
// and writes that each bring many new keys. So flushes, merges, folds and rebuilds come many times a second.
func TestFoldsRaceWrites(t *testing.T) {
	records := must(store.Open(store.Config{FS: vfs.NewMem(), Archive: "a"}))
	defer records.Close()
	cfg := newOwner().cfg
	cfg.Snapshot = func() manifest.Snapshot { return records.Snapshot() }
	var elapsed atomic.Int64
	advance := func(d time.Duration) clock.Instant {
		return clock.Instant{Wall: int64(now)}.Add(time.Duration(elapsed.Add(int64(d))))
	}
	p := manifest.OpenPublisher(cfg, advance(0))
	p.Start(1)

	var released atomic.Pointer[manifest.Release]
	var jobs, checked atomic.Int64
	var group sync.WaitGroup
	end := time.Now().Add(*stress)
	repeat := func(step func()) {
		group.Go(func() {
			for !t.Failed() && (time.Now().Before(end) || jobs.Load() < 20 || checked.Load() < 20) {
				step()
			}
		})
	}
	repeat(func() {
		release, _ := p.Tick(advance(200 * time.Millisecond))
		released.Store(&release)
		time.Sleep(time.Millisecond)
	})
	repeat(func() {
		if must(p.Maintain(advance(0))) {
			jobs.Add(1)
		}
	})
	repeat(func() { must(records.Tidy()) })
	for w := range uint64(4) {
		d := dice{rand.New(rand.NewPCG(w, 7))}
		repeat(func() {
			text := ""
			for range pick(d, 1, 20, 200, 200, 1500) {
				text += d.word() + " "
			}
			r := must(record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":"%d-%d","geometry":{"type":"Point","coordinates":%s},
				"properties":{"datetime":%q,"title":%q}}`, w, d.IntN(60), d.position(), d.time(), text)))
			done := p.Widen([]*record.Record{r})
			must(records.Apply([]store.Op{{Kind: store.Upsert, Record: r}}))
			done()
			acknowledged := advance(time.Microsecond)
			for range 8 {
				q := d.queryNear(r)
				if !q.Match(r) {
					continue
				}
				pruner := manifest.NewPruner(q, query.Page{})
				judgements := []manifest.Judgement{p.JudgeSelf(pruner)}
				if release := released.Load(); release != nil && release.Vouched.Mono > acknowledged.Mono {
					judgements = append(judgements, proved(t, pruner, release.Manifest, p))
					checked.Add(1)
				}
				for i, j := range judgements {
					if j.RuledOut() || j.Bound() < int64(r.Sort) {
						t.Errorf("judge %d gives %v and the bound %d for %v, which %+v matches", i, j.Cause, j.Bound(), q, r)
					}
				}
				time.Sleep(500 * time.Microsecond)
			}
		})
	}
	group.Wait()
	t.Logf("%d steps of upkeep, and %d judgements of signed versions", jobs.Load(), checked.Load())
}
