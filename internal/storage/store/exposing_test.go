package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater/internal/base/clock"
	"tidewater/internal/base/vfs"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/property"
	"tidewater/internal/model/query"
	"tidewater/internal/model/record"
	"tidewater/internal/summary"
)

// nesting is a store with many public records, of which one has a property of its own.
type nesting struct {
	*testing.T
	*Store
}

func newNesting(t *testing.T) nesting {
	l := standardLimits
	l.bulk = 8 << 10
	s, err := open(Config{FS: vfs.NewMem(), Clock: func() clock.Instant { return clock.Instant{Wall: 1e15} }}, l)
	n := nesting{t, s}
	n.ok(err)
	t.Cleanup(func() { n.ok(s.Close()) })
	n.write(3000, `,"clutch_size":3`)
	return n
}

func (n nesting) ok(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

// write writes the nest with some more properties, beside so many new records.
func (n nesting) write(others int, properties string) {
	var ops []Op
	for id := "nest"; len(ops) <= others; id, properties = fmt.Sprint(n.Seq(), "-", len(ops)), `,"depth":1` {
		r, err := record.Parse(fmt.Appendf(nil, `{"type":"Feature","id":%q,"geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"%s}}`, id, properties))
		n.ok(err)
		ops = append(ops, Op{Record: r})
	}
	_, err := n.Apply(ops)
	n.ok(errors.Join(err, n.flush()))
}

// census returns that of the public outline.
func (n nesting) census() string {
	snap := n.Snapshot()
	defer snap.Release()
	outline, err := summary.UnionOfOutlines(snap.Summaries())
	n.ok(err)
	return fmt.Sprint(outline.Properties)
}

const ownNest = `,"clutch_size":3,"tidewater:visibility":"own"`

func TestNoEarlierVersionOfAHiddenRecordStaysInTheOutline(t *testing.T) {
	edit := func(n nesting) { n.write(0, `,"clutch_size":4`) }
	for name, before := range map[string]func(nesting){
		"edited": edit,
		"edited and merged": func(n nesting) {
			edit(n)
			_, err := n.rewriter.mergeOne(func(snap *Snapshot, part int) bool { return snap.parts[part].Deleted.Len() > 0 })
			n.ok(err)
		},
		"deleted": func(n nesting) {
			_, err := n.Apply([]Op{{Kind: Delete, ID: "nest"}})
			n.ok(err)
		},
	} {
		for _, others := range []int{0, 500} {
			t.Run(fmt.Sprint(name, " and hidden beside ", others), func(t *testing.T) {
				n := newNesting(t)
				before(n)
				n.write(others, ownNest)
				for more := true; more; {
					var err error
					more, err = n.Maintain()
					n.ok(err)
				}
				snap := n.Snapshot()
				defer snap.Release()
				if census := n.census(); strings.Contains(census, "clutch_size") || !strings.Contains(census, "depth") || snap.Hidings() == 0 {
					t.Errorf("after %d hidings the public census is %s", snap.Hidings(), census)
				}
			})
		}
	}
}

func TestHidingADeletedRecordCountsThoughItsSegmentIsGone(t *testing.T) {
	for _, others := range []int{0, 500} {
		n := newNesting(t)
		_, err := n.Apply([]Op{{Kind: Delete, ID: "nest"}})
		n.ok(errors.Join(err, n.flush()))
		_, err = n.rewriter.mergeOne(func(snap *Snapshot, part int) bool { return snap.parts[part].Deleted.Len() > 0 })
		n.ok(err)
		for range 2 {
			if n.write(others, ownNest); n.current.Load().Hidings() != 1 {
				t.Errorf("beside %d others, there are %d hidings", others, n.current.Load().Hidings())
			}
		}
	}
}

func TestAHidingAsksForMaintenance(t *testing.T) {
	n, woken := newNesting(t), false
	n.cfg.Wake = func() { woken = true }
	hidden, err := record.Parse([]byte(`{"type":"Feature","id":"nest","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z"` + ownNest + `}}`))
	n.ok(err)
	if _, err = n.Apply([]Op{{Record: hidden}}); err != nil || !woken {
		t.Errorf("the outline waits for the next patrol: %v", err)
	}
}

func TestANarrowedOutlineCoversARecordWhoseEmbargoEndsLater(t *testing.T) {
	now := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	n := newNesting(t)
	n.cfg.Clock = func() clock.Instant { return clock.Instant{Wall: now.UnixMicro()} }
	core, err := record.Parse([]byte(`{"type":"Feature","id":"core","geometry":null,"properties":{"datetime":"2020-01-01T00:00:00Z","varves":1,"tidewater:embargo_until":"2031-01-01"}}`))
	n.ok(err)
	_, err = n.Apply([]Op{{Record: core}})
	n.ok(err)
	n.write(0, `,"clutch_size":4`)
	n.write(0, ownNest)
	for more := true; more; n.ok(err) {
		more, err = n.narrow()
	}
	for _, lapsed := range []bool{false, true} {
		if census := n.census(); strings.Contains(census, "clutch_size") || strings.Contains(census, "varves") != lapsed {
			t.Errorf("in %d the public census is %s", now.Year(), census)
		}
		now = now.AddDate(2, 0, 0)
		_, err = n.Apply([]Op{LapseOp()})
		n.ok(err)
	}
}

// This is expected to fail, as docs/known-issues.md says.
func TestKnownOutlineThatTellsOfARecordJustHidden(t *testing.T) {
	n := newNesting(t)
	n.write(0, ownNest)
	if !strings.Contains(n.census(), "clutch_size") {
		t.Fatal("this known bug no longer shows: make it an ordinary test")
	}
	t.Log("fails as expected")
}

func TestChangesNameAHiddenRecordOnlyToReadersWhoMayHaveIt(t *testing.T) {
	n := newNesting(t)
	read := func(reader property.Audience, from changes.Point) Changes {
		snap := n.Snapshot()
		defer snap.Release()
		c, err := n.Changes(snap, new(Result), ChangeRequest{From: changes.Place{Point: from}, Reader: reader, Query: query.AnyID("other"), Limit: 10})
		n.ok(err)
		return c
	}
	whilePublic := read(property.Public, changes.Point{}).End
	n.write(0, ownNest)
	for reader := range property.Own {
		if deleted := read(reader, changes.Point{}).Deleted; len(deleted) > 0 {
			t.Errorf("a new reader of %v is told of %v", reader, deleted)
		}
		if deleted := read(reader, whilePublic).Deleted; !slices.Equal(deleted, []string{"nest"}) {
			t.Errorf("an earlier reader of %v is told of %v", reader, deleted)
		}
	}
}

// A narrowed outline is only in memory.
func TestTheStoredOutlineLosesAHiddenRecordToo(t *testing.T) {
	n := newNesting(t)
	n.write(0, ownNest)
	for more := true; more; {
		var err error
		more, err = n.Maintain()
		n.ok(err)
	}
	n.ok(n.Close())
	reopened, err := Open(n.cfg)
	n.ok(err)
	n.Store = reopened
	if census := n.census(); strings.Contains(census, "clutch_size") || !strings.Contains(census, "depth") {
		t.Errorf("the public census is %s", census)
	}
	n.ok(reopened.Close())
}
