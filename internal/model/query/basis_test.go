package query

import (
	"errors"
	"testing"

	"github.com/google/go-cmp/cmp"

	"tidewater/internal/base/wire"
)

func TestAsksAndTokensKeepTheirRanks(t *testing.T) {
	for _, order := range []Order{Nearest, Greatest, Least} {
		by, after := new(Basis), Position{Rank: 5, Archive: "a", ID: "r"}
		if order != Nearest {
			by.Property, after.Rest = "serial", -7
		}
		page := Page{Order: order, By: by, After: &after}
		if got, err := ParsePage(page.Append(nil)); err != nil || !cmp.Equal(got, page) {
			t.Errorf("%+v came back as %+v: %v", page, got, err)
		}
		cursor := Cursor{Order: order, After: after, Basis: by.Hash()}
		if got, ok := ParseCursor(cursor.String()); !ok || !cmp.Equal(got, cursor) {
			t.Errorf("%+v came back as %+v", cursor, got)
		}
	}
}

func TestAnAskOfTheLastReleaseIsReadUnlessItWantsCoarseRanks(t *testing.T) {
	coarse := wire.AppendNested(wire.AppendUint(nil, tagOrder, Nearest), tagBasis, new(Basis).append)
	if _, err := ParsePage(coarse); !errors.Is(err, wire.ErrUnsupported) {
		t.Errorf("coarse ranks: %v", err)
	}
	if _, err := ParsePage(wire.AppendFlag(wire.AppendFlag(coarse, tagFine, true), tagStrict, true)); err != nil {
		t.Errorf("a strict page: %v", err)
	}
}
