package store

import (
	"errors"
	"slices"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/query"
)

func TestAReaderWhoBeganAtAnEmptyArchiveIsToldOfItsDeletes(t *testing.T) {
	empty, filled := new(diary), newNesting(t)
	empty.open(t, vfs.NewMem())
	_, err := filled.Apply([]Op{{Kind: Delete, ID: "nest"}})
	must(t, err)
	for from, want := range map[changes.Point][]string{{}: nil, changes.Point{}.AsNow(): {"nest"}} {
		page := Changes{Next: changes.Place{Point: from}}
		for _, s := range []*Store{empty.Store, filled.Store} {
			cursor, _ := changes.ParseCursor((&changes.Cursor{Places: []changes.Place{page.Next}}).Encode(nil), nil)
			snap := s.Snapshot()
			page, err = s.Changes(snap, new(Result), ChangeRequest{From: cursor.Of(0), Query: query.AnyID("nest"), Limit: 10})
			snap.Release()
			must(t, err)
		}
		if !slices.Equal(page.Deleted, want) {
			t.Errorf("a reader from %+v is told of %v, want %v", from, page.Deleted, want)
		}
	}
}

func TestAReaderWhoBeganAtAnEmptyArchiveIsToldOfAPurge(t *testing.T) {
	s := newNesting(t)
	_, err := s.Apply([]Op{{Kind: Delete, ID: "nest"}})
	must(t, err)
	must(t, s.Purge(AllChanges, func() bool { return false }))
	snap := s.Snapshot()
	defer snap.Release()
	for from, want := range map[changes.Point]error{{}: nil, changes.Point{}.AsNow(): ErrForgotten} {
		req := ChangeRequest{From: changes.Place{Point: from}, Query: query.AnyID("nest"), Limit: 10}
		if _, err := s.Changes(snap, new(Result), req); !errors.Is(err, want) {
			t.Errorf("a reader from %+v gets %v, want %v", from, err, want)
		}
	}
}
