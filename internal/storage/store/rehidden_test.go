package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/storage/shelf"
)

func TestACopyFollowsEmbargoesUnderAClockThatGoesBack(t *testing.T) {
	for seed := range uint64(20) {
		r, d := rand.New(rand.NewPCG(seed, 1)), new(diary)
		someTime := func() time.Time { return time.Unix(1e9+r.Int64N(10), 0).UTC() }
		d.open(t, vfs.NewMem())
		held, req := map[string]string{}, ChangeRequest{Query: query.All(), Reader: property.Audience(seed % 2)}
		for step := range 400 {
			d.now.Wall = someTime().UnixMicro()
			op := Op{Kind: Delete, ID: fmt.Sprint(r.IntN(12)), MayBeAbsent: true}
			var err error
			switch r.IntN(16) {
			case 0, 1, 2:
				op.Kind, op.MayBeAbsent = Upsert, false
				op.Record, err = record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","step":%d,"tidewater:visibility":%q,"tidewater:embargo_until":%q}}`,
					op.ID, step, []string{"public", "public", "members"}[r.IntN(3)], someTime().Format(time.RFC3339)))
				must(t, err)
				fallthrough
			case 3:
				_, err = d.Apply([]Op{op})
			case 4:
				_, err = d.Apply([]Op{LapseOp()})
			case 5:
				err = d.flush()
			case 6: // which saves a catalogue that is ahead of the last flush
				_, err = d.rewriter.mergeOne(func(snap *Snapshot, part int) bool { return snap.origins[part].segment != nil })
			case 7:
				d.open(t, d.disk.Crash(r.Uint64()))
			default:
				req.Limit = 1 + r.IntN(4)
				if found := d.followOnce(t, held, &req); found != nil && !maps.Equal(held, found) {
					t.Fatalf("seed %d, step %d: the copy has %v, and a search finds %v", seed, step, held, found)
				}
			}
			must(t, err)
		}
	}
}

// followOnce applies a page to a copy. If that was the last, it returns what a search finds.
func (d *diary) followOnce(t *testing.T, held map[string]string, req *ChangeRequest) map[string]string {
	snap := d.Snapshot()
	defer snap.Release()
	req.Fetch = Fetch{Hits: 100, Bytes: 1 << 20}
	page, err := d.Changes(snap, new(Result), *req)
	must(t, err)
	for _, id := range page.Deleted {
		delete(held, id)
	}
	for _, hit := range page.Matches {
		held[strings.Clone(hit.ID)] = string(hit.Body)
	}
	if req.From = page.Next; page.Next.Open != nil || page.End.Seq != snap.Seq() {
		return nil
	}
	all, found := new(Result), map[string]string{}
	must(t, snap.For(req.Reader).SearchWithin(all, req.Query, query.Page{Limit: 100}, req.Fetch, shelf.Patience{}))
	for _, hit := range all.Hits {
		found[strings.Clone(hit.ID)] = string(hit.Body)
	}
	return found
}

func TestNoChangeIsForgottenBeforeItIsForwarded(t *testing.T) {
	r, d, forwarded := rand.New(rand.NewPCG(1, 1)), new(diary), uint64(3)
	d.open(t, vfs.NewMem())
	d.cfg.Forwarded = func() uint64 { return forwarded }
	sail := func(days int) {
		for range days {
			d.now.Wall += (24 * time.Hour).Microseconds()
			d.apply(t, d.Store, randomBatch(r))
		}
	}
	if sail(3 * keptDays); d.current.Load().Horizon() > forwarded {
		t.Error("changes that were not forwarded are forgotten")
	}
	forwarded = d.Seq()
	if sail(10); d.current.Load().Horizon() <= 3 {
		t.Error("old changes are kept although they were forwarded")
	}
}

// missesALoss reports whether the last of a cursor's archives takes its point from another history.
func missesALoss(t *testing.T, archives int) bool {
	historyOf := func(process uint64) *Snapshot {
		d := new(diary)
		d.now.Wall = 1e12
		d.open(t, vfs.NewMem())
		d.cfg.Process = process
		for r := rand.New(rand.NewPCG(process, 1)); d.Seq() < 3; {
			d.apply(t, d.Store, randomBatch(r))
		}
		return d.current.Load()
	}
	point, err := historyOf(1).Point(property.Public)
	must(t, err)
	c := changes.Cursor{Places: slices.Repeat([]changes.Place{{Point: changes.Point{Seq: 1e6, Maker: 9}}}, archives), Reader: changes.PublicReader}
	c.Places[archives-1].Point = point
	c, _ = changes.ParseCursor(c.Encode(nil), nil)
	point = c.Places[archives-1].Point
	if same := historyOf(1); !same.passed(point) || !same.passed(changes.Point{Seq: point.Seq, Maker: point.Maker.WithRest(0)}) {
		t.Fatal("a point does not pass in its own history")
	}
	return historyOf(1 + 2*65534).passed(point)
}

func TestACursorTellsHistoriesApartWhoseLowBitsAgree(t *testing.T) {
	if missesALoss(t, 600) {
		t.Error("a point of one history passes in another")
	}
}

func TestKnownLossThatACursorsHashMisses(t *testing.T) {
	if !missesALoss(t, 1000) {
		t.Fatal("this known bug no longer shows: make it an ordinary test")
	}
	t.Log("fails as expected: a point of one history passes in another")
}
