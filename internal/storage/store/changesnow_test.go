package store

import (
	"errors"
	"slices"
	"testing"

	"tidewater/internal/base/vfs"
	"tidewater/internal/model/changes"
	"tidewater/internal/model/property"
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

func TestAReaderAtAnUnknownPlaceIsToldOfNoHiddenRecord(t *testing.T) {
	hide := func(n nesting) { n.write(0, ownNest) }
	remove := func(n nesting) {
		_, err := n.Apply([]Op{{Kind: Delete, ID: "nest"}})
		n.ok(err)
	}
	publish := func(n nesting) { n.write(0, "") }
	for name, c := range map[string]struct {
		steps []func(nesting)
		want  error
	}{
		"deleted":            {[]func(nesting){remove}, nil},
		"edited":             {[]func(nesting){publish}, nil},
		"hidden":             {[]func(nesting){hide}, ErrForgotten},
		"deleted and hidden": {[]func(nesting){remove, hide}, ErrForgotten},
		"hidden and deleted": {[]func(nesting){hide, remove}, ErrForgotten},
	} {
		n := newNesting(t)
		for _, step := range c.steps {
			step(n)
		}
		snap := n.Snapshot()
		for reader, want := range map[property.Audience]error{property.Public: c.want, property.Members: c.want, property.Own: nil} {
			req := ChangeRequest{From: changes.Place{Point: changes.Point{}.OrUnknown()}, Reader: reader, Query: query.AnyID("other"), Limit: 10}
			if page, err := n.Changes(snap, new(Result), req); !errors.Is(err, want) || slices.Contains(page.Deleted, "nest") != (want == nil) {
				t.Errorf("%s: a reader of %v is told of %v: %v", name, reader, page.Deleted, err)
			}
		}
		snap.Release()
	}
}
